//! The only place where a key share is used.
//!
//! Shares are deterministic, so they are made again on request and never stored.

use harbormint_crypto::bls::{self, BlindedMessage, EncodedPoint, Outcome};
use harbormint_protocol::{ShareForm, Terms};
use rand_core::Rng;

use crate::Keys;

/// One request's shares. There are none if we hold no share of its keyset, or if an output is no
/// valid point, for which t guardians must have vouched falsely.
pub(crate) type Signed = Option<Vec<EncodedPoint>>;

/// What has come of one task's outputs.
pub(crate) struct Outputs {
    pub outcomes: Vec<Outcome>,
    is_wanted: bool,
}

impl Outputs {
    pub fn shares(&self) -> Signed {
        let share = |it: &_| if let Outcome::Signed(share) = it { Some(*share) } else { None };
        self.is_wanted.then(|| self.outcomes.iter().map(share).collect())?
    }
}

/// Checks the outputs of each task that has terms, and signs those that name a form.
pub(crate) fn check_and_sign(
    keys: &Keys,
    tasks: &[Option<(&Terms, Option<ShareForm>)>],
    rng: &mut impl Rng,
) -> Vec<Outputs> {
    let mut items = Vec::new();
    for &(terms, sign) in tasks.iter().flatten() {
        let key = |denomination| keys.share(sign?, terms.keyset, denomination);
        items.extend(terms.outputs.iter().map(|it| (key(it.denomination), &it.blinded)));
    }
    let outcomes = bls::check_and_sign(&items);

    // A wrong share would convict us. A fault in the vector code or the processor stops us instead.
    let signed = (0..items.len()).filter(|index| matches!(outcomes[*index], Outcome::Signed(_)));
    let signed: Vec<_> = signed.collect();
    if let Some(spot) = (rng.next_u32() as usize).checked_rem(signed.len()) {
        let (key, point) = items[signed[spot]];
        let again = key.zip(BlindedMessage::decode(point));
        let again = again.map(|(key, message)| Outcome::Signed(bls::sign_plainly(key, &message)));
        assert!(again == Some(outcomes[signed[spot]]), "this machine computes wrong shares");
    }

    let mut outcomes = outcomes.into_iter();
    let own = |task: &Option<(&Terms, Option<_>)>| Outputs {
        outcomes: outcomes.by_ref().take(task.map_or(0, |it| it.0.outputs.len())).collect(),
        is_wanted: task.is_some_and(|it| it.1.is_some()),
    };
    tasks.iter().map(own).collect()
}

#[cfg(test)]
mod tests {
    use harbormint_protocol::KeysetId;

    use super::*;
    use crate::fixtures::{keys, reissue, rng};

    #[test]
    fn a_request_that_cannot_be_signed_gets_no_shares_and_its_neighbours_get_theirs() {
        let [mut bad, mut foreign, good] = [1, 2, 3].map(|number| reissue(number).terms.clone());
        bad.outputs[0].blinded = EncodedPoint([0; 96]);
        foreign.keyset = KeysetId(Default::default());

        let sign = |all: &[&Terms]| {
            let tasks: Vec<_> = all.iter().map(|it| Some((*it, Some(ShareForm::Plain)))).collect();
            check_and_sign(&keys(), &tasks, &mut rng())
                .iter()
                .map(Outputs::shares)
                .collect::<Vec<_>>()
        };
        let alone = sign(&[&good]).remove(0);
        assert!(alone.is_some());
        assert_eq!(sign(&[&bad, &foreign, &good]), [None, None, alone]);
    }
}
