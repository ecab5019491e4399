//! The thread that syncs the audit log, so that no write waits for a sync.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Sender};
use std::thread;

use keymend_store::audit::SyncJob;

use super::{Health, Input, RETRY_DELAY};
use crate::NodeError;
use crate::driver::{Event, EventSender};

/// A job, and the number of release events since the start that it makes durable.
pub(super) type SyncRequest = (SyncJob, u64);

/// Starts the thread, which reports each outcome to `inputs`. It ends with the returned sender.
pub(super) fn start_sync_thread(
    health: Arc<Health>,
    events: EventSender,
    inputs: Sender<Input>,
) -> Result<Sender<SyncRequest>, NodeError> {
    let (sender, receiver) = mpsc::channel::<SyncRequest>();
    let run_jobs = move || {
        for (job, release_count) in receiver {
            let result = job.run();
            let has_succeeded = result.is_ok();
            if has_succeeded {
                report_durable_releases(&health, &events, release_count);
            }
            drop(inputs.send(Input::SyncFinished(result)));
            if !has_succeeded {
                thread::sleep(RETRY_DELAY);
            }
        }
    };
    match thread::Builder::new().name("audit-sync".into()).spawn(run_jobs) {
        Ok(_) => Ok(sender),
        Err(cause) => Err(NodeError::System { operation: "start a thread", cause }),
    }
}

/// Tells the event loop that the first `release_count` release events are durable.
pub(super) fn report_durable_releases(health: &Health, events: &EventSender, release_count: u64) {
    if health.durable_release_count.fetch_max(release_count, Relaxed) < release_count {
        events.send_event(Event::ReleasesLogged);
    }
}
