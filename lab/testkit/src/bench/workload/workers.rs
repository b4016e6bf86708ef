//! How many workers each guardian has, and which of them a fault hits.

use anyhow::{Result, ensure};
use harbormint_protocol::GuardianId;
use serde::{Deserialize, Serialize};

use super::Workload;

/// The key `workers`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "a number up to 255, or a list with one for each guardian")]
pub enum Workers {
    Each(u8),
    Listed(Vec<u8>),
}

impl Default for Workers {
    fn default() -> Self {
        Self::Each(0)
    }
}

impl Workload {
    pub(crate) fn workers_of(&self, guardian: GuardianId) -> u8 {
        match &self.workers {
            Workers::Each(count) => *count,
            Workers::Listed(counts) => counts[guardian.index()],
        }
    }

    /// Every worker, guardian by guardian.
    pub(crate) fn all_workers(&self) -> impl Iterator<Item = (GuardianId, u8)> {
        let guardians = (0..self.guardians as u8).map(GuardianId);
        guardians.flat_map(|id| (0..self.workers_of(id)).map(move |number| (id, number)))
    }

    /// The first worker of `guardian` that no overlapping fault before this one hits. `None` if
    /// the fault is of another kind or none is left.
    pub(crate) fn worker_hit_by(&self, fault: usize, guardian: GuardianId) -> Option<u8> {
        self.first_free(fault, self.workers_of(guardian), |it| {
            it.kind.hits_workers() && it.may_hit(guardian)
        })
    }

    pub(super) fn check_workers(&self) -> Result<()> {
        if let Workers::Listed(counts) = &self.workers {
            ensure!(counts.len() == self.guardians, "`workers` needs a number for each guardian");
        }
        for (number, fault) in self.faults.iter().enumerate().filter(|it| it.1.kind.hits_workers())
        {
            for guardian in (0..self.guardians as u8).map(GuardianId) {
                ensure!(
                    !fault.may_hit(guardian) || self.worker_hit_by(number, guardian).is_some(),
                    "guardian {guardian} has no worker left for fault number {}",
                    number + 1
                );
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn faults_that_overlap_hit_different_workers_while_there_are_any() {
        let read = |workers: &str| {
            let text = format!(
                "name = 'a'\nguardians = 4\nworkers = {workers}\nmix = {{ reissue = 1 }}
                phase = [{{ seconds = 9, rate = 1 }}]\nshape = [{{ inputs = 1, outputs = 1 }}]
                fault = [
                    {{ at_s = 0, for_s = 3, guardians = [1], kind = 'kill_worker' }},
                    {{ at_s = 2, for_s = 3, guardians = [0, 1], kind = 'pause_worker' }},
                    {{ at_s = 3, for_s = 3, guardians = [1], kind = 'kill_worker' }},
                ]"
            );
            text.parse::<Workload>()
        };
        let workload = read("[1, 2, 0, 0]").unwrap();
        let hit = |id| [0, 1, 2].map(|fault| workload.worker_hit_by(fault, GuardianId(id)));
        assert_eq!([hit(0), hit(1)], [[None, Some(0), None], [Some(0), Some(1), Some(0)]]);
        assert!(read("1").unwrap_err().to_string().contains("no worker left for fault number 2"));
        assert!(read("[2, 2]").is_err());
    }
}
