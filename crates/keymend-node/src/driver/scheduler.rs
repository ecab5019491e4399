//! Decides on which thread each job runs.

use std::collections::VecDeque;
use std::time::Duration;

use keymend_protocol::Priority;

use crate::workers::{BACKGROUND_NICE_INCREMENT, PoolOptions, WorkerPool};

/// The most time that one turn of the event loop spends on jobs. Without a limit, an overload would
/// queue in the sockets, where the protocol can neither see nor refuse it (S6).
const INLINE_BUDGET: Duration = Duration::from_micros(500);
/// Above this busy share, the event loop leaves all jobs to a pool that can use another core.
const MAX_INLINE_BUSY_SHARE: f32 = 0.7;

/// R9: at their priority, this many threads together weigh less than the event loop. A rebuild has no
/// work for more.
const MAX_BACKGROUND_THREAD_COUNT: usize = 8;

/// Runs signing jobs on the event loop while they fit into a turn, which saves two wake-ups each.
/// The excess goes to a pool, so a hot key can use several cores. Background jobs never run on the
/// event loop or in that pool (R9).
pub(super) struct Scheduler<J, R> {
    signing_jobs: VecDeque<J>,
    background_jobs: Vec<J>,
    mean_duration: Duration,
    has_several_threads: bool,
    signing_pool: WorkerPool<J, R>,
    background_pool: WorkerPool<J, R>,
}

impl<J: Send + 'static, R: 'static> Scheduler<J, R> {
    /// The pools' threads call `run_job` and then `deliver_results`.
    pub fn new(
        max_thread_count: usize,
        run_job: fn(J) -> R,
        deliver_results: impl Fn(Priority, Vec<R>) + Clone + Send + Sync + 'static,
    ) -> Self {
        let create_pool = |priority, max_thread_count, batch_delay| {
            let (thread_name, nice_increment) = match priority {
                Priority::Signing => ("signing", 0),
                Priority::Background => ("background", BACKGROUND_NICE_INCREMENT),
            };
            let options =
                PoolOptions { thread_name, max_thread_count, nice_increment, batch_delay };
            let deliver_results = deliver_results.clone();
            WorkerPool::new(options, run_job, move |results| deliver_results(priority, results))
        };
        Self {
            signing_jobs: VecDeque::new(),
            background_jobs: Vec::new(),
            mean_duration: Duration::from_micros(100),
            has_several_threads: max_thread_count > 1,
            signing_pool: create_pool(
                Priority::Signing,
                max_thread_count,
                Duration::from_micros(500),
            ),
            background_pool: create_pool(
                Priority::Background,
                max_thread_count.min(MAX_BACKGROUND_THREAD_COUNT),
                Duration::from_millis(2),
            ),
        }
    }

    pub fn add_job(&mut self, priority: Priority, job: J) {
        match priority {
            Priority::Signing => self.signing_jobs.push_back(job),
            Priority::Background => self.background_jobs.push(job),
        }
    }

    /// R9: starts a signing job in the pool, so that it never runs on the event loop.
    pub fn submit_signing_job(&mut self, job: J) {
        self.signing_pool.submit_jobs(std::iter::once(job));
    }

    /// Returns the next job for the event loop, which has spent `elapsed` on jobs in this turn.
    /// Jobs that will not fit into the turn start in the pool at once. A paced turn may use half its `interval`.
    pub fn take_inline_job(
        &mut self,
        elapsed: Duration,
        interval: Duration,
        busy_share: f32,
    ) -> Option<J> {
        if self.has_several_threads && busy_share > MAX_INLINE_BUSY_SHARE {
            return None;
        }
        let remaining_time = INLINE_BUDGET.max(interval / 2).checked_sub(elapsed)?;
        let job = self.signing_jobs.pop_front()?;
        let fitting_count = remaining_time.div_duration_f32(self.mean_duration) as usize;
        if self.signing_jobs.len() > 2 * fitting_count {
            self.signing_pool.submit_jobs(self.signing_jobs.drain(fitting_count..));
        }
        Some(job)
    }

    /// Records how long an inline job took.
    pub fn record_duration(&mut self, duration: Duration) {
        // A preempted job must not distort the mean.
        self.mean_duration = (self.mean_duration * 15 + duration.min(INLINE_BUDGET)) / 16;
    }

    /// Passes all jobs that are left at the end of a turn to the pools.
    ///
    /// R9: concurrent recoveries share their helpers, so each node then uses one background thread.
    /// See `journal/zone-loss.md`.
    pub fn submit_remaining_jobs(&mut self, has_concurrent_recoveries: impl FnOnce() -> bool) {
        if !self.background_jobs.is_empty() {
            self.background_pool.set_sequential(has_concurrent_recoveries());
        }
        self.signing_pool.submit_jobs(self.signing_jobs.drain(..));
        self.background_pool.submit_jobs(self.background_jobs.drain(..));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    /// R9
    #[test]
    fn runs_background_jobs_on_at_most_eight_threads() {
        let (sender, batches) = mpsc::channel();
        let run_job = |()| {
            thread::sleep(Duration::from_millis(10));
            thread::current().id()
        };
        let mut scheduler = Scheduler::new(32, run_job, move |_, batch| drop(sender.send(batch)));
        let mut thread_ids = HashSet::new();
        // On a loaded machine, the pool can need several rounds to start its threads.
        for _ in 0..10 {
            (0..100).for_each(|_| scheduler.add_job(Priority::Background, ()));
            scheduler.submit_remaining_jobs(|| false);
            thread_ids.extend(batches.iter().flatten().take(100));
        }
        assert_eq!(thread_ids.len(), 8);
    }

    #[test]
    fn saturated_event_loop_runs_jobs_only_on_a_single_core() {
        for (thread_count, busy_share, expected) in
            [(1, 1.0, true), (2, 0.5, true), (2, 1.0, false)]
        {
            let mut scheduler = Scheduler::new(thread_count, |()| (), |_, _| ());
            scheduler.add_job(Priority::Signing, ());
            let job = scheduler.take_inline_job(Duration::ZERO, Duration::ZERO, busy_share);
            assert_eq!(job.is_some(), expected, "{thread_count} threads at {busy_share}");
        }
    }

    /// R9: background jobs run only in their own pool. S6: a turn's inline jobs are limited.
    #[test]
    fn runs_signing_jobs_inline_up_to_the_budget_and_background_jobs_never() {
        let (sender, batches) = mpsc::channel();
        let run_job = |priority| (priority, thread::current().name().unwrap().to_owned());
        let mut scheduler = Scheduler::new(2, run_job, move |_, batch| drop(sender.send(batch)));
        for priority in [Priority::Background, Priority::Signing].repeat(100) {
            scheduler.add_job(priority, priority);
        }
        let mut inline_count = 0;
        while let Some(job) =
            scheduler.take_inline_job(inline_count * INLINE_BUDGET / 10, Duration::ZERO, 0.0)
        {
            assert_eq!(job, Priority::Signing);
            inline_count += 1;
        }
        assert!((1..=11).contains(&inline_count), "{inline_count} inline jobs");
        scheduler.submit_remaining_jobs(|| false);
        for (priority, name) in batches.iter().flatten().take(200 - inline_count as usize) {
            assert_eq!(name, if priority == Priority::Signing { "signing" } else { "background" });
        }
    }
}
