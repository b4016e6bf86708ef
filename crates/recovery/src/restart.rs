//! Decides what an operator may sign, from what the reserve and the guardians hold.
//!
//! An operator signs a restart only at the last block of its own guardian. So t signatures show
//! that f+1 honest guardians can serve that ledger, and that none of them has applied more.

use std::collections::{BTreeMap, BTreeSet};

use harbormint_checkpoint::{Inventory, Provenance};
use harbormint_protocol::{Eras, Federation, GuardianId, Motion, Position, Restart, Reversion};

use crate::recording::Tip;

/// What the reserve and the guardians that answered hold.
pub struct Survey {
    quorum: usize,
    /// So many guardians include a signer of every receipt.
    originals_min: usize,
    eras: Eras,
    /// The highest block that a row shows to be final, or else the era's start.
    secured_height: u64,
    /// The highest block that more than f rows have a vote for or above, or 0.
    voted_height: u64,
    inventories: BTreeMap<GuardianId, Inventory>,
    absent: BTreeSet<GuardianId>,
}

/// What only an operator can decide about a restart.
#[derive(Clone, Debug, Default)]
pub struct Choices {
    /// To go on although the ledger lacks something that the mint has signed for.
    pub accept_loss: bool,
    /// To go on although nothing rules that out. It writes nothing off, so a lost receipt still halts the mint.
    pub accept_risk: bool,
    /// The guardians whose silence, longer ledger or halt is not to hold up the restart. They may be lying.
    pub without: BTreeSet<GuardianId>,
}

/// Why an operator must not sign.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Objection {
    #[error(
        "only {0} guardians answer in this era, and a restart takes {1}. Start every guardian, with \
         an empty data folder if its own is lost"
    )]
    TooFewAnswer(usize, usize),
    #[error(
        "no ledger reaches the reserve's rows: block {secured} is final, and the longest ledger ends \
         at block {longest}. A restart from there would let spent notes be spent again. Find a data \
         folder that holds the missing blocks, and start its guardian on a copy of it. Keep every \
         `damaged-*` folder: it may hold them, although this program cannot read them from there. If \
         only backups are left, add `--accept-loss`"
    )]
    HistoryGone { secured: u64, longest: u64 },
    #[error(
        "no ledger reaches block {start}, at which this era began, and no restart can go back behind \
         that. The longest ends at block {longest}. Find a later data folder or backup, and start its \
         guardian on a copy of it. Keep every `damaged-*` folder. If only backups of an earlier era \
         are left, see `harbormint recover revert --help`"
    )]
    BeforeTheEra { start: u64, longest: u64 },
    #[error("the mint cannot go back to era {0}: it is no earlier era, or has been given up")]
    NoEarlierEra(u32),
    #[error(
        "guardian {guardian} is at block {height}, and that era ended at block {end}, so a later era \
         can go on. If that guardian lies, add `--without {guardian}`"
    )]
    PastThatEra { guardian: GuardianId, height: u64, end: u64 },
    #[error("the mint has gone back to an earlier era, so a restart takes `--accept-loss`")]
    Reverted,
    #[error(
        "guardian {guardian} had blocks up to {height}, which no ledger reaches. It set them aside \
         when it entered a later era. Start it on a fresh copy of its backup, or put them back as \
         \"Backups of an earlier era\" in docs/recovering.md says. To give them up, add `--without \
         {guardian}`"
    )]
    SetAside { guardian: GuardianId, height: u64 },
    #[error("this era is not sealed yet")]
    NotSealed,
    #[error("only {0} guardians have sealed, and a restart takes {1}. Try again in a moment")]
    TooFewSealed(usize, usize),
    #[error("your own guardian does not answer, or has not sealed this era yet")]
    OwnNotSealed,
    #[error(
        "guardian {0} does not answer in this era, and may hold the last receipts. Start it, or add \
         `--without {0}`"
    )]
    Absent(GuardianId),
    #[error(
        "your guardian is at block {own}, and guardian {guardian} says that it is at block {height}. \
         Try again when yours has caught up. If no guardian ever does, add `--without {guardian}`"
    )]
    Behind { own: u64, guardian: GuardianId, height: u64 },
    #[error(
        "your guardian has not found all of the reserve's rows in its ledger. Try again in a moment. \
         If this stays, the history has forked, and yours is not the only branch"
    )]
    OtherBranch,
    #[error(
        "guardian {0} has halted for a receipt at position {1}, which it does not find in its \
         ledger. Look for a data folder that holds it. If there is none, add `--accept-loss`"
    )]
    LostReceipt(GuardianId, Position),
    #[error(
        "guardian {0} has answered from block {1}, which no ledger reaches. Look for a data folder \
         that holds it. If there is none, add `--accept-loss`"
    )]
    LostBlock(GuardianId, u64),
    #[error(
        "guardian {guardian} runs on a copy of its data folder, which may lack the last receipts, so \
         spent notes may be spent again. It takes {needed} original folders to rule that out, and \
         this mint has {originals}. Put back the folders that the guardians last served from, or \
         confirm copies that were made after they last ran, with `harbormint guardian \
         --confirm-copy`. If only backups are left, add `--accept-loss`"
    )]
    Copies { guardian: GuardianId, originals: usize, needed: usize },
    #[error(
        "no guardian that counts runs on the data folder that it last served from, so the ledger may \
         lack the last receipts, and spent notes may be spent again. Put back such a folder. If only \
         backups are left, add `--accept-loss`"
    )]
    NoOriginal,
    #[error(
        "the ledger may lack receipts that the reserve has not heard of, so spent notes may be spent \
         again. It takes {needed} original folders to rule that out, and this mint has {originals}. \
         Start any other that is left. If there is none, add `--accept-risk`: a lost receipt that \
         turns up then halts the mint. `--accept-loss` would give it up unseen"
    )]
    FewOriginals { originals: usize, needed: usize },
    #[error(
        "the reserve has votes for block {0}, which no ledger reaches. It may have been final, and \
         have had receipts. Look for a data folder that holds it. If there is none, or all guardians \
         stopped at once under load, add `--accept-risk`"
    )]
    VotedAbove(u64),
}

impl Survey {
    /// `eras` must be verified, and the valid `rows` and then `inventories` must have been asked for after them.
    pub fn new(
        federation: &Federation,
        eras: Eras,
        rows: &[Tip],
        mut inventories: BTreeMap<GuardianId, Inventory>,
    ) -> Self {
        inventories.retain(|_, inventory| inventory.era == eras.current());
        for inventory in inventories.values_mut() {
            inventory.halted_for.take_if(|shown| !shown.was_signed(federation));
        }
        let mut votes = Vec::from_iter(rows.iter().filter_map(|row| Some(row.vote?.block.height)));
        votes.sort_unstable();
        let voted_height = votes.into_iter().nth_back(federation.f()).unwrap_or(0);
        let heights =
            rows.iter().map(|row| row.certified_height).chain(eras.beginning().map(|it| it.height));
        let secured_height = heights.max().unwrap_or(0);
        let absent = federation.guardian_ids().filter(|id| !inventories.contains_key(id)).collect();
        let (quorum, originals_min) = (federation.t(), federation.n() - federation.t() + 1);
        Self { quorum, originals_min, eras, secured_height, voted_height, inventories, absent }
    }

    /// The height up to which only a restart that accepts a loss may lose anything.
    pub fn secured_height(&self) -> u64 {
        self.secured_height
    }

    /// Whether every ledger is short of that, not counting those of the guardians in `without`.
    pub fn is_below_the_rows(&self, without: &BTreeSet<GuardianId>) -> bool {
        self.heeded(without).all(|(_, it)| it.height < self.secured_height)
    }

    /// Whether a seal need wait for nobody else. Below the rows, a slow guardian may have the true folder.
    pub fn is_enough_to_seal(&self) -> bool {
        self.seal().is_ok() && !self.is_below_the_rows(&BTreeSet::new())
    }

    /// The motion to seal the era. A seal cannot be undone, so it needs a restart that can follow.
    pub fn seal(&self) -> Result<Motion, Objection> {
        self.longest(&BTreeSet::new())?;
        Ok(Motion::Seal(self.eras.current()))
    }

    /// The motion to give up the eras after the one with the number `resumed`. It cannot be undone, so
    /// every guardian must have shown that it has no ledger of those.
    pub fn revert(
        &self,
        resumed: u32,
        without: &BTreeSet<GuardianId>,
    ) -> Result<Motion, Objection> {
        let end = self.eras.end_of(resumed).ok_or(Objection::NoEarlierEra(resumed))?;
        for (guardian, it) in self.heeded(without) {
            let set_aside = it.set_aside.filter(|it| it.era > resumed);
            let height = set_aside.map_or(0, |it| it.height).max(it.height);
            if height >= end {
                return Err(Objection::PastThatEra { guardian, height, end });
            }
        }
        if let Some(absent) = self.absent.difference(without).next() {
            return Err(Objection::Absent(*absent));
        }
        Ok(Motion::Revert(Reversion { ended: self.eras.current(), resumed }))
    }

    /// The motion to restart at the last block of the guardian `me`.
    pub fn restart(&self, me: GuardianId, choices: &Choices) -> Result<Motion, Objection> {
        if !self.eras.is_sealed() {
            return Err(Objection::NotSealed);
        }
        if self.eras.is_reverted() && !choices.accept_loss {
            return Err(Objection::Reverted);
        }
        if let Some(objection) = self.set_aside(&choices.without) {
            return Err(objection);
        }
        let (guardian, height) = self.longest(&choices.without)?;
        if height < self.secured_height && !choices.accept_loss {
            return Err(Objection::HistoryGone { secured: self.secured_height, longest: height });
        }
        let sealed = self.inventories.values().filter(|it| it.is_sealed).count();
        if sealed < self.quorum {
            return Err(Objection::TooFewSealed(sealed, self.quorum));
        }
        let own = self.inventories.get(&me).filter(|it| it.is_sealed);
        let own = own.ok_or(Objection::OwnNotSealed)?;
        if own.height < height {
            return Err(Objection::Behind { own: own.height, guardian, height });
        }
        if let Some(absent) = self.absent.difference(&choices.without).next() {
            return Err(Objection::Absent(*absent));
        }
        if let Some(loss) = self.loss(own, &choices.without).filter(|_| !choices.accept_loss) {
            return Err(loss);
        }
        let accepts_risk = choices.accept_risk || choices.accept_loss;
        if let Some(risk) = self.risk(own, &choices.without).filter(|_| !accepts_risk) {
            return Err(risk);
        }
        let Inventory { era: previous, height, block, ledger, .. } = *own;
        let writes_off = choices.accept_loss;
        Ok(Motion::Restart(Restart {
            previous,
            height,
            block,
            ledger,
            writes_off,
            amendments: None,
        }))
    }

    /// Objects if the mint has gone back to an era of which a guardian has set aside more than any ledger has.
    fn set_aside(&self, without: &BTreeSet<GuardianId>) -> Option<Objection> {
        let era = self.eras.is_reverted().then(|| self.eras.number_at(u64::MAX))?;
        let longest = self.heeded(without).map(|(_, it)| it.height).max()?;
        self.heeded(without).find_map(|(guardian, it)| {
            let it = it.set_aside.filter(|it| u64::from(it.era) == era && it.height > longest)?;
            Some(Objection::SetAside { guardian, height: it.height })
        })
    }

    /// A sign that the ledger of `own` lacks something that members were told.
    fn loss(&self, own: &Inventory, without: &BTreeSet<GuardianId>) -> Option<Objection> {
        let sign = |(id, it): (_, &Inventory)| {
            let halt = it.halted_for.as_ref().map(|it| Objection::LostReceipt(id, it.position()));
            halt.or((it.answered_height > own.height)
                .then_some(Objection::LostBlock(id, it.answered_height)))
        };
        let other_branch = (!own.holds_rows).then_some(Objection::OtherBranch);
        self.heeded(without).find_map(sign).or(other_branch).or_else(|| self.copies(without))
    }

    /// Objects if the ledger may have come from a copy, and too few other folders can vouch for it.
    ///
    /// Emptied folders fetch their ledger from any other. So with no original it does not help that
    /// the copy is left out, or has been stopped.
    fn copies(&self, without: &BTreeSet<GuardianId>) -> Option<Objection> {
        let (originals, needed) = (self.count_originals(without), self.originals_min);
        match self.heeded(without).find(|(_, it)| it.provenance == Provenance::Copy) {
            Some((guardian, _)) if originals < needed => {
                Some(Objection::Copies { guardian, originals, needed })
            }
            _ => (originals == 0).then_some(Objection::NoOriginal),
        }
    }

    /// Why a loss cannot be ruled out, though there is no sign of one.
    fn risk(&self, own: &Inventory, without: &BTreeSet<GuardianId>) -> Option<Objection> {
        let (originals, needed) = (self.count_originals(without), self.originals_min);
        let few = (originals < needed).then_some(Objection::FewOriginals { originals, needed });
        few.or((self.voted_height > own.height).then_some(Objection::VotedAbove(self.voted_height)))
    }

    fn count_originals(&self, without: &BTreeSet<GuardianId>) -> usize {
        self.heeded(without).filter(|it| it.1.provenance == Provenance::Original).count()
    }

    /// Who has the longest ledger, and its height.
    fn longest(&self, without: &BTreeSet<GuardianId>) -> Result<(GuardianId, u64), Objection> {
        if self.inventories.len() < self.quorum {
            return Err(Objection::TooFewAnswer(self.inventories.len(), self.quorum));
        }
        let longest = self.heeded(without).map(|(id, it)| (id, it.height)).max_by_key(|it| it.1);
        // No empty ledger is ever restarted.
        let start = self.eras.beginning().map_or(1, |it| it.height);
        longest.filter(|(_, height)| *height >= start).ok_or(Objection::BeforeTheEra {
            start,
            longest: longest.map_or(0, |(_, height)| height),
        })
    }

    fn heeded(
        &self,
        without: &BTreeSet<GuardianId>,
    ) -> impl Iterator<Item = (GuardianId, &Inventory)> {
        self.inventories.iter().map(|(id, it)| (*id, it)).filter(|(id, _)| !without.contains(id))
    }
}

#[cfg(test)]
mod tests {
    use harbormint_protocol::{Approval, Carried, Dealt, Digest, Era, LedgerHead};
    use harbormint_refs::{block::BlockRef, vote::FinalizeVote};
    use rand_chacha::ChaCha8Rng;
    use rand_core::SeedableRng;

    use super::*;

    /// The rows reach block 5.
    fn survey(is_sealed: bool, heights: &[u64], change: impl Fn(u8, &mut Inventory)) -> Survey {
        survey_with(&[Tip { certified_height: 5, vote: None }], is_sealed, heights, change)
    }

    fn survey_with(
        rows: &[Tip],
        is_sealed: bool,
        heights: &[u64],
        change: impl Fn(u8, &mut Inventory),
    ) -> Survey {
        let dealt = Dealt::new(4, &mut ChaCha8Rng::seed_from_u64(0), |_| ()).unwrap();
        let (federation, era) = (&dealt.federation, Era::FIRST);
        let (mint, keys) = (federation.id(), dealt.guardians.iter().map(|it| &it.identity));
        let approve = |(id, key)| Approval::sign(key, mint, id, 0, Some(Motion::Seal(era)));
        let approvals = Vec::from_iter(federation.guardian_ids().zip(keys).map(approve));
        let seal = Carried::of(federation, &approvals).unwrap();
        let eras = Eras::default().resolve(&dealt.reserve, mint, seal).filter(|_| is_sealed);

        let inventory = |(id, &height): (GuardianId, &u64)| {
            let block = Digest([height as u8; 32]);
            let ledger = LedgerHead { position: Position(height), head: block };
            let mut it = Inventory {
                era,
                is_sealed,
                height,
                block,
                ledger,
                answered_height: 0,
                holds_rows: true,
                halted_for: None,
                set_aside: None,
                provenance: Provenance::Original,
            };
            change(id.0, &mut it);
            (id, it)
        };
        let inventories = federation.guardian_ids().zip(heights).map(inventory).collect();
        Survey::new(federation, eras.unwrap_or_default(), rows, inventories)
    }

    fn restart(survey: &Survey, accept_loss: bool, without: &[u8]) -> Result<u64, Objection> {
        let without = without.iter().copied().map(GuardianId).collect();
        match survey
            .restart(GuardianId(0), &Choices { accept_loss, accept_risk: false, without })?
        {
            Motion::Restart(restart) => Ok(restart.height),
            other => panic!("{other:?}"),
        }
    }

    fn restart_at_risk(survey: &Survey) -> Result<Motion, Objection> {
        survey.restart(GuardianId(0), &Choices { accept_risk: true, ..Choices::default() })
    }

    #[test]
    fn a_ledger_that_is_left_out_does_not_count_as_reaching_the_rows() {
        let survey = survey(true, &[4, 4, 4, 6], |_, _| ());
        assert_eq!(restart(&survey, true, &[3]), Ok(4));
        assert!(survey.is_below_the_rows(&[GuardianId(3)].into()));
        assert!(!survey.is_below_the_rows(&[GuardianId(2)].into()));
        assert!(!survey.is_below_the_rows(&BTreeSet::new()));
    }

    #[test]
    fn a_seal_waits_for_the_last_guardian_only_while_the_others_are_below_the_rows() {
        let is_enough = |heights| survey(false, heights, |_, _| ()).is_enough_to_seal();
        assert!(!is_enough(&[4, 4, 4]));
        assert!(!is_enough(&[5, 5]));
        assert!(is_enough(&[4, 4, 5]));
    }

    const ONE_ORIGINAL: Objection = Objection::FewOriginals { originals: 1, needed: 2 };

    #[test]
    fn at_most_f_originals_are_a_risk_whose_acceptance_writes_nothing_off() {
        let survivor = survey(true, &[6; 4], |id, it| {
            it.provenance = if id == 3 { Provenance::Original } else { Provenance::Blank };
        });
        assert_eq!(restart(&survivor, false, &[]), Err(ONE_ORIGINAL));
        assert_eq!(restart(&survivor, true, &[]), Ok(6));
        assert!(matches!(restart_at_risk(&survivor), Ok(Motion::Restart(it)) if !it.writes_off));
    }

    #[test]
    fn only_an_accepted_loss_goes_below_the_rows_and_nothing_restarts_an_empty_ledger() {
        let gone = Objection::HistoryGone { secured: 5, longest: 4 };
        assert_eq!(survey(false, &[4, 4, 0, 0], |_, _| ()).seal(), Ok(Motion::Seal(Era::FIRST)));
        assert_eq!(restart_at_risk(&survey(true, &[4; 4], |_, _| ())), Err(gone.clone()));
        let one_reaches = survey(true, &[4, 4, 4, 5], |_, _| ());
        assert_eq!(restart(&one_reaches, false, &[3]), Err(gone));
        assert!(matches!(restart(&one_reaches, true, &[]), Err(Objection::Behind { .. })));
        assert_eq!(restart(&one_reaches, true, &[3]), Ok(4));

        let empty = Objection::BeforeTheEra { start: 1, longest: 0 };
        assert_eq!(survey(false, &[0; 4], |_, _| ()).seal(), Err(empty.clone()));
        assert_eq!(restart(&survey(true, &[0; 4], |_, _| ()), true, &[]), Err(empty));
        assert_eq!(survey(false, &[5, 5], |_, _| ()).seal(), Err(Objection::TooFewAnswer(2, 3)));
        assert_eq!(survey(false, &[0, 0, 5], |_, _| ()).seal(), Ok(Motion::Seal(Era::FIRST)));
    }

    #[test]
    fn an_inventory_from_before_the_seal_counts_for_nothing() {
        assert_eq!(
            restart(&survey(false, &[5; 4], |_, _| ()), true, &[]),
            Err(Objection::NotSealed)
        );
        let two = survey(true, &[5; 4], |id, it| it.is_sealed = id < 2);
        assert_eq!(restart(&two, true, &[]), Err(Objection::TooFewSealed(2, 3)));
        let others = survey(true, &[5; 4], |id, it| it.is_sealed = id > 0);
        assert_eq!(restart(&others, true, &[]), Err(Objection::OwnNotSealed));
    }

    /// V7 of the model.
    #[test]
    fn a_longer_ledger_is_waited_for_and_never_signed_unseen() {
        let survey = survey(true, &[6, 6, 6, 9], |_, _| ());
        let behind = Objection::Behind { own: 6, guardian: GuardianId(3), height: 9 };
        assert_eq!(restart(&survey, true, &[]), Err(behind));
        assert_eq!(restart(&survey, false, &[3]), Ok(6));
    }

    #[test]
    fn a_run_file_beyond_every_ledger_is_a_loss() {
        let survey = survey(true, &[6; 4], |id, it| it.answered_height = 4 + u64::from(id));
        assert_eq!(restart(&survey, false, &[]), Err(Objection::LostBlock(GuardianId(3), 7)));
        assert_eq!(restart(&survey, false, &[3]), Ok(6));
    }

    #[test]
    fn only_the_operator_can_leave_out_a_guardian_that_does_not_answer() {
        let survey = survey(true, &[6; 3], |_, _| ());
        assert_eq!(restart(&survey, true, &[]), Err(Objection::Absent(GuardianId(3))));
        assert_eq!(restart(&survey, false, &[3]), Ok(6));
    }

    #[test]
    fn a_copy_is_a_loss_unless_more_than_f_folders_are_originals() {
        use Provenance::{Blank, Copy, Original};
        let of = |all: [Provenance; 4]| {
            survey(true, &[6; 4], |id, it| it.provenance = all[usize::from(id)])
        };
        let copies = Objection::Copies { guardian: GuardianId(3), originals: 1, needed: 2 };
        let one = of([Original, Blank, Blank, Copy]);
        assert_eq!(restart(&one, false, &[]), Err(copies.clone()));
        assert_eq!(restart_at_risk(&one), Err(copies));
        assert_eq!(restart(&one, true, &[]), Ok(6));
        assert_eq!(restart(&one, false, &[3]), Err(ONE_ORIGINAL));
        assert_eq!(restart(&of([Blank; 4]), false, &[]), Err(Objection::NoOriginal));
        let survivor = of([Blank, Blank, Blank, Original]);
        assert_eq!(restart(&survivor, false, &[3]), Err(Objection::NoOriginal));
        assert_eq!(restart(&of([Copy, Copy, Original, Original]), false, &[]), Ok(6));
    }

    #[test]
    fn votes_of_more_than_f_rows_above_the_ledger_are_a_risk() {
        let voting_for = |heights: [u64; 3]| {
            let vote =
                |height| FinalizeVote { view: 9, block: BlockRef { height, digest: [0; 32] } };
            let rows = heights.map(|height| Tip { certified_height: 5, vote: Some(vote(height)) });
            survey_with(&rows, true, &[6; 4], |_, _| ())
        };
        assert_eq!(restart(&voting_for([6, 6, 99]), false, &[]), Ok(6));
        assert_eq!(restart(&voting_for([6, 7, 8]), false, &[]), Err(Objection::VotedAbove(7)));
        assert!(restart_at_risk(&voting_for([6, 7, 8])).is_ok());
    }

    #[test]
    fn one_cheat_cannot_hide_a_row_that_the_ledger_lacks() {
        let survey = survey(true, &[6; 4], |id, it| it.holds_rows = id == 3);
        assert_eq!(restart_at_risk(&survey), Err(Objection::OtherBranch));
    }

    #[test]
    fn a_branch_without_the_rows_is_a_loss() {
        let survey = survey(true, &[6; 4], |_, it| it.holds_rows = false);
        assert_eq!(restart(&survey, false, &[]), Err(Objection::OtherBranch));
        assert_eq!(restart(&survey, true, &[]), Ok(6));
    }
}
