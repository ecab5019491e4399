//! Counts the traffic of listeners from the kernel's TCP statistics. See `sock_diag(7)`.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result, bail};
use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send, socket_with,
};

const NLMSG_DONE: u16 = 3;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
/// `NLM_F_REQUEST | NLM_F_DUMP`.
const DUMP_FLAGS: u16 = 0x301;
const AF_INET: u8 = 2;
const IPPROTO_TCP: u8 = 6;
const INET_DIAG_INFO: u16 = 2;
/// The size of `nlmsghdr`.
const HEADER_BYTES: usize = 16;

/// TCP payload in both directions, without retransmitted bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub bytes: u64,
    /// Only segments with a payload count.
    pub segment_count: u64,
}

/// The last statistics of each connection that was seen, by socket cookie.
///
/// A connection that closes loses its traffic since the last call of `read_total`.
#[derive(Default)]
pub struct TrafficMeter(HashMap<u64, Traffic>);

impl TrafficMeter {
    /// Returns the cumulative traffic of the connections that `listeners` have accepted.
    pub fn read_total(&mut self, listeners: &HashSet<SocketAddr>) -> Result<Traffic> {
        for port in listeners.iter().map(SocketAddr::port).collect::<BTreeSet<_>>() {
            for (ip, cookie, traffic) in list_connections(port).context("read TCP statistics")? {
                if [ip, Ipv4Addr::UNSPECIFIED]
                    .iter()
                    .any(|ip| listeners.contains(&(*ip, port).into()))
                {
                    self.0.insert(cookie, traffic);
                }
            }
        }
        Ok(Traffic {
            bytes: self.0.values().map(|traffic| traffic.bytes).sum(),
            segment_count: self.0.values().map(|traffic| traffic.segment_count).sum(),
        })
    }
}

/// A socket's local IP address, cookie and traffic.
type Connection = (Ipv4Addr, u64, Traffic);

fn list_connections(local_port: u16) -> Result<Vec<Connection>> {
    // `nlmsghdr` and `inet_diag_req_v2`, for all states.
    let request: [&[u8]; 8] = [
        &72_u32.to_ne_bytes(),
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &DUMP_FLAGS.to_ne_bytes(),
        &[0; 8],
        &[AF_INET, IPPROTO_TCP, 1 << (INET_DIAG_INFO - 1), 0],
        &u32::MAX.to_ne_bytes(),
        &local_port.to_be_bytes(),
        &[0; 46],
    ];
    let socket = socket_with(
        AddressFamily::NETLINK,
        SocketType::DGRAM,
        SocketFlags::CLOEXEC,
        Some(netlink::SOCK_DIAG),
    )?;
    send(&socket, &request.concat(), SendFlags::empty())?;
    let (mut buffer, mut connections) = (vec![0; 1 << 16], Vec::new());
    loop {
        let (length, _) = recv(&socket, &mut buffer[..], RecvFlags::empty())?;
        let mut messages = &buffer[..length];
        while let Some(length) = read_field(messages, 0).map(u32::from_ne_bytes) {
            let message = messages.split_off(..length as usize).context("truncated message")?;
            match read_field(message, 4).map(u16::from_ne_bytes) {
                Some(SOCK_DIAG_BY_FAMILY) => {
                    connections.extend(parse_connection(&message[HEADER_BYTES..]))
                }
                Some(NLMSG_DONE) if read_field(message, HEADER_BYTES) == Some([0; 4]) => {
                    return Ok(connections);
                }
                _ => bail!("the kernel answered {message:?}"),
            }
        }
    }
}

/// Parses an `inet_diag_msg` and the `tcp_info` among its attributes.
fn parse_connection(message: &[u8]) -> Option<Connection> {
    let mut attributes = message.get(72..)?;
    while u16::from_ne_bytes(read_field(attributes, 2)?) != INET_DIAG_INFO {
        let length = usize::from(u16::from_ne_bytes(read_field(attributes, 0)?));
        attributes = attributes.get(length.max(1).next_multiple_of(4)..)?;
    }
    let info = &attributes[4..];
    let [bytes_acked, bytes_received] =
        [120, 128].map(|offset| read_field(info, offset).map(u64::from_ne_bytes));
    let [segments_in, segments_out] =
        [152, 156].map(|offset| read_field(info, offset).map(u32::from_ne_bytes));
    let traffic = Traffic {
        bytes: bytes_acked? + bytes_received?,
        segment_count: u64::from(segments_in?) + u64::from(segments_out?),
    };
    Some((
        read_field::<4>(message, 8)?.into(),
        u64::from_ne_bytes(read_field(message, 44)?),
        traffic,
    ))
}

fn read_field<const N: usize>(bytes: &[u8], offset: usize) -> Option<[u8; N]> {
    bytes.get(offset..)?.first_chunk().copied()
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn counts_both_directions_and_keeps_closed_connections() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let client = TcpStream::connect(address).unwrap();
        let (server, _) = listener.accept().unwrap();
        for (mut sender, mut receiver, length) in [(&server, &client, 300), (&client, &server, 40)]
        {
            sender.write_all(&vec![0; length]).unwrap();
            receiver.read_exact(&mut vec![0; length]).unwrap();
        }
        let mut meter = TrafficMeter::default();
        let other_address = ([127, 0, 0, 2], address.port()).into();
        assert_eq!(meter.read_total(&[other_address].into()).unwrap().bytes, 0);
        let traffic = meter.read_total(&[address].into()).unwrap();
        assert!(traffic.bytes == 340 && traffic.segment_count >= 2, "{traffic:?}");
        drop((client, server));
        assert!(meter.read_total(&[address].into()).unwrap().bytes >= 340);
    }
}
