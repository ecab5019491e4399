//! Benchmark cases and their interleaved measurement.

use std::{fmt, num::NonZeroUsize};

use anyhow::{Context, Result};
use keymend_crypto::{Curve, Scheme};
use rustix::time::{ClockId, clock_gettime};

const SAMPLE_DURATION_US: f64 = 20_000.0;

/// One complete protocol run of one implementation.
pub struct Case {
    operation: Operation,
    implementation: &'static str,
    run: Box<dyn FnMut() -> Result<()>>,
}

impl Case {
    /// `run` must fail if the protocol's result is wrong.
    pub fn new(
        operation: Operation,
        implementation: &'static str,
        run: impl FnMut() -> Result<()> + 'static,
    ) -> Self {
        Self { operation, implementation, run: Box::new(run) }
    }

    /// Returns the mean CPU time of the runs that fit in one sample.
    fn measure_sample_us(&mut self) -> Result<f64> {
        let (start_us, mut run_count) = (read_thread_time_us(), 0.0);
        loop {
            (self.run)()
                .with_context(|| format!("{} in {}", self.operation, self.implementation))?;
            run_count += 1.0;
            let elapsed_us = read_thread_time_us() - start_us;
            if elapsed_us >= SAMPLE_DURATION_US {
                return Ok(elapsed_us / run_count);
            }
        }
    }
}

/// What a case computes. Cases with the same operation are compared with each other.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Operation {
    Sign(Scheme),
    Repair(Curve),
    Create(Curve),
}

impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Sign(scheme) => write!(formatter, "Signature, {scheme}"),
            Self::Repair(curve) => write!(formatter, "Share repair, {curve:?}"),
            Self::Create(curve) => write!(formatter, "Key creation, {curve:?}"),
        }
    }
}

/// One row of the output.
pub struct Measurement {
    pub operation: Operation,
    pub implementation: String,
    pub median_us: f64,
    pub minimum_us: f64,
}

/// Samples every case once per round, and returns the measurements in the order of `cases`.
pub fn measure_cases(mut cases: Vec<Case>, round_count: NonZeroUsize) -> Result<Vec<Measurement>> {
    let mut samples = vec![Vec::new(); cases.len()];
    for _ in 0..round_count.get() {
        for (case, samples_us) in cases.iter_mut().zip(&mut samples) {
            samples_us.push(case.measure_sample_us()?);
        }
    }
    let summarize = |(case, mut samples_us): (Case, Vec<f64>)| {
        samples_us.sort_by(f64::total_cmp);
        Measurement {
            operation: case.operation,
            implementation: case.implementation.into(),
            median_us: samples_us[samples_us.len() / 2],
            minimum_us: samples_us[0],
        }
    };
    Ok(cases.into_iter().zip(samples).map(summarize).collect())
}

fn read_thread_time_us() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}
