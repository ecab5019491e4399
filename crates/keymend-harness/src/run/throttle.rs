//! Limits a node to a fraction of its CPU time, by stopping its process for the rest of each period.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use keymend_protocol::NodeId;

use super::RunContext;
use super::context::Suspension;

/// The default period of a cgroup's CPU quota.
const PERIOD: Duration = Duration::from_millis(100);

/// Throttles every process of one node until this value is dropped.
pub struct CpuThrottle(Option<(Sender<()>, JoinHandle<()>)>);

impl CpuThrottle {
    pub fn start(
        context: Arc<RunContext>,
        node: NodeId,
        cpu_fraction: f64,
    ) -> std::io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        let thread = thread::Builder::new().name("throttle".into()).spawn(move || {
            // The only error is that the node is down.
            let set_stopped = |is_stopped| {
                drop(context.set_suspended(node, Suspension::Throttle, is_stopped));
            };
            // Each node has its own phase, as on separate machines.
            let mut deadline =
                Instant::now() + PERIOD.mul_f64(rand::random::<f64>() * cpu_fraction);
            let phases = [(true, 1.0 - cpu_fraction), (false, cpu_fraction)];
            for (is_stopped, fraction) in phases.into_iter().cycle() {
                if receiver.recv_timeout(deadline - Instant::now())
                    != Err(RecvTimeoutError::Timeout)
                {
                    break;
                }
                set_stopped(is_stopped);
                deadline = Instant::now() + PERIOD.mul_f64(fraction);
            }
            set_stopped(false);
        })?;
        Ok(Self(Some((sender, thread))))
    }
}

impl Drop for CpuThrottle {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.0.take() {
            drop(sender);
            thread.join().expect("the throttle does not panic");
        }
    }
}
