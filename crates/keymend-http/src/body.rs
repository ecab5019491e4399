//! Reads bodies within a bound on their total memory.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Body;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

/// This much of each body needs no budget, so that long bodies cannot block short ones.
const FREE_BYTES: usize = 8 << 10;
/// Bounds how long a stalled body keeps its part of the budget.
const FRAME_TIMEOUT: Duration = Duration::from_secs(20);
const BODY_TIMEOUT: Duration = Duration::from_secs(120);

/// The bytes that concurrent bodies may have together. A body is charged as it arrives.
#[derive(Debug)]
pub struct BodyBudget(Semaphore);

/// Returns a body's bytes to its [`BodyBudget`] when it is dropped.
pub type BodyCharge<'a> = SemaphorePermit<'a>;

/// Why a body was not read. Each variant has a message for the caller.
#[derive(Debug, PartialEq, Eq)]
pub enum BodyError {
    /// It is incomplete or too long.
    Invalid(String),
    /// Other bodies have the budget, so the same request can succeed later.
    Overloaded(String),
}

impl std::fmt::Display for BodyError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (Self::Invalid(message) | Self::Overloaded(message)) = self;
        formatter.write_str(message)
    }
}

impl std::error::Error for BodyError {}

impl BodyBudget {
    /// Returns a budget of `total_bytes`.
    pub fn new(total_bytes: usize) -> Self {
        Self(Semaphore::new(total_bytes))
    }

    /// Reads at most `max_bytes`. It never waits for the budget, so two bodies cannot block each other.
    pub async fn read_body(
        &self,
        mut body: impl Body<Data = Bytes> + Unpin,
        max_bytes: usize,
    ) -> Result<(Bytes, BodyCharge<'_>), BodyError> {
        let reject_body =
            || BodyError::Invalid(format!("the body is incomplete or exceeds {max_bytes} bytes"));
        let charge_bytes = |byte_count: usize| {
            self.0.try_acquire_many(byte_count as u32).map_err(|_| {
                BodyError::Overloaded("other long bodies use all of the memory for them".into())
            })
        };
        let (mut bytes, mut charge) = (Vec::new(), charge_bytes(0)?);
        let deadline = Instant::now() + BODY_TIMEOUT;
        loop {
            let frame_deadline = deadline.min(Instant::now() + FRAME_TIMEOUT);
            let data = match timeout_at(frame_deadline, body.frame()).await {
                Ok(None) => return Ok((bytes.into(), charge)),
                Ok(Some(Ok(frame))) => frame.into_data().unwrap_or_default(),
                _ => return Err(reject_body()),
            };
            let length = bytes.len() + data.len();
            if length > max_bytes {
                return Err(reject_body());
            }
            charge.merge(charge_bytes(length.saturating_sub(FREE_BYTES) - charge.num_permits())?);
            bytes.extend_from_slice(&data);
        }
    }
}
