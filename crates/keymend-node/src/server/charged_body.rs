//! A response body that counts against a memory pool, and reports its transmission to it (S6).

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use axum::body::{Bytes, HttpBody};
use hyper::body::{Frame, SizeHint};

use super::memory::Reservation;

/// The connection asks for the next chunk once it has buffer space, which shows progress.
const CHUNK_BYTES: usize = 64 * 1024;

/// Its reservation lasts until the connection has sent or dropped every chunk.
pub(super) struct ChargedBody {
    remaining: Bytes,
    reservation: Arc<Reservation>,
}

struct ChargedBytes {
    bytes: Bytes,
    _reservation: Arc<Reservation>,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl ChargedBody {
    pub fn new(bytes: Bytes, reservation: Reservation) -> Self {
        let reservation = Arc::new(reservation);
        let owner = ChargedBytes { bytes, _reservation: Arc::clone(&reservation) };
        Self { remaining: Bytes::from_owner(owner), reservation }
    }
}

impl HttpBody for ChargedBody {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        self.reservation.record_progress();
        let length = self.remaining.len().min(CHUNK_BYTES);
        Poll::Ready((length > 0).then(|| Ok(Frame::data(self.remaining.split_to(length)))))
    }

    fn is_end_stream(&self) -> bool {
        self.remaining.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.remaining.len() as u64)
    }
}
