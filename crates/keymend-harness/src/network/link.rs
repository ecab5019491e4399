//! The TUN device and the thread that carry one node's outgoing packets.

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::ioctl::{Updater, ioctl};

use super::queue::{LinkConditions, PacketQueue};

/// The largest IPv4 packet, which the loopback device also carries whole.
pub const MAX_PACKET_BYTES: usize = 65_535;
/// How often an idle thread checks whether its link was dropped.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// A device whose packets return to the kernel under [`LinkConditions`], until this value is dropped.
pub struct PacketLink(Arc<Mutex<LinkConditions>>);

impl PacketLink {
    /// Creates the device `name`. `seed` determines the jitter and the losses.
    pub fn open(name: &str, seed: u64) -> Result<Self> {
        let device = create_device(name).with_context(|| format!("create the device {name}"))?;
        let conditions = Arc::default();
        let observed = Arc::downgrade(&conditions);
        thread::Builder::new().name("link".into()).spawn(move || {
            forward_packets(&device, &observed, PacketQueue::new(seed))
                .expect("a TUN device fails only after its removal");
        })?;
        Ok(Self(conditions))
    }

    pub fn update_conditions(&self, update: impl FnOnce(&mut LinkConditions)) {
        update(&mut self.0.lock());
    }
}

#[allow(unsafe_code, reason = "only an ioctl creates a TUN device")]
fn create_device(name: &str) -> io::Result<File> {
    let mut options = OpenOptions::new();
    let device =
        options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    // An `ifreq` with a name and flags.
    let mut request = [0_u8; size_of::<libc::ifreq>()];
    request[..name.len()].copy_from_slice(name.as_bytes());
    let flags = (libc::IFF_TUN | libc::IFF_NO_PI) as u16;
    request[libc::IFNAMSIZ..][..2].copy_from_slice(&flags.to_ne_bytes());
    // SAFETY: `TUNSETIFF` reads and writes one `ifreq`, which `request` holds.
    unsafe { ioctl(&device, Updater::<{ libc::TUNSETIFF as _ }, _>::new(&mut request)) }?;
    Ok(device)
}

fn forward_packets(
    mut device: &File,
    conditions: &Weak<Mutex<LinkConditions>>,
    mut queue: PacketQueue,
) -> io::Result<()> {
    let mut buffer = vec![0; MAX_PACKET_BYTES];
    loop {
        let result = device.read(&mut buffer);
        let Some(conditions) = conditions.upgrade().map(|shared| *shared.lock()) else {
            return Ok(());
        };
        let now = Instant::now();
        match result {
            Ok(length) => queue.push_packet(&buffer[..length], now, conditions),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                let timeout = queue.get_next_departure().map_or(IDLE_TIMEOUT, |due| due - now);
                let timeout = timeout.try_into().map_err(io::Error::other)?;
                match poll(&mut [PollFd::new(&device, PollFlags::IN)], Some(&timeout)) {
                    Ok(_) | Err(Errno::INTR) => {}
                    Err(error) => return Err(error.into()),
                }
            }
            Err(error) => return Err(error),
        }
        while let Some(packet) = queue.pop_due_packet(Instant::now()) {
            device.write_all(&packet)?;
        }
    }
}
