//! What makes an entry valid.

use std::sync::Arc;

use harbormint_protocol::{Entry, Federation, Rejection, Verified, VerifiedEntry, verify_all};
use rand_core::CryptoRng;

/// Checks `entries` together, and gives each the verdict that it would get alone.
pub fn verify_entries<'a>(
    federation: &Federation,
    entries: impl Iterator<Item = &'a Entry> + Clone,
    rng: &mut impl CryptoRng,
) -> Vec<Result<VerifiedEntry, Rejection>> {
    let verdicts = verify_all(federation, entries.clone().filter_map(Entry::request).cloned(), rng);
    with_requests(federation, entries, verdicts.into_iter())
}

/// Checks the entries that are no requests, given the `verdicts` on those that are.
pub(crate) fn with_requests<'a>(
    federation: &Federation,
    entries: impl Iterator<Item = &'a Entry>,
    mut verdicts: impl Iterator<Item = Result<Verified, Rejection>>,
) -> Vec<Result<VerifiedEntry, Rejection>> {
    let verify = |entry: &Entry| {
        let is_signed = match entry {
            Entry::Request(_) | Entry::Hinted(..) => {
                let verified = verdicts.next().expect("each request has a verdict")?;
                return Ok(VerifiedEntry::Request(Arc::new(verified)));
            }
            Entry::Paid(paid) => paid.verify(federation),
            Entry::Amendment(step) => step.verify(federation),
            Entry::Excerpt(excerpt) => excerpt.verify(federation),
            Entry::Adoption(step) => step.verify(federation),
            Entry::BlockKeys => true,
        };
        if is_signed {
            vouched(federation, std::slice::from_ref(entry)).remove(0)
        } else {
            Err(Rejection::BadWitness)
        }
    };
    entries.map(verify).collect()
}

/// Takes each entry's cryptography as checked, on the word of t guardians or of our own worker.
pub fn vouched(
    federation: &Federation,
    entries: &[Entry],
) -> Vec<Result<VerifiedEntry, Rejection>> {
    let requests = entries.iter().filter_map(Entry::request).cloned().collect();
    let mut requests = Verified::all_by_attesters(federation, requests).into_iter();
    let take = |entry: &Entry| {
        Ok(match entry {
            Entry::Request(_) | Entry::Hinted(..) => {
                VerifiedEntry::Request(Arc::new(requests.next().expect("each has a verdict")?))
            }
            Entry::Paid(paid) => VerifiedEntry::Paid(paid.requests[..].into()),
            Entry::Amendment(step) => VerifiedEntry::Amendment(step.clone()),
            Entry::Excerpt(excerpt) => VerifiedEntry::Excerpt(excerpt.clone()),
            Entry::Adoption(step) => VerifiedEntry::Adoption(step.clone()),
            Entry::BlockKeys => VerifiedEntry::BlockKeys,
        })
    };
    entries.iter().map(take).collect()
}

#[cfg(test)]
mod tests {
    use harbormint_protocol::{
        Adoption, AdoptionStep, Approval, Carried, Excerpt, Finding, JournalHead, Motion, Nonce,
        Paid, RequestId, ReserveCursor,
    };

    use super::*;
    use crate::fixtures::{DEALT, forged, rng, sound};

    fn paid(by_reserve: bool) -> Entry {
        let key = if by_reserve { &DEALT.reserve } else { &DEALT.guardians[0].identity };
        Entry::Paid(Paid::sign(key, DEALT.federation.id(), vec![RequestId([1; 32])]))
    }

    /// What the verdicts would have the ledger apply.
    fn verify(entries: &[Entry]) -> Vec<Option<Entry>> {
        let entry = |verified| match verified {
            VerifiedEntry::Request(verified) => Entry::Request(verified.request().clone()),
            VerifiedEntry::Amendment(step) => Entry::Amendment(step),
            VerifiedEntry::Excerpt(excerpt) => Entry::Excerpt(excerpt),
            VerifiedEntry::Adoption(step) => Entry::Adoption(step),
            VerifiedEntry::BlockKeys => Entry::BlockKeys,
            VerifiedEntry::Paid(requests) => {
                Entry::Paid(Paid::sign(&DEALT.reserve, DEALT.federation.id(), requests.to_vec()))
            }
        };
        let verdicts = verify_entries(&DEALT.federation, entries.iter(), &mut rng()).into_iter();
        verdicts.map(|verdict| verdict.ok().map(entry)).collect()
    }

    #[test]
    fn a_payout_counts_as_made_only_on_the_word_of_the_reserve() {
        assert_eq!(verify(&[paid(true), paid(false)]), [Some(paid(true)), None]);
    }

    #[test]
    fn only_the_reserve_moves_the_pin_and_only_t_operators_replace_it() {
        let (federation, head) = (&DEALT.federation, JournalHead::EMPTY.then(&0));
        let is_valid = |entry| verify(&[entry])[0].is_some();
        let moved = |key| {
            let (asked, finding) =
                ((Nonce([0; 32]), ReserveCursor::default()), Finding::Extends(Vec::new()));
            Entry::Excerpt(Excerpt::sign(key, federation.id(), asked, head, finding).into())
        };
        assert_eq!(
            [&DEALT.reserve, &DEALT.guardians[0].identity].map(moved).map(is_valid),
            [true, false]
        );

        let adopted = |operators| {
            let motion = Motion::Adopt(Adoption { generation: None, credits: 0, head });
            let approvals = federation.guardian_ids().zip(&DEALT.guardians).map(|(id, keys)| {
                (
                    id,
                    0,
                    Approval::sign(&keys.identity, federation.id(), id, 0, Some(motion.clone()))
                        .signature,
                )
            });
            let carried = Carried { approvals: approvals.take(operators).collect(), motion };
            Entry::Adoption(AdoptionStep::Carried(carried).into())
        };
        assert_eq!([federation.t(), federation.t() - 1].map(adopted).map(is_valid), [true, false]);
    }

    #[test]
    fn an_entry_gets_the_same_verdict_beside_any_others() {
        let valid = [sound(1), paid(true)].map(|entry| (entry.clone(), Some(entry)));
        let cases = [valid, [forged(2), paid(false)].map(|entry| (entry, None))].concat();
        for number in 0..cases.len().pow(3) {
            let case = |place| cases[number / cases.len().pow(place) % cases.len()].clone();
            let (entries, verdicts): (Vec<_>, Vec<_>) = (0..3).map(case).unzip();
            assert!(verify(&entries) == verdicts, "case {number}");
        }
    }
}
