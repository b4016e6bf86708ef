//! The connections to the gateways that a generator's members share, unless they are real wallets.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::Result;
use futures::future::join_all;
use harbormint_client::{Conviction, gateway::PublishedProof};
use harbormint_http2::Http2;
use harbormint_protocol::decode;

use super::{
    diary::Diary,
    wire::{Carrier, Wire},
};
use crate::bench::{
    Machine, Part, Setup, clock::Clock, limits::RATE_PER_CONNECTION, results::Bytes, tls::Tls,
};

/// Calls take turns over the connections, each of which is opened by its first call.
pub struct Gateways {
    /// As many for each gateway.
    connections: Vec<Vec<(Wire, Http2)>>,
    turn: AtomicUsize,
}

impl Gateways {
    pub fn new(setup: &Setup, machine: &Machine, diary: &Diary) -> Result<Self> {
        let rate = setup.workload.peak_rate() / f64::from(setup.generators);
        let all = machine.connections.unwrap_or((rate / RATE_PER_CONNECTION) as usize);
        let each = all.div_ceil(machine.hosts.gateways.len()).max(1);
        let tls = Tls::of(setup, &machine.hosts)?;
        let wire = |number| {
            let (url, http) = machine.gateway(number, tls.as_ref())?;
            Ok((Wire::new(url.into(), Carrier::Shared(http.clone()), diary.clone()), http))
        };
        let wires = |number| (0..each).map(|_| wire(number)).collect();
        let connections = (0..machine.hosts.gateways.len()).map(wires).collect::<Result<_>>()?;
        Ok(Self { connections, turn: AtomicUsize::new(0) })
    }

    /// A connection to every gateway, with `member`'s own first.
    pub fn of(&self, member: u64) -> Vec<&Wire> {
        let turn = self.turn.fetch_add(1, Relaxed);
        let mut all: Vec<_> = self.connections.iter().map(|to| &to[turn % to.len()].0).collect();
        all.rotate_left((member % self.connections.len() as u64) as usize);
        all
    }

    /// What each gateway sends and receives on these connections during `stretches` of the run.
    pub async fn measure(&self, clock: Clock, stretches: Vec<Range<f64>>) -> BTreeMap<Part, Bytes> {
        let measure = async |(number, wires): (u8, &Vec<(Wire, Http2)>)| {
            let (mut measured, mut last) = (Bytes::default(), Bytes::default());
            for stretch in &stretches {
                for (at_s, counts) in [(stretch.start, false), (stretch.end, true)] {
                    clock.sleep_until(at_s).await;
                    let sum = |way: usize| wires.iter().map(|it| it.1.bytes()[way] as f64).sum();
                    measured.advance(&mut last, Bytes { received: sum(0), sent: sum(1) }, counts);
                }
            }
            (Part::Gateway(number), measured)
        };
        join_all((0..).zip(&self.connections).map(measure)).await.into_iter().collect()
    }

    /// The proofs that the gateways claim to hold.
    pub async fn convictions(&self) -> Vec<Conviction> {
        let time = |ms| UNIX_EPOCH + Duration::from_millis(ms);
        let read = |PublishedProof { guardian, lied_at_ms, proved_at_ms, proof, .. }| {
            let (lied_at, proved_at) = (time(lied_at_ms), time(proved_at_ms));
            Some(Conviction { guardian, proof: decode(&proof).ok()?, lied_at, proved_at })
        };
        let published = join_all(self.of(0).into_iter().map(|wire| wire.gateway.proofs())).await;
        published.into_iter().flatten().flatten().filter_map(read).collect()
    }
}
