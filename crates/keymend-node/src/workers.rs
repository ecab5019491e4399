//! A pool of threads that run jobs off the event loop.

mod time_slice;

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

/// A thread that has had no job for this long exits.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// S9: jobs leave copies of secrets on the stack, of which this much is zeroed after each batch.
const ZEROED_STACK_BYTES: usize = 128 << 10;
/// R9: on a busy core, a background thread gets a ninth of the time of a signing thread.
pub(crate) const BACKGROUND_NICE_INCREMENT: i32 = 10;
const POISONED: &str = "no thread panics while it holds the queue";

/// Runs jobs of type `J` in order of submission, on as few threads as keep up with them.
///
/// Waking an idle core costs more than a short job. So the pool adds a thread only when a job has
/// waited for [`PoolOptions::batch_delay`], and returns results in batches of that duration.
pub(crate) struct WorkerPool<J, R>(Arc<Shared<J, R>>);

/// The settings of a [`WorkerPool`].
pub(crate) struct PoolOptions {
    pub thread_name: &'static str,
    pub max_thread_count: usize,
    /// Added to the nice value of each thread.
    pub nice_increment: i32,
    pub batch_delay: Duration,
}

struct Shared<J, R> {
    options: PoolOptions,
    run_job: fn(J) -> R,
    deliver_results: Box<dyn Fn(Vec<R>) + Send + Sync>,
    state: Mutex<State<J>>,
    wakeup: Condvar,
}

struct State<J> {
    /// Each job with the time of its submission.
    jobs: VecDeque<(Instant, J)>,
    thread_count: usize,
    /// Threads that wait for `wakeup` and have not been notified.
    idle_count: usize,
    /// Notifications that no thread has consumed yet.
    wakeup_count: usize,
    last_activation: Instant,
    is_sequential: bool,
}

impl<J: Send + 'static, R: 'static> WorkerPool<J, R> {
    /// Creates a pool without threads.
    pub fn new(
        options: PoolOptions,
        run_job: fn(J) -> R,
        deliver_results: impl Fn(Vec<R>) + Send + Sync + 'static,
    ) -> Self {
        let state = State {
            jobs: VecDeque::new(),
            thread_count: 0,
            idle_count: 0,
            wakeup_count: 0,
            last_activation: Instant::now(),
            is_sequential: false,
        };
        Self(Arc::new(Shared {
            options,
            run_job,
            deliver_results: Box::new(deliver_results),
            state: Mutex::new(state),
            wakeup: Condvar::new(),
        }))
    }

    /// While `is_sequential`, the pool activates no second thread.
    pub fn set_sequential(&self, is_sequential: bool) {
        self.0.lock_state().is_sequential = is_sequential;
    }

    /// Queues `jobs`. Also retries the start of a thread that the system refused earlier.
    pub fn submit_jobs(&self, jobs: impl Iterator<Item = J>) {
        let now = Instant::now();
        let mut state = self.0.lock_state();
        state.jobs.extend(jobs.map(|job| (now, job)));
        self.0.activate_thread_if_needed(state, now);
    }
}

impl<J, R> Drop for WorkerPool<J, R> {
    fn drop(&mut self) {
        if let Ok(mut state) = self.0.state.lock() {
            state.jobs.clear();
        }
    }
}

impl<J: Send + 'static, R: 'static> Shared<J, R> {
    fn lock_state(&self) -> MutexGuard<'_, State<J>> {
        self.state.lock().expect(POISONED)
    }

    fn activate_thread_if_needed(
        self: &Arc<Self>,
        mut state: MutexGuard<'_, State<J>>,
        now: Instant,
    ) {
        let Some(&(submitted_at, _)) = state.jobs.front() else { return };
        let is_overdue = now >= submitted_at.max(state.last_activation) + self.options.batch_delay;
        if state.thread_count > state.idle_count && (!is_overdue || state.is_sequential) {
            return;
        }
        state.last_activation = now;
        if state.idle_count > 0 {
            state.idle_count -= 1;
            state.wakeup_count += 1;
            drop(state);
            self.wakeup.notify_one();
        } else if state.thread_count < self.options.max_thread_count {
            state.thread_count += 1;
            drop(state);
            let shared = Arc::clone(self);
            let builder = thread::Builder::new().name(self.options.thread_name.into());
            if let Err(error) = builder.spawn(move || shared.run_thread()) {
                tracing::error!(%error, "cannot start a worker thread");
                self.lock_state().thread_count -= 1;
            }
        }
    }

    fn run_thread(self: &Arc<Self>) {
        lower_thread_priority(self.options.nice_increment);
        let is_background = self.options.nice_increment > 0;
        if is_background {
            time_slice::shorten_time_slice();
        }
        let mut results = Vec::new();
        let mut batch_start = Instant::now();
        loop {
            let now = Instant::now();
            let mut state = self.lock_state();
            let is_batch_complete =
                state.jobs.is_empty() || now >= batch_start + self.options.batch_delay;
            if is_batch_complete && !results.is_empty() {
                drop(state);
                (self.deliver_results)(std::mem::take(&mut results));
                zeroize::zeroize_stack::<ZEROED_STACK_BYTES>();
            } else if let Some((_, job)) = state.jobs.pop_front() {
                self.activate_thread_if_needed(state, now);
                if results.is_empty() {
                    batch_start = now;
                }
                results.push((self.run_job)(job));
                if is_background {
                    time_slice::end_expired_time_slice();
                }
            } else if !self.wait_for_activation(state) {
                return;
            }
        }
    }

    /// Returns `false` if the thread must exit.
    fn wait_for_activation(&self, mut state: MutexGuard<'_, State<J>>) -> bool {
        state.idle_count += 1;
        let (mut state, _) = self
            .wakeup
            .wait_timeout_while(state, IDLE_TIMEOUT, |state| state.wakeup_count == 0)
            .expect(POISONED);
        if state.wakeup_count == 0 {
            state.idle_count -= 1;
            state.thread_count -= 1;
            return false;
        }
        state.wakeup_count -= 1;
        true
    }
}

/// Sets the calling thread's nice value to that of the process plus `increment`. Only Linux has a
/// nice value per thread.
pub(crate) fn lower_thread_priority(increment: i32) {
    use rustix::process::{getpid, getpriority_process, setpriority_process};
    if cfg!(target_os = "linux")
        && let Err(error) = getpriority_process(Some(getpid()))
            .and_then(|process_value| setpriority_process(None, process_value + increment))
    {
        tracing::warn!(%error, "cannot lower the priority of a worker thread");
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    type TestJob = Box<dyn FnOnce() -> i32 + Send>;

    fn create_pool(
        max_thread_count: usize,
    ) -> (WorkerPool<TestJob, i32>, mpsc::Receiver<Vec<i32>>) {
        let options = PoolOptions {
            thread_name: "test",
            max_thread_count,
            nice_increment: 1,
            batch_delay: Duration::ZERO,
        };
        let (sender, receiver) = mpsc::channel();
        (WorkerPool::new(options, |job| job(), move |batch| drop(sender.send(batch))), receiver)
    }

    #[test]
    fn runs_every_job_once_within_the_thread_limit() {
        for (is_sequential, max_count) in [(false, 3), (true, 1)] {
            let (pool, batches) = create_pool(3);
            pool.set_sequential(is_sequential);
            assert_eq!(pool.0.lock_state().thread_count, 0);
            for value in 0..1000 {
                pool.submit_jobs([Box::new(move || value) as TestJob].into_iter());
            }
            let mut results: Vec<i32> = batches.iter().flatten().take(1000).collect();
            results.sort_unstable();
            assert_eq!(results, (0..1000).collect::<Vec<_>>());
            assert!(pool.0.lock_state().thread_count <= max_count);
        }
    }

    #[test]
    fn adds_threads_while_jobs_wait() {
        let (pool, batches) = create_pool(3);
        let barrier = Arc::new(Barrier::new(3));
        pool.submit_jobs((0..3).map(|_| {
            let barrier = Arc::clone(&barrier);
            Box::new(move || i32::from(barrier.wait().is_leader())) as TestJob
        }));
        assert_eq!(batches.iter().flatten().take(3).sum::<i32>(), 1);
    }

    /// R9: background threads have a lower priority than the event loop.
    #[cfg(target_os = "linux")]
    #[test]
    fn lowers_the_priority_of_its_threads() {
        let get_nice_value = || rustix::process::getpriority_process(None).unwrap();
        let (pool, batches) = create_pool(1);
        pool.submit_jobs([Box::new(get_nice_value) as TestJob].into_iter());
        assert_eq!(batches.recv().unwrap(), [(get_nice_value() + 1).min(19)]);
    }
}
