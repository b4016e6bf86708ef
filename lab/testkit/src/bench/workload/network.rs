//! The `[network]` table.

use anyhow::{Result, ensure};
use harbormint_protocol::GuardianId;
use serde::{Deserialize, Serialize};

use super::check_numbers;

/// The links among guardians, from them to gateways and the reserve, and from gateways to members.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    pub round_trip_ms: f64,
    pub round_trips_ms: Option<Vec<Vec<f64>>>,
    pub jitter_ms: f64,
    pub gateway_round_trip_ms: f64,
    pub gateway_round_trips_ms: Option<Vec<f64>>,
    pub reserve_round_trip_ms: f64,
    pub tls: bool,
    pub loss_percent: Option<f64>,
    pub link_mbit_s: Option<f64>,
}

impl Network {
    /// The round trip between two guardians.
    pub fn between_ms(&self, a: GuardianId, b: GuardianId) -> f64 {
        self.round_trips_ms.as_ref().map_or(self.round_trip_ms, |rows| rows[a.index()][b.index()])
    }

    /// The round trip from the gateways to `guardian`.
    pub fn gateways_ms(&self, guardian: GuardianId) -> f64 {
        let listed = self.gateway_round_trips_ms.as_ref();
        listed.map_or(self.gateway_round_trip_ms, |each| each[guardian.index()])
    }

    /// Whether anything is delayed on its way from one guardian to another.
    pub fn delays_guardians(&self) -> bool {
        self.round_trips().chain([self.jitter_ms]).any(|ms| ms > 0.0)
    }

    /// Whether the gateways are any distance from a guardian.
    pub fn has_far_gateways(&self) -> bool {
        self.gateway_round_trips().any(|ms| ms > 0.0)
    }

    /// Whether the reserve is any distance from the guardians. If not, its links are perfect.
    pub fn has_far_reserve(&self) -> bool {
        self.reserve_round_trip_ms > 0.0
    }

    fn round_trips(&self) -> impl Iterator<Item = f64> {
        self.round_trips_ms.iter().flatten().flatten().copied().chain([self.round_trip_ms])
    }

    fn gateway_round_trips(&self) -> impl Iterator<Item = f64> {
        self.gateway_round_trips_ms.iter().flatten().copied().chain([self.gateway_round_trip_ms])
    }

    pub(super) fn check(&self, guardians: usize) -> Result<()> {
        ensure!(
            self.link_mbit_s.is_none_or(|mbit_s| (0.001..=1e9).contains(&mbit_s)),
            "`link_mbit_s` must be from 0.001 to 1e9: leave it out for no limit"
        );
        check_loss(self.loss_percent)?;
        let listed = self.round_trips().chain(self.gateway_round_trips());
        check_numbers("[network]", listed.chain([self.jitter_ms, self.reserve_round_trip_ms]))?;
        if let Some(rows) = &self.round_trips_ms {
            ensure!(
                self.round_trip_ms == 0.0,
                "give `round_trip_ms` or `round_trips_ms`, not both"
            );
            check_round_trips(rows, guardians)?;
        }
        if let Some(each) = &self.gateway_round_trips_ms {
            ensure!(
                self.gateway_round_trip_ms == 0.0,
                "give `gateway_round_trip_ms` or `gateway_round_trips_ms`, not both"
            );
            ensure!(
                each.len() == guardians,
                "`gateway_round_trips_ms` needs {guardians} numbers, one for each guardian"
            );
        }
        Ok(())
    }
}

fn check_round_trips(rows: &[Vec<f64>], guardians: usize) -> Result<()> {
    ensure!(
        rows.len() == guardians && rows.iter().all(|row| row.len() == guardians),
        "`round_trips_ms` needs {guardians} rows of {guardians} numbers, one for each guardian"
    );
    for (a, row) in rows.iter().enumerate() {
        ensure!(row[a] == 0.0, "`round_trips_ms` must have 0 from guardian {a} to itself");
        for (b, there) in row.iter().enumerate() {
            let back = rows[b][a];
            ensure!(
                *there == back,
                "`round_trips_ms` must be symmetric: from guardian {a} to {b} it has {there}, \
                 and back {back}"
            );
        }
    }
    Ok(())
}

pub(super) fn check_loss(percent: Option<f64>) -> Result<()> {
    let fits = percent.is_none_or(|percent| (0.0..=100.0).contains(&percent));
    ensure!(fits, "`loss_percent` must be from 0 to 100");
    Ok(())
}
