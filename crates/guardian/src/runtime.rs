//! The clock, randomness, disk and network on which a guardian runs.

use commonware_runtime::{Clock, Network, Resolver, Spawner, Storage};
use rand_core::CryptoRng;

/// What a guardian needs from a commonware runtime.
pub trait Runtime:
    Spawner + Clock + Storage + Network + Resolver + commonware_runtime::Metrics + CryptoRng
{
}

impl<E> Runtime for E where
    E: Spawner + Clock + Storage + Network + Resolver + commonware_runtime::Metrics + CryptoRng
{
}
