//! What each link is like, given the workload's `[network]` and the faults that last now.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use harbormint_protocol::GuardianId;
use harbormint_wan::{Conditions, Exposure};

use crate::bench::workload::Network;

#[derive(Default)]
pub struct Model {
    pub network: Network,
    /// By the number of the fault that caused them.
    pub troubles: BTreeMap<usize, Trouble>,
}

/// What a fault does to the links.
pub enum Trouble {
    /// These guardians reach each other and clients, but no other guardian.
    Partition(Vec<GuardianId>),
    /// All that these guardians send takes this much longer.
    Slow(Vec<GuardianId>, Duration),
    /// These guardians' links lose this share of packets each way, in place of the network's.
    Lossy { guardians: Vec<GuardianId>, percent: f64, exposure: Arc<Exposure> },
}

/// One end of a link: a guardian, or `None` for a gateway or another client of guardians.
pub type End = Option<GuardianId>;

impl Model {
    /// Of one direction of a link that has a guardian at one end at least.
    pub fn conditions(&self, from: End, to: End) -> Conditions {
        let Network { round_trip_ms, gateway_round_trip_ms, jitter_ms, .. } = self.network;
        let (round_trip_ms, jitter_ms) = match from.and(to) {
            Some(_) => (round_trip_ms, jitter_ms),
            None if gateway_round_trip_ms > 0.0 => (gateway_round_trip_ms, jitter_ms),
            None => (0.0, 0.0),
        };
        let half = |ms: f64| Duration::from_secs_f64(ms / 2000.0);
        let slowness: Duration = self.troubles.values().map(|it| it.delay(from)).sum();
        let losses = self.troubles.values().filter_map(|trouble| trouble.loss(from, to));
        let (percent, exposure) = match losses.max_by(|a, b| a.0.total_cmp(&b.0)) {
            _ if self.is_cut(from, to) => (100.0, None),
            Some((percent, exposure)) => (percent, Some(exposure.clone())),
            None => (self.network.loss_percent.unwrap_or(0.0), None),
        };
        Conditions {
            delay: half(round_trip_ms) + slowness,
            jitter: half(jitter_ms),
            loss: percent / 100.0,
            exposure,
            is_out_of_band: false,
        }
    }

    pub fn is_cut(&self, from: End, to: End) -> bool {
        self.troubles.values().any(|trouble| trouble.cuts(from, to))
    }
}

impl Trouble {
    /// The packets that a `lossy` fault has lost, or has spared if it is one that ends the loss.
    pub fn packets_affected(&self) -> u64 {
        match self {
            Self::Lossy { percent: 0.0, exposure, .. } => exposure.passed.load(Relaxed),
            Self::Lossy { exposure, .. } => exposure.lost.load(Relaxed),
            Self::Partition(_) | Self::Slow(..) => 0,
        }
    }

    fn cuts(&self, from: End, to: End) -> bool {
        let (Self::Partition(side), Some(from), Some(to)) = (self, from, to) else { return false };
        side.contains(&from) != side.contains(&to)
    }

    fn delay(&self, from: End) -> Duration {
        match (self, from) {
            (Self::Slow(slow, delay), Some(from)) if slow.contains(&from) => *delay,
            _ => Duration::ZERO,
        }
    }

    fn loss(&self, from: End, to: End) -> Option<(f64, &Arc<Exposure>)> {
        let Self::Lossy { guardians, percent, exposure } = self else { return None };
        from.iter().chain(&to).any(|end| guardians.contains(end)).then_some((*percent, exposure))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: End = Some(GuardianId(0));
    const B: End = Some(GuardianId(1));
    const C: End = Some(GuardianId(2));

    #[test]
    fn gateways_have_no_delay_or_jitter_unless_they_are_far() {
        let network = Network { round_trip_ms: 80.0, jitter_ms: 6.0, ..Network::default() };
        let mut model = Model { network, ..Model::default() };
        let ms = |it: Conditions| (it.delay.as_millis(), it.jitter.as_millis());
        assert_eq!([model.conditions(A, B), model.conditions(A, None)].map(ms), [(40, 3), (0, 0)]);
        model.network.gateway_round_trip_ms = 20.0;
        assert_eq!([model.conditions(None, B), model.conditions(B, None)].map(ms), [(10, 3); 2]);
    }

    #[test]
    fn the_worst_lossy_fault_replaces_the_loss_on_its_guardians_links() {
        let network = Network { loss_percent: Some(1.0), ..Network::default() };
        let mut model = Model { network, ..Model::default() };
        let mut begin = |fault, guardian: End, percent| {
            let guardians = Vec::from_iter(guardian);
            let lossy = Trouble::Lossy { guardians, percent, exposure: Arc::default() };
            model.troubles.insert(fault, lossy);
            [(A, B), (B, A), (None, A), (B, C), (C, None)].map(|(a, b)| model.conditions(a, b).loss)
        };
        assert_eq!(begin(1, A, 0.0), [0.0, 0.0, 0.0, 0.01, 0.01]);
        assert_eq!(begin(0, B, 50.0), [0.5, 0.5, 0.0, 0.5, 0.01]);
    }
}
