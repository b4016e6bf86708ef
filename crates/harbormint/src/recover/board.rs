//! An operator's place on the reserve's board. An approval lasts only until the reserve stops.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use harbormint_protocol::{Approval, Eras, Federation, GuardianId, GuardianKeys, Motion};
use harbormint_reserve::{Board, Error, HttpReserve, Minutes, Rejection};

use tokio::time::sleep;

use crate::operator::{PATIENCE, say, seat};

pub struct Signatory {
    /// It has the roster of the era that the board last showed. The amendments may be a seating ahead or behind.
    pub federation: Arc<Federation>,
    pub reserve: HttpReserve,
    pub keys: GuardianKeys,
    /// Whether a step runs until it has taken effect.
    pub waits: bool,
}

const POLL_GAP: Duration = Duration::from_millis(500);

const MISSES_ENTRIES: Error = Error::Rejected(Rejection::MissesEntries);

pub const NO_RESERVE: &str = "nothing can be recovered without the reserve. If its key is lost for good, see `harbormint recover replace-reserve --help`";

impl Signatory {
    /// `reserve_url` is for a reserve that is not where the mint says.
    pub fn of(
        (federation, keys): (Federation, GuardianKeys),
        reserve_url: Option<&str>,
        waits: bool,
    ) -> Self {
        let federation = Arc::new(federation);
        let reserve = HttpReserve::new(&federation, reserve_url).following(&federation);
        Self { reserve, federation, keys, waits }
    }

    /// This operator's number on the board.
    pub fn guardian(&self) -> Result<GuardianId> {
        seat(&self.federation, &self.keys)
    }

    /// Turns to the reserve that the guardians' eras name, and returns those.
    pub async fn follow_eras(&self) -> Result<Eras> {
        let eras = harbormint_audit::eras(&self.federation, PATIENCE).await?;
        self.federation.follow_successors(eras.successors());
        Ok(eras)
    }

    /// The board as it is now, with only what is validly signed.
    pub async fn minutes(&self) -> Result<Minutes> {
        let mut minutes = self.reserve.minutes().await.context(NO_RESERVE)?;
        ensure!(
            self.federation.enter(&minutes.eras),
            "the reserve shows an era that nobody signed"
        );
        minutes.approvals.retain(|approval| approval.verify(&self.federation));
        Ok(minutes)
    }

    /// Replaces this operator's approval, says who agrees, and returns the board as it is then.
    pub async fn approve(&self, motion: Option<Motion>) -> Result<Minutes> {
        let minutes = self.minutes().await?;
        self.guardian()?;
        let approval = minutes.next_approval(&self.federation, &self.keys, motion);
        let approval = approval.expect("the keys are a guardian's");
        match self.reserve.approve(approval.clone()).await {
            Err(error) if error == MISSES_ENTRIES => return Err(error.into()),
            answer => answer.context(NO_RESERVE)?,
        }
        let roster = self.federation.roster_number();
        let minutes = self.minutes().await?;
        // The reserve drops approvals whose numbers the new roster gives to others.
        if self.federation.roster_number() != roster {
            return Ok(minutes);
        }
        ensure!(minutes.approvals.contains(&approval), "the reserve has not kept it: try again");
        say(&match &approval.motion {
            Some(motion) => format!("Signed. {}", self.tally(&minutes, motion)),
            None => "You now approve nothing. What has taken effect stays so.".into(),
        })?;
        Ok(minutes)
    }

    /// Approves `motion`, and again after each start of the reserve, until the board shows that it `is_done`.
    ///
    /// Returns the board as it was last. A step that does not wait signs once.
    pub async fn uphold(
        &self,
        motion: Motion,
        is_done: impl AsyncFn(&Minutes) -> bool,
    ) -> Result<Minutes> {
        let mut signed = self.approve(Some(motion.clone())).await?;
        if is_done(&signed).await {
            return Ok(signed);
        }
        if !self.waits {
            say(
                "If the reserve starts again before this takes effect, repeat it. `--wait` does that for you.",
            )?;
            return Ok(signed);
        }
        say(
            "Waiting until it takes effect. To take it back, press Ctrl-C and run `harbormint recover withdraw`.",
        )?;
        loop {
            sleep(POLL_GAP).await;
            let Ok(minutes) = self.minutes().await else { continue };
            if is_done(&minutes).await {
                return Ok(minutes);
            }
            if minutes.run != signed.run && self.motion_in(&minutes).is_none() {
                say("The reserve has started again, and has dropped all approvals.")?;
                signed = match self.approve(Some(motion.clone())).await {
                    Err(error) if error.downcast_ref() == Some(&MISSES_ENTRIES) => {
                        return Err(error);
                    }
                    minutes => minutes.unwrap_or(signed),
                };
            } else {
                let is_ours = self.motion_in(&minutes) == Some(Some(&motion));
                ensure!(is_ours, "another command with your key has replaced this approval");
            }
        }
    }

    /// What this operator has on the board, which may be a withdrawal.
    fn motion_in<'a>(&self, minutes: &'a Minutes) -> Option<Option<&'a Motion>> {
        minutes.approval_of(self.guardian().ok()?).map(|it: &Approval| it.motion.as_ref())
    }

    /// A sentence on who approves `motion`.
    pub fn tally(&self, minutes: &Minutes, motion: &Motion) -> String {
        let in_favour = minutes.approvals.iter().filter(|it| it.motion.as_ref() == Some(motion));
        let names: Vec<_> = in_favour.map(|approval| approval.guardian.to_string()).collect();
        let (count, quorum) = (names.len(), self.federation.t());
        format!("It has {count} of the {quorum} approvals that it needs: {}.", names.join(", "))
    }
}
