//! The thread that owns the ledger, and its group commit.

use std::thread;

use anyhow::Result;
use keymend_wallet::Error;
use tokio::sync::{mpsc, oneshot};

use super::{Decision, Ledger};
use crate::server::get_unix_time_ms;

/// Bounds the time of one commit. Further requests wait for the next.
const MAX_GROUP_SIZE: usize = 1024;

/// Decides one request, and returns the function that releases the decision.
type Job = Box<dyn FnOnce(&mut Ledger, u64) -> Result<Release> + Send>;
type Release = Box<dyn FnOnce()>;

/// Sends requests to the ledger's thread. Dropping it ends the thread.
#[derive(Debug)]
pub(crate) struct LedgerHandle(mpsc::Sender<Job>);

impl LedgerHandle {
    /// Also returns a receiver of the error that ends the thread.
    pub(crate) fn start_thread(
        mut ledger: Ledger,
    ) -> Result<(Self, oneshot::Receiver<anyhow::Error>)> {
        let (sender, mut receiver) = mpsc::channel(MAX_GROUP_SIZE);
        let (error_sender, error_receiver) = oneshot::channel();
        thread::Builder::new().name("ledger".into()).spawn(move || {
            let mut jobs = Vec::new();
            while receiver.blocking_recv_many(&mut jobs, MAX_GROUP_SIZE) > 0 {
                // After a failure, the totals in memory could differ from those in the file.
                if let Err(error) = commit_group(&mut ledger, std::mem::take(&mut jobs)) {
                    drop((ledger, receiver));
                    return drop(error_sender.send(error));
                }
            }
        })?;
        Ok((Self(sender), error_receiver))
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
        drop(self.0.send(job).await);
        receiver
            .await
            .unwrap_or_else(|_| Err(Error::CosignerUnavailable("the ledger has failed".into())))
    }
}

fn commit_group(ledger: &mut Ledger, jobs: Vec<Job>) -> Result<()> {
    let now_ms = get_unix_time_ms();
    ledger.connection.prepare_cached("BEGIN IMMEDIATE")?.execute([])?;
    // Twice the rows that the group can add, so that a backlog shrinks.
    ledger.delete_old_rows(2 * jobs.len(), now_ms)?;
    let releases = jobs.into_iter().map(|job| job(ledger, now_ms)).collect::<Result<Vec<_>>>()?;
    ledger.connection.prepare_cached("COMMIT")?.execute([])?;
    releases.into_iter().for_each(|release| release());
    Ok(())
}
