//! What Linux knows of a TCP connection, read as `ss` reads it: see sock_diag(7).
//!
//! The socket option `TCP_INFO` says the same, but no library of ours has a safe call for it.

use std::{
    io::Read,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use socket2::{Socket, Type};

const AF_NETLINK: i32 = 16;
const NETLINK_SOCK_DIAG: i32 = 4;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const IPPROTO_TCP: u8 = 6;
const INET_DIAG_INFO: u16 = 2;
const TCP_CA_RECOVERY: u8 = 3;
/// `nlmsghdr` and `inet_diag_req_v2`.
const REQUEST_BYTES: u32 = 16 + 56;
/// `nlmsghdr` and `inet_diag_msg`.
const REPLY_HEADER_BYTES: usize = 16 + 72;

/// Some fields of `struct tcp_info`.
#[derive(Clone, Copy, Debug)]
pub struct TcpInfo {
    pub segment_bytes: u32,
    pub round_trip: Duration,
    pub least_round_trip: Duration,
    /// The window, in segments, at which slow start ends.
    pub threshold: u32,
    /// The congestion window, in segments.
    pub window: u32,
    pub sent: u32,
    pub received: u32,
    pub resent: u32,
    /// Those of them that the other side has reported having twice.
    pub needless: u32,
    /// Whether the other side has reported a gap that is not filled yet.
    pub is_recovering: bool,
    /// Segments that came after a gap, which shows loss on the way here.
    pub out_of_order: u32,
}

impl TcpInfo {
    /// `None` if the connection is gone, or the system does not tell.
    pub fn of(local: SocketAddr, remote: SocketAddr) -> Option<Self> {
        cfg!(target_os = "linux").then_some(())?;
        let protocol = Some(NETLINK_SOCK_DIAG.into());
        let mut kernel = Socket::new(AF_NETLINK.into(), Type::DGRAM, protocol).ok()?;
        // The kernel has answered when `send` returns.
        kernel.set_nonblocking(true).ok()?;
        kernel.send(&request(local, remote)).ok()?;
        let mut reply = [0; 2048];
        let len = kernel.read(&mut reply).ok()?;
        Self::parse(attribute(&reply[..len], INET_DIAG_INFO)?)
    }

    fn parse(info: &[u8]) -> Option<Self> {
        let field = |offset| Some(u32::from_ne_bytes(*info.get(offset..)?.first_chunk()?));
        Some(Self {
            segment_bytes: field(16)?,
            round_trip: Duration::from_micros(field(68)?.into()),
            threshold: field(76)?,
            resent: field(100)?,
            least_round_trip: Duration::from_micros(field(148)?.into()),
            window: field(80)?,
            received: field(152)?,
            sent: field(156)?,
            needless: field(216)?,
            is_recovering: *info.get(1)? == TCP_CA_RECOVERY,
            out_of_order: field(224)?,
        })
    }
}

fn request(local: SocketAddr, remote: SocketAddr) -> Vec<u8> {
    let padded = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => [&ip.octets()[..], &[0; 12]].concat(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    let family = i32::from(socket2::Domain::for_address(local)) as u8;
    let (any_state, any_interface, no_cookie) = ([0xff; 4], [0; 4], [0xff; 8]);
    [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &[0; 8],
        &[family, IPPROTO_TCP, 1 << (INET_DIAG_INFO - 1), 0],
        &any_state,
        &local.port().to_be_bytes(),
        &remote.port().to_be_bytes(),
        &padded(local),
        &padded(remote),
        &any_interface,
        &no_cookie,
    ]
    .concat()
}

fn attribute(reply: &[u8], wanted: u16) -> Option<&[u8]> {
    const TCP_LISTEN: u8 = 10;
    // For a connection that is gone, the kernel describes the listener on its port.
    let is_connection =
        reply.get(4..6)? == SOCK_DIAG_BY_FAMILY.to_ne_bytes() && *reply.get(17)? != TCP_LISTEN;
    let mut rest = reply.get(REPLY_HEADER_BYTES..).filter(|_| is_connection)?;
    loop {
        let [a, b, c, d] = *rest.first_chunk()?;
        let len = usize::from(u16::from_ne_bytes([a, b]));
        let value = rest.get(4..len)?;
        if u16::from_ne_bytes([c, d]) == wanted {
            return Some(value);
        }
        rest = rest.get(len.next_multiple_of(4)..)?;
    }
}
