//! S6: spaces the dials to one node. A busy node looks silent, and each further handshake would add to its load.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// How long a dial whose TCP handshake has no answer delays the next. It is below the interval of redials.
const CONNECT_DELAY: Duration = Duration::from_millis(250);
/// The same once the node's host has answered, for each such dial. The handshakes of thousands of
/// clients take that long, and a second dial would only lengthen their queue.
const HANDSHAKE_DELAY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct DialGate {
    state: Mutex<State>,
    dial_ended: Notify,
}

#[derive(Default)]
struct State {
    /// For each unfinished dial: its ID, its start, and whether its socket is connected.
    dials: Vec<(u64, Instant, bool)>,
    started_count: u64,
    success_count: u64,
}

/// An unfinished dial.
pub(crate) struct Dial<'a>(&'a DialGate, u64);

impl DialGate {
    /// Waits until a dial may start. Returns `None` if another one succeeds first.
    pub(crate) async fn start_dial(&self) -> Option<Dial<'_>> {
        let success_count = self.state.lock().success_count;
        loop {
            let dial_ended = self.dial_ended.notified();
            let due_at = {
                let mut state = self.state.lock();
                if state.success_count != success_count {
                    return None;
                }
                let connected_count = state.dials.iter().filter(|dial| dial.2).count() as u32;
                let due_times = state.dials.iter().map(|&(_, started_at, is_connected)| {
                    started_at
                        + if is_connected {
                            HANDSHAKE_DELAY * connected_count
                        } else {
                            CONNECT_DELAY
                        }
                });
                match due_times.max().filter(|due_at| *due_at > Instant::now()) {
                    Some(due_at) => due_at,
                    None => {
                        state.started_count += 1;
                        let dial_id = state.started_count;
                        state.dials.push((dial_id, Instant::now(), false));
                        return Some(Dial(self, dial_id));
                    }
                }
            };
            let _ = timeout_at(due_at, dial_ended).await;
        }
    }
}

impl Dial<'_> {
    pub(crate) fn record_connected_socket(&self) {
        let mut state = self.0.state.lock();
        state.dials.iter_mut().filter(|dial| dial.0 == self.1).for_each(|dial| dial.2 = true);
    }

    /// Lets the waiting callers use the connection, which the endpoint must already have.
    pub(crate) fn record_success(self) {
        self.0.state.lock().success_count += 1;
    }
}

impl Drop for Dial<'_> {
    fn drop(&mut self) {
        self.0.state.lock().dials.retain(|dial| dial.0 != self.1);
        self.0.dial_ended.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn dials_slow_down_only_while_the_host_accepts_them() {
        for (is_connected, expected_ms) in
            [(false, [0, 250, 500, 750]), (true, [0, 3000, 9000, 18_000])]
        {
            let (gate, start, mut dials) = (DialGate::default(), Instant::now(), Vec::new());
            for expected_ms in expected_ms {
                dials.push(gate.start_dial().await.unwrap());
                assert_eq!(start.elapsed().as_millis(), expected_ms);
                dials
                    .last()
                    .filter(|_| is_connected)
                    .inspect(|dial| dial.record_connected_socket());
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn waiting_caller_shares_a_success_and_repeats_a_failure() {
        for succeeds in [false, true] {
            let gate = DialGate::default();
            let (first, mut second) = (gate.start_dial().await, Box::pin(gate.start_dial()));
            assert!((&mut second).now_or_never().is_none());
            first.filter(|_| succeeds).into_iter().for_each(Dial::record_success);
            assert_eq!(second.now_or_never().unwrap().is_none(), succeeds);
        }
    }
}
