//! The `[network]` table.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::check_numbers;

/// The links among guardians, from them to gateways, and from those to members.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    pub round_trip_ms: f64,
    pub jitter_ms: f64,
    pub gateway_round_trip_ms: f64,
    pub tls: bool,
    pub loss_percent: Option<f64>,
    pub link_mbit_s: Option<f64>,
}

impl Network {
    pub(super) fn check(&self) -> Result<()> {
        ensure!(
            self.link_mbit_s.is_none_or(|mbit_s| (0.001..=1e9).contains(&mbit_s)),
            "`link_mbit_s` must be from 0.001 to 1e9: leave it out for no limit"
        );
        check_loss(self.loss_percent)?;
        check_numbers("[network]", [self.round_trip_ms, self.jitter_ms, self.gateway_round_trip_ms])
    }
}

pub(super) fn check_loss(percent: Option<f64>) -> Result<()> {
    let fits = percent.is_none_or(|percent| (0.0..=100.0).contains(&percent));
    ensure!(fits, "`loss_percent` must be from 0 to 100");
    Ok(())
}
