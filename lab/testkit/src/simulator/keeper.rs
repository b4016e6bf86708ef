//! A keeper who puts the reserve back from backups, and the operators who get the mint going again.

use std::{sync::Arc, time::Duration};

use harbormint_guardian::Status;
use harbormint_protocol::{Adoption, Dealt, Finding, Motion};
use harbormint_reserve::{Accounts, Board, Reserve, SignedTransfer, Subject};
use harbormint_reserve_server::LocalReserve;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tracing::info;

use super::scenario::{Scenario, pick};

/// Something that happens to the reserve's folder.
#[derive(Clone, Copy, Debug)]
pub enum ReserveMishap {
    /// It is copied.
    Backup,
    /// It is replaced by the last copy.
    Restore,
}

pub(super) struct Keeper {
    dealt: Arc<Dealt>,
    reserve: LocalReserve,
    /// What is still to happen, last first.
    mishaps: Vec<(Duration, ReserveMishap)>,
    backup: Option<LocalReserve>,
    /// The folder that the last restore replaced, unless it is lost.
    replaced: Option<LocalReserve>,
    next_look: Duration,
    rng: ChaCha8Rng,
}

/// How often operators look whether the mint is paused.
const LOOK_INTERVAL: Duration = Duration::from_secs(3);

const IS_LOCAL: &str = "the reserve is in this process";

impl ReserveMishap {
    /// `count` backups that are each restored, at their times from the start of the `storm`.
    pub(super) fn draw(
        rng: &mut ChaCha8Rng,
        count: usize,
        storm: Duration,
    ) -> Vec<(Duration, Self)> {
        let mut times: Vec<_> =
            (0..2 * count).map(|_| rng.random_range(Duration::ZERO..storm)).collect();
        times.sort_unstable();
        times.into_iter().zip([Self::Backup, Self::Restore].into_iter().cycle()).collect()
    }
}

impl Keeper {
    pub fn new(scenario: &Scenario, reserve: LocalReserve, rng: ChaCha8Rng) -> Self {
        let mishaps = scenario.reserve_mishaps.iter().rev().copied().collect();
        let (backup, replaced, next_look) = Default::default();
        Self { dealt: scenario.keys(), reserve, mishaps, backup, replaced, next_look, rng }
    }

    /// Causes the mishaps that are due at this time of the storm.
    pub fn blunder(&mut self, now: Duration) {
        while let Some((_, mishap)) = self.mishaps.pop_if(|(at, _)| *at <= now) {
            match (mishap, &self.backup) {
                (ReserveMishap::Restore, Some(backup)) => {
                    info!("the reserve was restored from a backup");
                    self.replaced = pick(&mut self.rng, &[None, None, Some(self.reserve.backup())]);
                    self.reserve.restore(backup);
                }
                _ => self.backup = Some(self.reserve.backup()),
            }
        }
    }

    /// Whether it is time for operators to look at the guardians.
    pub fn is_due(&mut self, now: Duration) -> bool {
        (now >= self.next_look).then(|| self.next_look = now + LOOK_INTERVAL).is_some()
    }

    /// Ends a pause that the furthest guardian shows, by the true folder or else by an adoption.
    ///
    /// The shortfall is paid in by making the `credited` deposits again, so that the checker finds
    /// each credit in the journal. Members may not know all credits yet, which spoils the adoption.
    pub async fn mend(&mut self, status: &Status, credited: Vec<Funding>) {
        let Self { dealt, reserve, replaced, .. } = self;
        let look = async || {
            reserve.excerpt(status.pin, Subject::Extension { hashes: 0 }).await.expect(IS_LOCAL)
        };
        if status.pause.is_none() || look().await.finding != Finding::Diverged {
            return;
        }
        if let Some(replaced) = replaced.take() {
            info!("the reserve's true folder was put back");
            return reserve.restore(&replaced);
        }
        info!("operators approved an adoption");
        for funding in &credited {
            pay_in(reserve, funding).await;
        }
        let (credits, head) = (credited.len() as u64, look().await.head);
        let motion = Motion::Adopt(Adoption { generation: status.pin.generation, credits, head });
        for keys in &dealt.guardians[..dealt.federation.t()] {
            let minutes = reserve.minutes().await.expect(IS_LOCAL);
            let approval = minutes.next_approval(&dealt.federation, keys, Some(motion.clone()));
            reserve.approve(approval.expect("the keys are a guardian's")).await.expect(IS_LOCAL);
        }
    }
}

/// The transfers that fill a member's account, and pay that to the mint.
pub(super) type Funding = [SignedTransfer; 2];

/// Makes those of the transfers that the reserve does not have.
pub(super) async fn pay_in(reserve: &LocalReserve, funding: &Funding) {
    for transfer in funding {
        reserve.transfer(*transfer).await.expect("the transfer is sound");
    }
}
