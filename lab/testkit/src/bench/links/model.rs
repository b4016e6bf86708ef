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

/// One end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Guardian(GuardianId),
    /// A gateway, or another client of guardians.
    Client,
    Reserve,
}

impl End {
    pub fn guardian(self) -> Option<GuardianId> {
        if let Self::Guardian(id) = self { Some(id) } else { None }
    }
}

impl Model {
    /// Of one direction of a link.
    pub fn conditions(&self, from: End, to: End) -> Conditions {
        let network = &self.network;
        let (round_trip_ms, jitter_ms) = match (from, to) {
            (End::Guardian(a), End::Guardian(b)) => (network.between_ms(a, b), network.jitter_ms),
            (End::Guardian(guardian), End::Client) | (End::Client, End::Guardian(guardian)) => {
                let ms = network.gateways_ms(guardian);
                (ms, if ms > 0.0 { network.jitter_ms } else { 0.0 })
            }
            (End::Guardian(_), End::Reserve) | (End::Reserve, End::Guardian(_))
                if network.has_far_reserve() =>
            {
                (network.reserve_round_trip_ms, network.jitter_ms)
            }
            _ => return Conditions::default(),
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
        let (Self::Partition(side), End::Guardian(from), End::Guardian(to)) = (self, from, to)
        else {
            return false;
        };
        side.contains(&from) != side.contains(&to)
    }

    fn delay(&self, from: End) -> Duration {
        match (self, from) {
            (Self::Slow(slow, delay), End::Guardian(from)) if slow.contains(&from) => *delay,
            _ => Duration::ZERO,
        }
    }

    fn loss(&self, from: End, to: End) -> Option<(f64, &Arc<Exposure>)> {
        let Self::Lossy { guardians, percent, exposure } = self else { return None };
        let is_hit = guardians.iter().any(|it| [from, to].contains(&End::Guardian(*it)));
        is_hit.then_some((*percent, exposure))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: End = End::Guardian(GuardianId(0));
    const B: End = End::Guardian(GuardianId(1));
    const C: End = End::Guardian(GuardianId(2));

    fn ms(conditions: Conditions) -> (u128, u128) {
        (conditions.delay.as_millis(), conditions.jitter.as_millis())
    }

    #[test]
    fn gateways_have_no_delay_or_jitter_unless_they_are_far() {
        let network = Network { round_trip_ms: 80.0, jitter_ms: 6.0, ..Network::default() };
        let mut model = Model { network, ..Model::default() };
        assert_eq!(
            [model.conditions(A, B), model.conditions(A, End::Client)].map(ms),
            [(40, 3), (0, 0)]
        );
        model.network.gateway_round_trip_ms = 20.0;
        assert_eq!(
            [model.conditions(End::Client, B), model.conditions(B, End::Client)].map(ms),
            [(10, 3); 2]
        );
    }

    #[test]
    fn each_pair_may_have_a_round_trip_of_its_own() {
        let network = Network {
            round_trips_ms: Some(vec![
                vec![0.0, 20.0, 80.0],
                vec![20.0, 0.0, 60.0],
                vec![80.0, 60.0, 0.0],
            ]),
            gateway_round_trips_ms: Some(vec![0.0, 4.0, 100.0]),
            jitter_ms: 6.0,
            ..Network::default()
        };
        let model = Model { network, ..Model::default() };
        let links = [(A, B), (A, C), (C, B), (End::Client, A), (End::Client, B), (C, End::Client)];
        let found = links.map(|(from, to)| ms(model.conditions(from, to)));
        assert_eq!(found, [(10, 3), (40, 3), (30, 3), (0, 0), (2, 3), (50, 3)]);
    }

    #[test]
    fn the_reserve_has_jitter_and_loss_only_if_it_is_far_and_only_towards_guardians() {
        let network = Network { jitter_ms: 6.0, loss_percent: Some(1.0), ..Network::default() };
        let mut model = Model { network, ..Model::default() };
        model.troubles.insert(0, Trouble::Partition(vec![GuardianId(0)]));
        let links = |model: &Model| {
            let links = [(A, End::Reserve), (End::Reserve, B), (End::Client, End::Reserve)];
            links.map(|(from, to)| model.conditions(from, to)).map(|it| (it.loss, ms(it)))
        };
        assert_eq!(links(&model), [(0.0, (0, 0)); 3]);
        model.network.reserve_round_trip_ms = 80.0;
        assert_eq!(links(&model), [(0.01, (40, 3)), (0.01, (40, 3)), (0.0, (0, 0))]);
    }

    #[test]
    fn the_worst_lossy_fault_replaces_the_loss_on_its_guardians_links() {
        let network = Network { loss_percent: Some(1.0), ..Network::default() };
        let mut model = Model { network, ..Model::default() };
        let mut begin = |fault, guardian, percent| {
            let guardians = vec![GuardianId(guardian)];
            let lossy = Trouble::Lossy { guardians, percent, exposure: Arc::default() };
            model.troubles.insert(fault, lossy);
            [(A, B), (B, A), (End::Client, A), (B, C), (C, End::Client)]
                .map(|(a, b)| model.conditions(a, b).loss)
        };
        assert_eq!(begin(1, 0, 0.0), [0.0, 0.0, 0.0, 0.01, 0.01]);
        assert_eq!(begin(0, 1, 50.0), [0.5, 0.5, 0.0, 0.5, 0.01]);
    }
}
