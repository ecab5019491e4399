//! Non-blocking, prioritized I/O on one established connection.

use std::future::poll_fn;
use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use keymend_protocol::Priority;
use rustls::Side;
use tokio::io::{AsyncRead, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;

use super::Connection;
use super::framing::{FrameReader, PADDING, ReceiveQueue, SEGMENT_LENGTH, SendQueue};
use super::link_set::MAX_FRAME_LENGTH;

/// How long a closed link may take to deliver its queued frames.
const LINGER_TIMEOUT: Duration = Duration::from_secs(1);
/// Signing frames are encrypted until one system call has this much to write.
const WRITE_LENGTH: usize = 256 * 1024;

/// A connection with its send queues. It owns no buffer while it is idle.
pub(crate) struct Link {
    socket: TcpStream,
    tls: rustls::Connection,
    reader: FrameReader,
    /// Whether the peer has sent `close_notify`, which it does only to start another session.
    has_session_ended: bool,
    pub(super) background_frames: ReceiveQueue,
    signing_queue: SendQueue,
    background_queue: SendQueue,
}

impl Link {
    pub fn new(Connection { socket, mut tls, .. }: Connection) -> Self {
        // R9: a backlog stays in the two queues, where a signing frame can still overtake it.
        #[cfg(target_os = "linux")]
        if let Err(error) =
            socket2::SockRef::from(&socket).set_tcp_notsent_lowat(SEGMENT_LENGTH as u32)
        {
            tracing::warn!(%error, "cannot set TCP_NOTSENT_LOWAT");
        }
        // `poll_send` limits the buffer itself, at frame boundaries.
        tls.set_buffer_limit(None);
        Self {
            socket,
            tls,
            reader: FrameReader::default(),
            has_session_ended: false,
            background_frames: ReceiveQueue::default(),
            signing_queue: SendQueue::default(),
            background_queue: SendQueue::default(),
        }
    }

    pub(super) fn get_queue(&mut self, priority: Priority) -> &mut SendQueue {
        match priority {
            Priority::Signing => &mut self.signing_queue,
            Priority::Background => &mut self.background_queue,
        }
    }

    /// Returns the number of bytes that wait in either direction.
    pub fn get_buffered_length(&self) -> usize {
        self.reader.get_byte_count()
            + self.background_frames.get_byte_count()
            + self.get_queued_length()
    }

    /// Returns the number of bytes in the send queues.
    pub fn get_queued_length(&self) -> usize {
        self.signing_queue.get_byte_count() + self.background_queue.get_byte_count()
    }

    /// Reads at most `buffer.len()` bytes, and passes each completed signing frame to `on_frame`.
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
                Ok([]) => {
                    self.has_session_ended = true;
                    return Err(ErrorKind::UnexpectedEof.into());
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                result => result?,
            };
            self.reader.push_chunk(
                chunk,
                max_frame_length,
                &mut |frame| match frame.get_priority() {
                    Priority::Signing => on_frame(frame.get_body()),
                    Priority::Background => {
                        self.background_frames.push_fragment(frame.get_body(), max_frame_length)
                    }
                },
            )?;
            let length = chunk.len();
            plaintext.consume(length);
        }
    }

    /// Puts padding before the queued frames. The TLS buffer always ends at a frame boundary.
    pub fn write_padding(&mut self) -> io::Result<()> {
        self.tls.writer().write_all(PADDING.as_flattened())
    }

    /// Writes all signing frames and then one background fragment, unless the socket is full (R9).
    pub fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut is_encrypted = false;
        loop {
            while self.tls.wants_write() {
                ready!(self.socket.poll_write_ready(context))?;
                match self.tls.write_tls(&mut SocketWriter(&self.socket)) {
                    Err(error) if error.kind() != ErrorKind::WouldBlock => {
                        return Err(error).into();
                    }
                    _ => {}
                }
            }
            if is_encrypted {
                return Poll::Ready(Ok(()));
            }
            is_encrypted = self.encrypt_segments()?;
        }
    }

    /// Encrypts one system call's worth of frames, and returns whether no signing frame is left.
    fn encrypt_segments(&mut self) -> io::Result<bool> {
        let retained_length = self.signing_queue.get_byte_count().saturating_sub(WRITE_LENGTH);
        while self.signing_queue.get_byte_count() > retained_length {
            self.signing_queue.write_segment(&mut self.tls.writer())?;
        }
        if retained_length == 0 {
            self.background_queue.write_fragment(&mut self.tls.writer())?;
        }
        Ok(retained_length == 0)
    }

    /// Returns whether the dialing peer has ended the session, and waits to start another (S9).
    pub fn is_restart_requested(&self) -> bool {
        self.has_session_ended && self.get_side() == Side::Server
    }

    fn get_side(&self) -> Side {
        match self.tls {
            rustls::Connection::Client(_) => Side::Client,
            rustls::Connection::Server(_) => Side::Server,
        }
    }

    async fn flush_frames(&mut self) -> io::Result<()> {
        while self.get_queued_length() > 0 || self.tls.wants_write() {
            poll_fn(|context| self.poll_send(context)).await?;
        }
        Ok(())
    }

    /// Exchanges `close_notify`, and returns the socket with this end's role in the handshake.
    ///
    /// Only the client starts this exchange, and its next handshake follows the server's answer. So
    /// neither end reads bytes of the next session here.
    pub async fn end_session(mut self) -> io::Result<(TcpStream, Side)> {
        self.flush_frames().await?;
        self.tls.send_close_notify();
        self.flush_frames().await?;
        let mut buffer = vec![0; SEGMENT_LENGTH];
        poll_fn(|context| {
            if !self.has_session_ended {
                let result =
                    self.receive_frames(context, &mut buffer, MAX_FRAME_LENGTH, |_| Ok(()));
                while self.background_frames.pop_frame(0).is_some() {}
                if !self.has_session_ended {
                    result?;
                    return Poll::Pending;
                }
            }
            Poll::Ready(io::Result::Ok(()))
        })
        .await?;
        let side = self.get_side();
        Ok((self.socket, side))
    }

    /// Sends the queued frames and closes the connection, within [`LINGER_TIMEOUT`].
    pub async fn close_gracefully(mut self) {
        let close = async {
            self.flush_frames().await?;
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

    /// S9
    #[tokio::test]
    async fn received_frame_does_not_remain_in_the_tls_buffer() {
        check_tls_buffer(Priority::Signing).await;
        check_tls_buffer(Priority::Background).await;
    }

    /// S9: both ends have frames in flight, and no listener remains.
    #[tokio::test]
    async fn session_restarts_on_its_socket_with_a_new_secret() {
        let (client, server) = (create_connector(1), create_connector(2));
        let (mut dialed, mut accepted) = connect_pair(&client, &server).await;
        let mut secrets = std::collections::BTreeSet::new();
        for _ in 0..3 {
            let ends = [dialed.unwrap(), accepted.unwrap()];
            assert!(ends[0].secret == ends[1].secret && secrets.insert(*ends[0].secret));
            let [client_link, mut server_link] = ends.map(Link::new).map(|mut link| {
                for priority in [Priority::Signing, Priority::Background] {
                    link.get_queue(priority).push_frame(|buffer| buffer.extend([1; 100_000]));
                }
                link
            });
            (dialed, accepted) = tokio::join!(client.restart_session(client_link), async {
                poll_fn(|context| {
                    let result =
                        server_link.receive_frames(context, &mut [0; 4096], 1 << 20, |_| Ok(()));
                    result.err().map_or(Poll::Pending, Poll::Ready)
                })
                .await;
                assert!(server_link.is_restart_requested());
                server.restart_session(server_link).await
            });
        }
    }

    async fn check_tls_buffer(priority: Priority) {
        const SECRET: [u8; 64] = [0xa5; 64];
        let (dialed, accepted) = connect_pair(&create_connector(1), &create_connector(2)).await;
        let (mut sender, mut receiver) = (Link::new(dialed.unwrap()), Link::new(accepted.unwrap()));
        sender.get_queue(priority).push_frame(|buffer| buffer.extend(SECRET));
        poll_fn(|context| sender.poll_send(context)).await.unwrap();
        poll_fn(|context| {
            let mut result = Poll::Pending;
            let check_frame = |frame: &[u8]| {
                assert_eq!(frame, SECRET);
                result = Poll::Ready(());
                Ok(())
            };
            receiver.receive_frames(context, &mut [0; 4096], 1 << 20, check_frame).unwrap();
            if let Some(frame) = receiver.background_frames.pop_frame(0) {
                assert_eq!(frame.get_body(), SECRET);
                result = Poll::Ready(());
            }
            result
        })
        .await;
        let mut content = Vec::new();
        let mut visitor = BufferVisitor(|unused: &mut [u8]| content = unused.to_vec());
        receiver.tls.read_tls(&mut visitor).unwrap_err();
        assert!(content.len() > SECRET.len());
        assert!(!content.windows(SECRET.len()).any(|window| window == SECRET));
    }

    /// R9: a signing frame overtakes the background frames that wait for a slow peer, and the rest of
    /// a frame that is being sent. The receiver yields it without handling any of them.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn signing_frame_overtakes_a_background_backlog() {
        for (frame_count, length) in [(200, 10_000), (1, 2_000_000)] {
            let (dialed, accepted) = connect_pair(&create_connector(1), &create_connector(2)).await;
            let (mut sender, mut receiver) =
                (Link::new(dialed.unwrap()), Link::new(accepted.unwrap()));
            socket2::SockRef::from(&receiver.socket).set_recv_buffer_size(65_536).unwrap();
            let create_frame =
                |start| (start..start + length).map(|index| (index % 251) as u8).collect();
            let frames: Vec<Vec<u8>> = (0..frame_count).map(create_frame).collect();
            for frame in &frames {
                sender.get_queue(Priority::Background).push_frame(|buffer| buffer.extend(frame));
            }
            while poll_fn(|context| Poll::Ready(sender.poll_send(context))).await.is_ready() {
                assert!(sender.get_queued_length() > 0);
            }
            sender.get_queue(Priority::Signing).push_frame(|buffer| buffer.push(1));
            tokio::spawn(async move {
                while sender.get_queued_length() > 0 {
                    poll_fn(|context| sender.poll_send(context)).await.unwrap();
                }
                sender.close_gracefully().await;
            });

            let (mut offsets, mut buffer) = (Vec::new(), vec![0; 65_536]);
            let error = poll_fn(|context| {
                let offset = receiver.get_buffered_length() + buffer.len();
                let result = receiver.receive_frames(context, &mut buffer, 1 << 21, |frame| {
                    assert_eq!(frame, [1]);
                    offsets.push(offset);
                    Ok(())
                });
                result.err().map_or(Poll::Pending, Poll::Ready)
            });
            assert_eq!(error.await.kind(), ErrorKind::UnexpectedEof);
            assert!(matches!(offsets[..], [..500_000]), "the signing frame has offset {offsets:?}");
            let received = std::iter::from_fn(|| receiver.background_frames.pop_frame(0));
            assert!(received.map(|frame| frame.get_body().to_vec()).eq(frames));
        }
    }
}
