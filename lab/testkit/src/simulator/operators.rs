//! Any number of disks are lost, and the operators take the steps of `harbormint recover`.

use std::collections::BTreeMap;

use futures::FutureExt;
use harbormint_guardian::{
    Phase,
    era::{Choices, Inventory, Provenance, Survey},
};
use harbormint_protocol::{Era, GuardianId};
use harbormint_reserve::{Board, Error, RecordedTips, TipKeeper};
use rand::{RngExt, seq::IteratorRandom};
use tracing::info;

use super::{
    cluster::Cluster,
    faults::{Fault, Storm},
};

/// A restart that is under way.
#[derive(Clone)]
pub(super) struct Operators {
    /// The era that they are ending.
    era: Era,
    /// Just t of them take part.
    signers: Vec<GuardianId>,
}

impl Storm<'_> {
    /// Whether the first restart is still to come. A disk that is harmed before might prevent it.
    pub fn awaits_restart(&self, cluster: &Cluster) -> bool {
        self.scenario.faults.contains(&Fault::SignedRestart)
            && ready(cluster.reserve.local.minutes()).eras.current() == Era::FIRST
    }

    /// Empties some disks, or none. The longest ledger survives, since the record is checked as
    /// strictly as ever: all that any guardian has told a client must stay true.
    pub fn begin_restart(&mut self, cluster: &mut Cluster) {
        let (ids, n) = (Vec::from_iter(cluster.federation.guardian_ids()), cluster.federation.n());
        let length = |id: &GuardianId| cluster.status(*id).map(|it| (it.mark.position, it.height));
        let longest = ids.iter().copied().max_by_key(length);
        let (others, count) =
            (ids.iter().filter(|id| Some(**id) != longest), self.rng.random_range(0..n));
        for &guardian in others.sample(&mut self.rng, count) {
            cluster.wipe(guardian);
            cluster.start(guardian.0);
        }
        let era = ready(cluster.reserve.local.minutes()).eras.current();
        let signers = ids.into_iter().sample(&mut self.rng, cluster.federation.t());
        cluster.operators = Some(Operators { era, signers });
    }
}

impl Cluster {
    /// Lets one operator sign, once every guardian answers.
    pub fn run_operators(&mut self) {
        let Some(Operators { era, signers }) = self.operators.clone() else { return };
        let (federation, reserve) = (self.federation.clone(), &self.reserve.local);
        let inventory =
            |id| Some((id, self.status(id).and(self.setup(id).controls.monitor().inventory())?));
        let inventories: Option<BTreeMap<_, _>> =
            federation.guardian_ids().map(inventory).collect();
        let Some(inventories) = inventories else { return };
        let minutes = ready(reserve.minutes());
        let is_informed = |it: &Inventory| {
            (it.era, it.is_sealed) == (minutes.eras.current(), minutes.eras.is_sealed())
        };
        if !inventories.values().all(is_informed) {
            return;
        }
        if minutes.eras.current() != era {
            if self.honest().all(|id| self.status(id).is_some_and(|it| it.phase == Phase::Live)) {
                info!("all are live after a signed restart");
                self.operators = None;
            }
            return;
        }
        // After a needless objection, the mint stays closed.
        let rows = ready(reserve.rows());
        let accept_risk = is_risky(&inventories, &rows, federation.f());
        let choices = Choices { accept_risk, ..Choices::default() };
        let survey =
            Survey::new(&federation, minutes.eras.clone(), &rows.tips(&federation), inventories);
        for id in signers {
            let motion = match minutes.eras.is_sealed() {
                true => survey.restart(id, &choices).ok(),
                false => survey.seal().ok(),
            };
            if motion.is_some() && minutes.approval_of(id).is_none_or(|it| it.motion != motion) {
                let approval = minutes.next_approval(&federation, &self.setup(id).keys, motion);
                return ready(reserve.approve(approval.expect("the keys are a guardian's")));
            }
        }
    }
}

/// Whether at most `f` folders are originals, or more than `f` rows vote for a block above every ledger.
fn is_risky(inventories: &BTreeMap<GuardianId, Inventory>, rows: &RecordedTips, f: usize) -> bool {
    let height = inventories.values().map(|it| it.height).max();
    let votes = rows.rows.iter().filter_map(|row| row.vote);
    inventories.values().filter(|it| it.provenance == Provenance::Original).count() <= f
        || votes.filter(|vote| Some(vote.block.height) > height).count() > f
}

fn ready<T>(call: impl Future<Output = Result<T, Error>>) -> T {
    call.now_or_never().and_then(Result::ok).expect("the reserve is local")
}
