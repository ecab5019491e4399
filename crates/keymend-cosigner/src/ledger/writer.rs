//! The thread that owns the ledger, and its group commit.

use std::thread;

use anyhow::Result;
use keymend_wallet::Error;
use tokio::sync::{mpsc, oneshot};

use super::{Decision, Ledger, checkpoint};
use crate::server::get_unix_time_ms;

/// Bounds the time of one commit. Further requests wait for the next.
const MAX_GROUP_SIZE: usize = 1024;

/// Decides one request, and returns the function that releases the decision.
type Job = Box<dyn FnOnce(&mut Ledger, u64) -> Result<Release> + Send>;
type Release = Box<dyn FnOnce()>;

/// Sends requests to the ledger's thread. `None`, or dropping it, ends the thread.
#[derive(Debug)]
pub(crate) struct LedgerHandle(mpsc::Sender<Option<Job>>);

impl LedgerHandle {
    /// Also returns a receiver of the thread's result, which follows the ledger's close.
    pub(crate) fn start_thread(ledger: Ledger) -> Result<(Self, oneshot::Receiver<Result<()>>)> {
        let (sender, receiver) = mpsc::channel(MAX_GROUP_SIZE);
        let (result_sender, result_receiver) = oneshot::channel();
        let builder = thread::Builder::new().name("ledger".into());
        builder.spawn(move || drop(result_sender.send(commit_groups(ledger, receiver))))?;
        Ok((Self(sender), result_receiver))
    }

    /// Ends the thread after the requests that it has received.
    pub(crate) async fn request_close(&self) {
        drop(self.0.send(None).await);
    }

    /// Calls `decide` with the ledger and the time, and returns its decision once that is durable.
    pub(crate) async fn commit_decision<T: Send + 'static>(
        &self,
        decide: impl FnOnce(&mut Ledger, u64) -> Result<Decision<T>> + Send + 'static,
    ) -> Decision<T> {
        let (sender, receiver) = oneshot::channel();
        let job: Job = Box::new(|ledger, now_ms| {
            let decision = decide(ledger, now_ms)?;
            Ok(Box::new(|| drop(sender.send(decision))))
        });
        drop(self.0.send(Some(job)).await);
        receiver.await.unwrap_or_else(|_| {
            Err(Error::CosignerUnavailable("the ledger is closed or has failed".into()))
        })
    }
}

/// Ends at the first failure, after which the totals in memory could differ from those in the file.
fn commit_groups(mut ledger: Ledger, mut receiver: mpsc::Receiver<Option<Job>>) -> Result<()> {
    let (mut jobs, mut is_closing) = (Vec::new(), false);
    while !is_closing && receiver.blocking_recv_many(&mut jobs, MAX_GROUP_SIZE) > 0 {
        is_closing = jobs.iter().any(Option::is_none);
        commit_group(&mut ledger, jobs.drain(..).flatten().collect())?;
    }
    ledger.close_file()
}

fn commit_group(ledger: &mut Ledger, jobs: Vec<Job>) -> Result<()> {
    let now_ms = get_unix_time_ms();
    let is_log_full = checkpoint::is_log_full(&ledger.connection)?;
    ledger.connection.prepare_cached("BEGIN IMMEDIATE")?.execute([])?;
    let change_count = ledger.connection.total_changes();
    // Twice the rows that the group can add, so that a backlog shrinks.
    ledger.delete_old_rows(2 * jobs.len(), now_ms)?;
    let releases = jobs.into_iter().map(|job| job(ledger, now_ms)).collect::<Result<Vec<_>>>()?;
    if ledger.connection.total_changes() > change_count {
        checkpoint::raise_generation(&ledger.connection)?;
    }
    if is_log_full {
        checkpoint::prepare_checkpoint(&ledger.connection)?;
    }
    ledger.connection.prepare_cached("COMMIT")?.execute([])?;
    releases.into_iter().for_each(|release| release());
    if is_log_full {
        checkpoint::finish_checkpoint(&ledger.connection)?;
    }
    Ok(())
}
