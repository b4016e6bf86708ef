//! Every kind of proof against a guardian. Its encoding is a proof file.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_ceremony::rotation::FalseDealing;
use harbormint_checkpoint::FalseCheckpoint;
use harbormint_ordering::{Evidence, Verdict, roster};
use harbormint_protocol::{
    AmendmentStep, Entry, Federation, Guardian, GuardianId, LaneBatch, Proof, Rejection, decode,
};
use harbormint_worker::verify_entries;
use rand_core::CryptoRng;

/// Signed bytes that no honest guardian would have signed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Misconduct {
    /// A lie to a client.
    Statement(Box<Proof>),
    /// A lie to the other guardians.
    Ordering(Evidence),
    /// A signature on a state that is not the ledger's.
    Checkpoint(Box<FalseCheckpoint>),
    /// False key shares, in a rotation.
    Dealing(FalseDealing),
}

impl Misconduct {
    /// The present guardian that this convicts, if it holds. It needs nothing but the federation file,
    /// and the amendments that announce the keysets in it.
    pub fn culprit(&self, federation: &Federation, rng: &mut impl CryptoRng) -> Option<GuardianId> {
        let evidence = match self {
            Self::Statement(proof) => return proof.culprit(federation),
            Self::Checkpoint(proof) => return proof.culprit(federation),
            Self::Dealing(proof) => return proof.culprit(federation),
            Self::Ordering(evidence) => evidence,
        };
        match evidence.verify(&federation.id().0, &roster(federation).ok()?)? {
            Verdict::Guilty(guardian) => Some(GuardianId(guardian)),
            Verdict::GuiltyIfInvalid { author, payload } => {
                is_invalid(federation, &payload, rng).then_some(GuardianId(author))
            }
        }
    }

    /// The present seat of the guardian that this convicts under the roster of its own time, whoever
    /// has left since. It is only for a proof that was checked in that time.
    pub(crate) fn culprit_since(
        &self,
        federation: &Federation,
        rng: &mut impl CryptoRng,
    ) -> Option<GuardianId> {
        federation
            .under_each_roster()
            .find_map(|then| federation.find(&then.guardian(self.culprit(&then, rng)?)?.identity))
    }

    /// The guardian, present or former, whose key this convicts, and the seat that it had.
    ///
    /// A leaver and f present cheats are f+1 of an earlier roster. So a witness counts only while it has
    /// its seat.
    pub fn convicted_key(
        &self,
        federation: &Federation,
        rng: &mut impl CryptoRng,
    ) -> Option<(GuardianId, Guardian)> {
        let witnesses = match self {
            Self::Statement(proof) => proof.witnesses(),
            Self::Checkpoint(proof) => proof.truth.signatures.iter().map(|it| it.0).collect(),
            Self::Ordering(_) | Self::Dealing(_) => Vec::new(),
        };
        federation.under_each_roster().find_map(|then| {
            let seat = self.culprit(&then, rng)?;
            let is_seated = |it| then.guardian(it).and_then(|it| federation.find(&it.identity));
            let counts = |it: &GuardianId| *it == seat || is_seated(*it).is_some();
            // A roster that has grown may have more cheats than it took witnesses before.
            let are_enough = witnesses.is_empty()
                || then.f() >= federation.f()
                || federation.committee().includes_honest(witnesses.len());
            (are_enough && witnesses.iter().all(counts))
                .then_some((seat, then.guardian(seat)?.clone()))
        })
    }

    /// A short name for the offence, for logs and metrics.
    pub fn offence(&self) -> &'static str {
        match self {
            Self::Statement(proof) => proof.offence(),
            Self::Ordering(Evidence::ForkedLane(_)) => "forked_lane",
            Self::Ordering(Evidence::DoubleVote(_) | Evidence::LaterDoubleVote(..)) => {
                "double_vote"
            }
            Self::Ordering(Evidence::InvalidBatch { .. }) => "invalid_batch",
            Self::Checkpoint(_) => FalseCheckpoint::OFFENCE,
            Self::Dealing(_) => "false_dealing",
        }
    }

    /// What the culprit did, for people. It follows the culprit's name in a sentence.
    pub fn deed(&self) -> &'static str {
        match self {
            Self::Statement(proof) => match **proof {
                Proof::BadShare { .. } => "signed for a share that its key did not make",
                Proof::FalseOutcome { .. } => "signed an outcome other than the certified one",
                Proof::FalseAbsence { .. } => "signed a read that leaves out an accepted request",
                Proof::Outvoted { .. } => "signed what more than f other guardians contradict",
                Proof::FalseEra { .. } => "signed in the name of an era that had not begun",
            },
            Self::Ordering(Evidence::ForkedLane(_)) => "signed two batches for one place",
            Self::Ordering(Evidence::DoubleVote(_) | Evidence::LaterDoubleVote(..)) => {
                "voted twice in one view: it cheated, or its disk was rolled back"
            }
            Self::Ordering(Evidence::InvalidBatch { .. }) => "signed a batch that is not valid",
            Self::Checkpoint(_) => "signed a checkpoint that more than f guardians contradict",
            Self::Dealing(_) => "dealt false key shares",
        }
    }
}

/// A proof that has been checked.
#[derive(Clone, Debug)]
pub struct Conviction {
    /// Who cheated.
    pub guardian: GuardianId,
    /// What shows it.
    pub misconduct: Arc<Misconduct>,
}

impl Conviction {
    pub(crate) fn charge(&self) -> (GuardianId, &'static str) {
        (self.guardian, self.misconduct.offence())
    }
}

/// Judges a batch on this thread, as a worker would, against the roster that the batch names.
///
/// Its author may know a roster, a keyset, a reserve or an era that we do not, so nothing that depends on one counts.
fn is_invalid(federation: &Federation, payload: &[u8], rng: &mut impl CryptoRng) -> bool {
    let Ok(batch) = decode::<LaneBatch>(payload) else { return true };
    let Some(then) = batch.under_its_roster(federation) else { return false };
    let verdicts = verify_entries(&then, batch.entries.iter(), rng).into_iter();
    batch.entries.iter().zip(verdicts).any(|pair| match pair {
        (_, Ok(_) | Err(Rejection::UnknownKeyset)) => false,
        // A later reserve may have signed it.
        (Entry::Excerpt(_) | Entry::Paid(_), Err(_)) => false,
        // An earlier roster may have signed it, which only the list of eras shows.
        (Entry::Amendment(step), Err(_)) => !matches!(**step, AmendmentStep::Succession(_)),
        (_, Err(_)) => true,
    })
}
