//! Ports that stay ours while the processes that listen on them come and go.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    sync::Arc,
};

use anyhow::{Context, Result};
use harbormint_protocol::{Charter, GuardianId, limits::GUARDIANS_MAX};
use rand::{Rng, RngExt};
use socket2::{Domain, Socket, Type};

/// A block of ports, on the loopback interface unless it is [`Ports::public`].
///
/// Listening on the block's first port is the lock on all of it. So federations in different
/// processes never collide, and the lock ends with its holder.
#[derive(Clone, Debug)]
pub struct Ports {
    interface: Ipv4Addr,
    first: u16,
    _lock: Option<Arc<TcpListener>>,
}

/// How many gateways a block has room for.
pub const GATEWAYS_MAX: usize = 16;

/// Blocks lie below 24000. From there on are the scripts that choose their ports and take no lock,
/// and from 32768 those that the kernel picks for outgoing connections.
const BLOCKS: std::ops::Range<u16> = 80..187;
const BLOCK_PORTS: u16 = 128;

const RESERVE_OFFSET: usize = 1;
const GATEWAYS_OFFSET: usize = 2;
const GUARDIANS_OFFSET: usize = GATEWAYS_OFFSET + GATEWAYS_MAX;
const WEB_WALLET_OFFSET: usize = GUARDIANS_OFFSET + 3 * GUARDIANS_MAX;
const SHOP_OFFSET: usize = WEB_WALLET_OFFSET + 1;
const _: () = assert!(SHOP_OFFSET < BLOCK_PORTS as usize);

impl Ports {
    /// Takes a block in which nothing listens.
    pub fn any() -> Result<Self> {
        Self::drawn(&mut rand::rng())
    }

    /// [`Self::any`], with the search's start drawn from `rng`.
    pub fn drawn(rng: &mut impl Rng) -> Result<Self> {
        // Starting anywhere makes it unlikely that we get a block whose last user is just leaving.
        let skip = rng.random_range(0..BLOCKS.len());
        let blocks = BLOCKS.cycle().skip(skip).take(BLOCKS.len());
        let mut locked = blocks.filter_map(|block| Self::at(block * BLOCK_PORTS).ok());
        locked
            .find(|ports| (1..BLOCK_PORTS.into()).all(|i| hold(ports.nth(i)).is_ok()))
            .context("no block of ports is free")
    }

    /// Takes the block that starts at `first`.
    pub fn at(first: u16) -> Result<Self> {
        let block = Self::public(first)?;
        let lock = TcpListener::bind((Ipv4Addr::LOCALHOST, first)).with_context(|| {
            format!("port {first} is taken: is this federation running already?")
        })?;
        Ok(Self { interface: Ipv4Addr::LOCALHOST, _lock: Some(Arc::new(lock)), ..block })
    }

    /// The block that starts at `first`, on every interface. It takes no lock, since several
    /// programs may each run a part of one federation.
    pub fn public(first: u16) -> Result<Self> {
        first.checked_add(BLOCK_PORTS).context("the ports would run past 65535")?;
        Ok(Self { interface: Ipv4Addr::UNSPECIFIED, first, _lock: None })
    }

    /// The block after this one, like [`Self::public`].
    pub fn next_public(&self) -> Result<Self> {
        Self::public(self.first + BLOCK_PORTS)
    }

    /// The port that serves as the lock.
    pub fn first(&self) -> u16 {
        self.first
    }

    /// Puts every address of `charter` into this block.
    pub fn assign(&self, charter: &mut Charter) {
        charter.reserve.url = format!("http://{}", self.reserve());
        for (number, guardian) in (0..).zip(&mut charter.guardians) {
            let [peers, clients, http] = self.guardian(GuardianId(number));
            guardian.peer_address = peers.to_string();
            guardian.client_address = clients.to_string();
            guardian.url = format!("http://{http}");
        }
    }

    /// Where a guardian listens for peers, for clients and for HTTP.
    pub fn guardian(&self, id: GuardianId) -> [SocketAddr; 3] {
        [0, 1, 2].map(|port| self.nth(GUARDIANS_OFFSET + 3 * id.index() + port))
    }

    /// Where a gateway listens. Panics unless `number` is below [`GATEWAYS_MAX`].
    pub fn gateway(&self, number: usize) -> SocketAddr {
        assert!(number < GATEWAYS_MAX, "a block has no room for gateway {number}");
        self.nth(GATEWAYS_OFFSET + number)
    }

    /// Where the reserve listens.
    pub fn reserve(&self) -> SocketAddr {
        self.nth(RESERVE_OFFSET)
    }

    /// Where the web wallet is served. A browser keeps the money under this address, so it is fixed.
    pub fn web_wallet(&self) -> SocketAddr {
        self.nth(WEB_WALLET_OFFSET)
    }

    /// Where a shop listens.
    pub fn shop(&self) -> SocketAddr {
        self.nth(SHOP_OFFSET)
    }

    /// Takes the block that [`Self::assign`] gave to `charter`.
    pub(super) fn of(charter: &Charter) -> Result<Self> {
        let port = charter.reserve.url.rsplit(':').next().and_then(|port| port.parse::<u16>().ok());
        let first = port.and_then(|port| port.checked_sub(RESERVE_OFFSET as u16));
        Self::at(first.context("this is not a local federation")?)
    }

    fn nth(&self, offset: usize) -> SocketAddr {
        (self.interface, self.first + offset as u16).into()
    }
}

/// Binds `address` without listening, which fails if somebody listens there.
///
/// While the socket is open the kernel gives its port to nobody, yet a server that asks for that
/// port gets it. A listener would be in the server's way even after it was dropped, for as long as
/// a child process that another thread is starting has a copy of it.
pub fn hold(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_that_is_held_is_free_for_its_server_and_then_seen_to_be_taken() {
        let held = hold((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        let address = held.local_addr().unwrap().as_socket().unwrap();
        let _server = TcpListener::bind(address).unwrap();
        assert!(hold(address).is_err());
    }
}
