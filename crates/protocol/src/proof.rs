//! Proof that a guardian signed something false, which anyone can check offline.
//!
//! Promise 7: with at most f cheats, no proof names an honest guardian. Each kind rests on the
//! guardian's own signature, set against mathematics or against f+1 others, one of them honest.
//!
//! A signed restart can void what honest guardians have said. So the others' word counts only
//! against a statement of the same era, as the heads in their headers show it. To name an era
//! that has not begun is an offence of its own.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::bls::BlindedMessage;

use crate::{
    Attestation, Attested, Certificate, Federation, GuardianId, Listing, Nonce, OpenEra, Outcome,
    Position, Reading, Receipt, Request, Statement, Summary, hash,
};

/// A signed statement, with what shows it to be false.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Proof {
    /// A share that the guardian's key did not make, or the wrong number of shares.
    BadShare {
        /// The guardian's `Shares` or `Divided`.
        lie: Attested,
        /// The request that they are for.
        summary: Summary,
        /// Which output to look at.
        output: u16,
    },
    /// An outcome other than the certified one.
    FalseOutcome {
        /// The guardian's `Accepted`, `Shares`, `Divided` or `Refused`.
        lie: Attested,
        /// What really happened.
        truth: Outcome,
    },
    /// A read that leaves out a request accepted at or before the position read.
    FalseAbsence {
        /// The guardian's `Checked` or `Found`.
        lie: Attested,
        /// The request that spent the note or used the tag.
        request: Arc<Request>,
        /// Its receipt.
        receipt: Receipt,
    },
    /// A statement that f+1 other guardians contradict.
    Outvoted {
        /// A read, or any statement whose header has a false head.
        lie: Attested,
        /// One contradiction by each, in ascending order of their numbers.
        others: Vec<Attested>,
    },
    /// A header that names an era which had not begun.
    ///
    /// An era begins only once t guardians have left the one before. Any t that call it open
    /// include an honest one of those, which spoke before it left, and after the lie was signed.
    FalseEra {
        /// Any statement under that header.
        lie: Attested,
        /// That an earlier era was open, with the lie's [`Attested::challenge`] as its nonce.
        truth: Certificate<OpenEra>,
    },
}

impl Proof {
    /// The guardian that this convicts, if it holds.
    pub fn culprit(&self, federation: &Federation) -> Option<GuardianId> {
        let (guardian, said) = (self.lie().attestation.guardian(), &self.lie().statement);
        if !self.is_of_one_era(federation) || self.lie().signer(federation).is_none() {
            return None;
        }
        let holds = match self {
            Self::BadShare { summary, output, .. } => {
                is_bad_share(federation, guardian, said, summary, usize::from(*output))?
            }
            // A stored proof may have a refusal by only f+1. `is_of_one_era` has counted that many.
            Self::FalseOutcome { truth: truth @ Outcome::Refused(refusal), .. } => {
                denies(said, truth)
                    && refusal.is_signed(federation, |it| it.key.verify(&it.message, &it.signature))
            }
            Self::FalseOutcome { truth, .. } => denies(said, truth) && truth.verify(federation),
            Self::FalseAbsence { request, receipt, .. } => {
                request.id(federation.id()) == receipt.fact.id
                    && overlooks(said, request, receipt.fact.position)
                    && receipt.verify(federation)
            }
            Self::Outvoted { lie, others } => {
                federation.committee().includes_honest(others.len())
                    && others
                        .is_sorted_by(|a, b| a.attestation.guardian() < b.attestation.guardian())
                    && others.iter().all(|o| o.contradicts(lie) && o.signer(federation).is_some())
            }
            Self::FalseEra { lie, truth } => {
                truth.fact.nonce == lie.challenge()
                    && truth.fact.number < lie.attestation.header.mark.era_number()
                    && truth.verify(federation)
            }
        };
        holds.then_some(guardian)
    }

    /// Whether an honest guardian is among those who signed the truth in the lie's era.
    fn is_of_one_era(&self, federation: &Federation) -> bool {
        let witnesses = match self {
            // A share is the same in every era, and the other two compare eras themselves.
            Self::BadShare { .. } | Self::Outvoted { .. } | Self::FalseEra { .. } => return true,
            Self::FalseOutcome { truth: Outcome::Refused(refusal), .. } => &refusal.attestations,
            Self::FalseOutcome { truth: Outcome::Accepted(receipt), .. }
            | Self::FalseAbsence { receipt, .. } => &receipt.attestations,
        };
        let era = self.lie().attestation.header.mark.era_number();
        let in_era = witnesses.iter().filter(|it| it.header.mark.era_number() == era);
        federation.committee().includes_honest(in_era.count())
    }

    /// The guardians on whose word it rests.
    pub fn witnesses(&self) -> Vec<GuardianId> {
        let attestations = match self {
            Self::BadShare { .. } => return Vec::new(),
            Self::Outvoted { others, .. } => {
                return others.iter().map(|it| it.attestation.guardian()).collect();
            }
            Self::FalseOutcome { truth: Outcome::Refused(refusal), .. } => &refusal.attestations,
            Self::FalseOutcome { truth: Outcome::Accepted(receipt), .. }
            | Self::FalseAbsence { receipt, .. } => &receipt.attestations,
            Self::FalseEra { truth, .. } => &truth.attestations,
        };
        attestations.iter().map(Attestation::guardian).collect()
    }

    /// The statement that is said to be false.
    pub fn lie(&self) -> &Attested {
        let (Self::BadShare { lie, .. }
        | Self::FalseOutcome { lie, .. }
        | Self::FalseAbsence { lie, .. }
        | Self::Outvoted { lie, .. }
        | Self::FalseEra { lie, .. }) = self;
        lie
    }

    /// A short name for the offence, for logs and metrics.
    pub fn offence(&self) -> &'static str {
        match self {
            Self::BadShare { .. } => "bad_share",
            Self::FalseOutcome { .. } => "false_outcome",
            Self::FalseAbsence { .. } => "false_absence",
            Self::Outvoted { .. } => "outvoted",
            Self::FalseEra { .. } => "false_era",
        }
    }
}

impl Attested {
    /// A nonce that nobody else could know before this was signed.
    pub fn challenge(&self) -> Nonce {
        Nonce(hash("harbormint/1/challenge", &self.attestation.signature).0)
    }

    /// Whether the two cannot both be true.
    pub fn contradicts(&self, other: &Self) -> bool {
        let (ours, theirs) = (self.attestation.header.mark, other.attestation.header.mark);
        if ours.era_number() != theirs.era_number() {
            return false;
        }
        if ours.position == theirs.position && ours.head != theirs.head {
            return true;
        }
        match (&self.statement, &other.statement) {
            (Statement::Checked(a), Statement::Checked(b)) => {
                loses(a, b, |spent| *spent) || loses(b, a, |spent| *spent)
            }
            (Statement::Found(a), Statement::Found(b)) => {
                loses(a, b, Option::is_some) || loses(b, a, Option::is_some)
            }
            (Statement::Recalled(a), Statement::Recalled(b)) => {
                loses(a, b, Option::is_some) || loses(b, a, Option::is_some)
            }
            (Statement::Listed(a), Statement::Listed(b)) => shrinks(a, b) || shrinks(b, a),
            _ => false,
        }
    }
}

fn is_bad_share(
    federation: &Federation,
    guardian: GuardianId,
    said: &Statement,
    summary: &Summary,
    index: usize,
) -> Option<bool> {
    let (shares, form) = said.shares()?;
    let outputs = &summary.terms.outputs;
    if shares.id != summary.id(federation.id()) {
        return None;
    }
    if shares.shares.len() != outputs.len() {
        return Some(true);
    }
    let output = outputs.get(index)?;
    let key = federation.share_key(summary.terms.keyset, output.denomination, guardian)?;
    let blinded = BlindedMessage::decode(&output.blinded)?;
    Some(!key.verify_divided(form.divisor(federation.n()), &blinded, &shares.shares[index]))
}

fn denies(said: &Statement, truth: &Outcome) -> bool {
    match (said, truth) {
        (Statement::Accepted(said), Outcome::Accepted(receipt)) => {
            said.id == receipt.fact.id && *said != receipt.fact
        }
        (Statement::Refused(said), Outcome::Accepted(_)) => said.id == truth.id(),
        (Statement::Accepted(said), Outcome::Refused(_)) => said.id == truth.id(),
        (Statement::Shares(said) | Statement::Divided(said), Outcome::Refused(_)) => {
            said.id == truth.id()
        }
        _ => false,
    }
}

fn overlooks(said: &Statement, request: &Request, accepted_at: Position) -> bool {
    match said {
        Statement::Checked(reading) => {
            let mut notes = request.inputs.notes().iter();
            reading.position >= accepted_at
                && notes.any(|note| reading.items.contains(&(note.serial, false)))
        }
        Statement::Found(reading) => {
            reading.position >= accepted_at && reading.items.contains(&(request.terms.tag, None))
        }
        _ => false,
    }
}

/// Whether `later` lacks or alters something that `earlier` holds. The ledger only ever grows.
///
/// Items are compared place by place, as two answers to one question have them.
fn loses<K: Eq, V: Eq>(
    earlier: &Reading<(K, V)>,
    later: &Reading<(K, V)>,
    is_present: impl Fn(&V) -> bool,
) -> bool {
    let mut pairs = earlier.items.iter().zip(&later.items);
    earlier.position <= later.position
        && pairs.any(|((key, was), (same, is))| key == same && is_present(was) && was != is)
}

/// The same for the list of restore notices.
fn shrinks(earlier: &Listing, later: &Listing) -> bool {
    let (was, is) = (&earlier.reading, &later.reading);
    was.position <= is.position
        && (earlier.count > later.count
            || earlier.page == later.page && !is.items.starts_with(&was.items))
}
