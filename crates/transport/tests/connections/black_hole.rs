//! A dead address.

use std::net::{IpAddr, SocketAddr};

use commonware_runtime::deterministic::Context;
use commonware_runtime::{Error, Network, Resolver, SinkOf, StreamOf};

/// A network on which calls to one host get no answer at all.
pub struct BlackHole(pub Context, pub IpAddr);

impl Network for BlackHole {
    type Listener = <Context as Network>::Listener;

    async fn bind(&self, address: SocketAddr) -> Result<Self::Listener, Error> {
        self.0.bind(address).await
    }

    async fn dial(&self, address: SocketAddr) -> Result<(SinkOf<Self>, StreamOf<Self>), Error> {
        if address.ip() == self.1 {
            std::future::pending().await
        } else {
            self.0.dial(address).await
        }
    }
}

impl Resolver for BlackHole {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        self.0.resolve(host).await
    }
}
