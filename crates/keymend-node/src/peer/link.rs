//! Non-blocking, prioritized I/O on one established connection.

use std::future::poll_fn;
use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use keymend_protocol::Priority;
use tokio::io::{AsyncRead, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;

use super::Connection;
use super::framing::{FrameReader, SEGMENT_LENGTH, SendQueue};

/// How long a closed link may take to deliver its queued frames.
const LINGER_TIMEOUT: Duration = Duration::from_secs(1);

/// A connection with its send queues. It owns no buffer while it is idle.
pub(super) struct Link {
    socket: TcpStream,
    tls: rustls::Connection,
    reader: FrameReader,
    signing_queue: SendQueue,
    background_queue: SendQueue,
}

impl Link {
    pub fn new(Connection { socket, mut tls, .. }: Connection) -> Self {
        // R9: a backlog stays in the two queues, where a signing frame can still overtake it.
        #[cfg(target_os = "linux")]
        if let Err(error) =
            socket2::SockRef::from(&socket).set_tcp_notsent_lowat(2 * SEGMENT_LENGTH as u32)
        {
            tracing::warn!(%error, "cannot set TCP_NOTSENT_LOWAT");
        }
        // `poll_send` limits the buffer itself, at frame boundaries.
        tls.set_buffer_limit(None);
        Self {
            socket,
            tls,
            reader: FrameReader::default(),
            signing_queue: SendQueue::default(),
            background_queue: SendQueue::default(),
        }
    }

    pub fn get_queue(&mut self, priority: Priority) -> &mut SendQueue {
        match priority {
            Priority::Signing => &mut self.signing_queue,
            Priority::Background => &mut self.background_queue,
        }
    }

    /// Returns the number of bytes that wait for the socket or for the rest of their frame.
    pub fn get_buffered_length(&self) -> usize {
        self.reader.get_byte_count() + self.get_queued_length()
    }

    /// Returns the number of bytes in the send queues.
    pub fn get_queued_length(&self) -> usize {
        self.signing_queue.get_byte_count() + self.background_queue.get_byte_count()
    }

    /// Reads at most `buffer.len()` bytes, and passes each completed frame to `on_frame`.
    ///
    /// If more data is available, wakes `context`, so that other links get their turn first.
    pub fn receive_frames(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
        max_frame_length: usize,
        mut on_frame: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut buffer = ReadBuf::new(buffer);
        let has_read = Pin::new(&mut self.socket).poll_read(context, &mut buffer)?.is_ready();
        let mut ciphertext = buffer.filled();
        // The first pass also yields frames that arrived together with the handshake.
        loop {
            self.drain_plaintext(max_frame_length, &mut on_frame)?;
            if ciphertext.is_empty() {
                break;
            }
            self.tls.read_tls(&mut ciphertext)?;
            self.tls.process_new_packets().map_err(io::Error::other)?;
        }
        // S9: rustls decrypts in place and reuses that buffer. It lends its unused part to a reader.
        let _ = self.tls.read_tls(&mut BufferVisitor(|unused: &mut [u8]| unused.fill(0)));
        if has_read && buffer.filled().is_empty() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        // A short read has cleared the readiness, so this registers the waker without a system call.
        if has_read && self.socket.poll_read_ready(context).is_ready() {
            context.waker().wake_by_ref();
        }
        Ok(())
    }

    fn drain_plaintext(
        &mut self,
        max_frame_length: usize,
        on_frame: &mut impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut plaintext = self.tls.reader();
        loop {
            let chunk = match plaintext.fill_buf() {
                Ok([]) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                result => result?,
            };
            self.reader.push_chunk(chunk, max_frame_length, on_frame)?;
            let length = chunk.len();
            plaintext.consume(length);
        }
    }

    /// Writes queued frames until none is left or the socket is full.
    pub fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            if !self.tls.wants_write() {
                self.encrypt_segments()?;
            }
            if !self.tls.wants_write() {
                return Poll::Ready(Ok(()));
            }
            ready!(self.socket.poll_write_ready(context))?;
            match self.tls.write_tls(&mut SocketWriter(&self.socket)) {
                Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error).into(),
                _ => {}
            }
        }
    }

    /// Encrypts about one system call's worth of frames. R9: signing frames go first.
    fn encrypt_segments(&mut self) -> io::Result<()> {
        let mut byte_count = 0;
        while byte_count < SEGMENT_LENGTH
            && let Some(segment) =
                self.signing_queue.pop_segment().or_else(|| self.background_queue.pop_segment())
        {
            self.tls.writer().write_all(&segment)?;
            byte_count += segment.len();
        }
        Ok(())
    }

    /// Sends the queued frames and closes the connection, within [`LINGER_TIMEOUT`].
    pub async fn close_gracefully(mut self) {
        let close = async {
            poll_fn(|context| self.poll_send(context)).await?;
            self.socket.shutdown().await?;
            // Closing a socket with unread data resets it, which can discard the frames just sent.
            tokio::io::copy(&mut self.socket, &mut tokio::io::sink()).await
        };
        let _ = tokio::time::timeout(LINGER_TIMEOUT, close).await;
    }
}

/// Passes the destination of a read to a function, and yields no data.
struct BufferVisitor<F>(F);

impl<F: FnMut(&mut [u8])> Read for BufferVisitor<F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0(buffer);
        Err(ErrorKind::WouldBlock.into())
    }
}

/// Lets rustls write to a non-blocking socket.
struct SocketWriter<'a>(&'a TcpStream);

impl Write for SocketWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.try_write(bytes)
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        match slices {
            // `send` bypasses the file layer that `writev` passes through.
            [bytes] => self.write(bytes),
            _ => self.0.try_write_vectored(slices),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::super::connect::tests::{connect_pair, create_connector};
    use super::*;

    /// Returns the first byte of every frame up to the end of the stream.
    async fn receive_tags(mut link: Link) -> Vec<u8> {
        let (mut tags, mut buffer) = (Vec::new(), vec![0; 65_536]);
        let error = poll_fn(|context| {
            let result = link.receive_frames(context, &mut buffer, 1 << 20, |frame| {
                tags.push(frame[0]);
                Ok(())
            });
            result.err().map_or(Poll::Pending, Poll::Ready)
        });
        assert_eq!(error.await.kind(), ErrorKind::UnexpectedEof);
        tags
    }

    /// S9
    #[tokio::test]
    async fn received_frame_does_not_remain_in_the_tls_buffer() {
        const SECRET: [u8; 64] = [0xa5; 64];
        let (dialed, accepted) = connect_pair(&create_connector(1), &create_connector(2)).await;
        let (mut sender, mut receiver) = (Link::new(dialed.unwrap()), Link::new(accepted.unwrap()));
        sender.get_queue(Priority::Background).push_frame(|buffer| buffer.extend(SECRET));
        poll_fn(|context| sender.poll_send(context)).await.unwrap();
        poll_fn(|context| {
            let mut result = Poll::Pending;
            let check_frame = |frame: &[u8]| {
                assert_eq!(frame, SECRET);
                result = Poll::Ready(());
                Ok(())
            };
            receiver.receive_frames(context, &mut [0; 4096], 1 << 20, check_frame).unwrap();
            result
        })
        .await;
        let mut content = Vec::new();
        let mut visitor = BufferVisitor(|unused: &mut [u8]| content = unused.to_vec());
        receiver.tls.read_tls(&mut visitor).unwrap_err();
        assert!(content.len() > SECRET.len());
        assert!(!content.windows(SECRET.len()).any(|window| window == SECRET));
    }

    /// R9: a signing frame overtakes the background frames that wait for a slow peer.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn signing_frame_overtakes_a_background_backlog() {
        let (dialed, accepted) = connect_pair(&create_connector(1), &create_connector(2)).await;
        let (mut sender, receiver) = (Link::new(dialed.unwrap()), Link::new(accepted.unwrap()));
        socket2::SockRef::from(&receiver.socket).set_recv_buffer_size(65_536).unwrap();
        for _ in 0..200 {
            sender.get_queue(Priority::Background).push_frame(|buffer| buffer.extend([0; 10_000]));
        }
        assert!(poll_fn(|context| Poll::Ready(sender.poll_send(context))).await.is_pending());
        sender.get_queue(Priority::Signing).push_frame(|buffer| buffer.push(1));

        let send_all = async {
            poll_fn(|context| sender.poll_send(context)).await.unwrap();
            sender.close_gracefully().await;
        };
        let ((), tags) = tokio::join!(send_all, receive_tags(receiver));
        assert_eq!(tags.len(), 201);
        let index = tags.iter().position(|tag| *tag == 1).unwrap();
        assert!(index < 50, "the signing frame has index {index}");
    }
}
