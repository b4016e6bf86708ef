//! The `[expect]` table.

use anyhow::{Result, ensure};
use harbormint_protocol::GuardianId;
use serde::{Deserialize, Serialize};

use super::{Workload, check_numbers};

/// What a run must show to pass. Each key names a figure of the report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Expect {
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub minute_p99_ms: Option<f64>,
    pub other_p99_ms: Option<f64>,
    pub completed: Option<f64>,
    pub served: Option<f64>,
    pub longest_stall_ms: Option<f64>,
    pub liars: Option<Vec<GuardianId>>,
    pub blame_s: Option<f64>,
    pub rejoin_s: Option<f64>,
    pub rejoin_slowdown: Option<f64>,
    pub rejoin_worst_second: Option<f64>,
    pub guardian_rss_mb: Option<f64>,
    pub guardian_cpu_us_per_request: Option<f64>,
    pub gateway_cpu_us_per_request: Option<f64>,
    pub verifications_per_request: Option<f64>,
    pub burst_served: Option<f64>,
    pub burst_refusal_p99_ms: Option<f64>,
    pub burst_answer_p99_ms: Option<f64>,
    pub recovery_s: Option<f64>,
}

impl Expect {
    pub(super) fn check(&self, workload: &Workload) -> Result<()> {
        let of_any_run = [
            self.p50_ms,
            self.p99_ms,
            self.minute_p99_ms,
            self.verifications_per_request,
            self.other_p99_ms,
            self.completed,
            self.served,
            self.longest_stall_ms,
            self.blame_s,
            self.rejoin_s,
            self.rejoin_slowdown,
            self.rejoin_worst_second,
            self.guardian_rss_mb,
            self.guardian_cpu_us_per_request,
            self.gateway_cpu_us_per_request,
        ];
        let of_a_burst = [
            self.burst_served,
            self.burst_refusal_p99_ms,
            self.burst_answer_p99_ms,
            self.recovery_s,
        ];
        check_numbers("[expect]", of_any_run.into_iter().chain(of_a_burst).flatten())?;
        ensure!(
            of_a_burst.iter().all(Option::is_none) || workload.bursts().len() == 1,
            "this [expect] needs one `burst`"
        );
        ensure!(self.recovery_s.is_none() || self.p99_ms.is_some(), "`recovery_s` needs `p99_ms`");
        workload.check_guardians(self.liars.as_deref().unwrap_or_default())
    }
}
