//! An operator's place on the reserve's board.

use anyhow::{Context, Result, ensure};
use harbormint_protocol::{Federation, GuardianId, GuardianKeys, Motion};
use harbormint_reserve::{Board, HttpReserve, Minutes};

use crate::operator::{Operator, say};

pub struct Signatory {
    pub federation: Federation,
    pub guardian: GuardianId,
    pub reserve: HttpReserve,
    pub keys: GuardianKeys,
}

pub const NO_RESERVE: &str = "nothing can be recovered without the reserve";

impl Signatory {
    /// `reserve_url` is for a reserve that is not where the mint says.
    pub fn of(
        Operator { federation, guardian, keys }: Operator,
        reserve_url: Option<&str>,
    ) -> Self {
        Self { reserve: HttpReserve::new(&federation, reserve_url), federation, guardian, keys }
    }

    /// The board as it is now, with only what is validly signed.
    pub async fn minutes(&self) -> Result<Minutes> {
        let mut minutes = self.reserve.minutes().await.context(NO_RESERVE)?;
        ensure!(
            minutes.eras.verify(&self.federation),
            "the reserve shows an era that nobody signed"
        );
        minutes.approvals.retain(|approval| approval.verify(&self.federation));
        Ok(minutes)
    }

    /// Replaces this operator's approval, says who agrees, and returns the board as it is then.
    pub async fn approve(&self, motion: Option<Motion>) -> Result<Minutes> {
        let approval = self.minutes().await?.next_approval(&self.federation, &self.keys, motion);
        let approval = approval.expect("the keys are a guardian's");
        self.reserve.approve(approval.clone()).await.context(NO_RESERVE)?;
        let minutes = self.minutes().await?;
        ensure!(minutes.approvals.contains(&approval), "the reserve has not kept it: try again");
        say(&match &approval.motion {
            Some(motion) => format!("Signed. {}", self.tally(&minutes, motion)),
            None => "You now approve nothing. What has taken effect stays so.".into(),
        })?;
        Ok(minutes)
    }

    /// A sentence on who approves `motion`.
    pub fn tally(&self, minutes: &Minutes, motion: &Motion) -> String {
        let in_favour = minutes.approvals.iter().filter(|it| it.motion.as_ref() == Some(motion));
        let names: Vec<_> = in_favour.map(|approval| approval.guardian.to_string()).collect();
        let (count, quorum) = (names.len(), self.federation.t());
        format!("It has {count} of the {quorum} approvals that it needs: {}.", names.join(", "))
    }
}
