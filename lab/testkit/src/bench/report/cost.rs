//! What a request that was served has cost the servers. Requests that they shed do not flatter it.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::{NEVER, ratio, worst};
use crate::bench::{
    Part, Results,
    results::{Bytes, Usage},
};

#[derive(Clone, Debug, Default, Serialize)]
pub struct Cost {
    pub guardian_cpu_us_per_served: Option<f64>,
    pub gateway_cpu_us_per_served: Option<f64>,
    pub bytes_per_served: BTreeMap<Part, Bytes>,
    pub link_bytes_per_served: BTreeMap<Part, Bytes>,
    pub curve_backend: Option<String>,
}

impl Cost {
    pub fn of(Results { clients, servers, .. }: &Results) -> Self {
        let was_asked = clients.tally.kinds.values().any(|count| count.sent > 0);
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
        let cpu_us = |of_guardians: bool| {
            let some = all().filter(move |usage| usage.part.guardian().is_some() == of_guardians);
            some.map(|usage| usage.cpu_s * 1e6)
        };
        let curves: BTreeSet<_> = all().filter_map(|usage| usage.curve.clone()).collect();
        Self {
            guardian_cpu_us_per_served: worst(cpu_us(true)).and_then(each),
            gateway_cpu_us_per_served: cpu_us(false).reduce(|a, b| a + b).and_then(each),
            bytes_per_served: all().filter_map(with_members).collect(),
            link_bytes_per_served: all().filter_map(|it| bytes_each(it, it.link_bytes?)).collect(),
            curve_backend: curves.into_iter().reduce(|a, b| format!("{a}, {b}")),
        }
    }
}
