//! A journal that does not extend the ledger's pin, and the adoption that would let the mint go on.

use harbormint_protocol::Adoption;

use crate::{Findings, chain::Chain, credits::Credits, guardians::Answer, journal::Journal};

/// More than f guardians have pinned movements that the reserve's journal lacks.
#[derive(Clone, Debug)]
pub struct Divergence {
    /// For the whole journal, if more than f agree on the generation and on the credits that were checked.
    adoption: Option<Adoption>,
    chain: Chain,
    /// The number and amount of each movement that backs notes: credited deposits, and top-ups.
    backing: Vec<(u64, u128)>,
}

/// Why an operator must not approve an adoption.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Objection {
    #[error("the reserve's journal extends the ledger's pin, so there is nothing to adopt")]
    NotNeeded,
    #[error("the mint's account at the reserve lacks {0}")]
    Shortfall(u128),
    #[error(
        "the guardians do not agree yet on the deposits and payouts in their ledger: try again"
    )]
    Unsettled,
}

impl Divergence {
    /// `journal` has been read since `answers` were given, and `credits` held against it.
    pub(crate) fn find(
        answers: &[Answer],
        f: usize,
        journal: &Journal,
        credits: &Credits,
    ) -> Option<Self> {
        let lost = |answer: &Answer| answer.pin.filter(|pin| !journal.chain.passes(pin.head));
        let head = journal.chain.head();
        let adoptions: Vec<_> = answers
            .iter()
            .filter_map(|it| {
                Some(Adoption {
                    generation: lost(it)?.generation,
                    credits: it.totals.credits,
                    head,
                })
            })
            .collect();
        let is_agreed = |adoption: &Adoption| {
            adoption.credits == credits.count()
                && adoptions.iter().filter(|it| *it == adoption).count() > f
        };
        (adoptions.len() > f).then(|| Self {
            adoption: adoptions.iter().copied().find(is_agreed),
            chain: journal.chain.clone(),
            backing: credits.found(journal).chain(journal.top_ups.iter().copied()).collect(),
        })
    }
}

impl Findings {
    /// What an operator may approve: the first sound one of the `proposed`, or else a new one.
    ///
    /// The journal goes on growing while operators sign, and they must all sign the same head.
    pub fn adoption(&self, proposed: &[Adoption]) -> Result<Adoption, Objection> {
        let Divergence { adoption, chain, backing } =
            self.divergence.as_ref().ok_or(Objection::NotNeeded)?;
        let own = adoption.filter(|_| !self.is_lower_bound).ok_or(Objection::Unsettled)?;
        if self.shortfall() > 0 {
            return Err(Objection::Shortfall(self.shortfall()));
        }
        let is_sound = |it: &Adoption| {
            let later = backing.iter().filter(|(number, _)| *number > it.head.length);
            *it == Adoption { head: it.head, ..own }
                && chain.passes(it.head)
                && later.map(|(_, amount)| amount).sum::<u128>()
                    <= self.current.held - self.current.owed()
        };
        Ok(proposed.iter().copied().find(is_sound).unwrap_or(own))
    }
}
