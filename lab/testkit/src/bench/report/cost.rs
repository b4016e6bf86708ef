//! What a request that was served has cost the servers. Requests that they shed do not flatter it.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::{NEVER, ratio};
use crate::bench::{
    Part, Results,
    results::{Bytes, Usage},
};

#[derive(Clone, Debug, Default, Serialize)]
pub struct Cost {
    pub guardian_cpu_us_per_served: Option<f64>,
    pub gateway_cpu_us_per_served: Option<f64>,
    pub generator_cpu_us_per_request: Option<f64>,
    pub verifications_per_request: Option<f64>,
    pub bytes_per_served: BTreeMap<Part, Bytes>,
    pub link_bytes_per_served: BTreeMap<Part, Bytes>,
    pub curve_backend: Option<String>,
}

impl Cost {
    pub fn of(Results { clients, servers, .. }: &Results) -> Self {
        let asked: u64 = clients.tally.kinds.values().map(|count| count.sent).sum();
        let was_asked = asked > 0;
        let each = |all| ratio(all, clients.tally.served as f64).or(was_asked.then_some(NEVER));
        let bytes_each = |usage: &Usage, Bytes { sent, received }| {
            Some((usage.part, Bytes { sent: each(sent)?, received: each(received)? }))
        };
        let with_members = |usage: &Usage| {
            let mut bytes = clients.gateway_bytes.get(&usage.part).copied().unwrap_or_default();
            bytes.add(usage.bytes);
            bytes_each(usage, bytes)
        };

        let all = || servers.usage.iter().filter(|usage| usage.part != Part::Reserve);
        let gateways = all().filter(|usage| matches!(usage.part, Part::Gateway(_)));
        let curves: BTreeSet<_> = all().filter_map(|usage| usage.curve.clone()).collect();
        Self {
            guardian_cpu_us_per_served: busiest(&servers.usage)
                .and_then(|(_, cpu_s)| each(cpu_s * 1e6)),
            gateway_cpu_us_per_served: gateways
                .map(|it| it.cpu_s * 1e6)
                .reduce(|a, b| a + b)
                .and_then(each),
            generator_cpu_us_per_request: ratio(clients.generator_cpu_s * 1e6, asked as f64),
            verifications_per_request: all()
                .filter(|it| it.part.guardian().is_some())
                .map(|it| it.verifications)
                .reduce(|a, b| a + b)
                .and_then(each),
            bytes_per_served: all()
                .filter(|it| !matches!(it.part, Part::Worker(..)))
                .filter_map(with_members)
                .collect(),
            link_bytes_per_served: all().filter_map(|it| bytes_each(it, it.link_bytes?)).collect(),
            curve_backend: curves.into_iter().reduce(|a, b| format!("{a}, {b}")),
        }
    }
}

/// The guardian that has used the most CPU time together with its workers, and that time.
pub fn busiest(all: &[Usage]) -> Option<(&Usage, f64)> {
    let cpu_s =
        |id| all.iter().filter(|it| it.part.operator() == Some(id)).map(|it| it.cpu_s).sum();
    let guardians = all.iter().filter_map(|usage| Some((usage, cpu_s(usage.part.guardian()?))));
    guardians.max_by(|a: &(_, f64), b| a.1.total_cmp(&b.1))
}
