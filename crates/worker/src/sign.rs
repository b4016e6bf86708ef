//! The only place where a key share is used.
//!
//! Shares are deterministic, so they are made again on request and never stored.

use std::borrow::Cow;

use harbormint_crypto::bls::{self, BlindedMessage, EncodedPoint};
use harbormint_protocol::Terms;
use rand_core::Rng;

use crate::Keys;

/// One request's shares. There are none if we hold no share of its keyset, or if an output is no
/// valid point, for which t guardians must have vouched falsely.
pub(crate) type Signed = Option<Vec<EncodedPoint>>;

/// Each request comes with its outputs as points, if this process has checked them already.
pub(crate) fn shares<'a>(
    keys: &Keys,
    requests: impl Iterator<Item = (&'a Terms, Option<&'a [BlindedMessage]>)>,
    rng: &mut impl Rng,
) -> Vec<Signed> {
    let requests = check_outputs(requests.collect());
    let mut pairs = Vec::new();
    let mut pair = |(terms, blinded): &'_ (&Terms, Points<'_>)| {
        let shares = terms.outputs.iter().map(|it| keys.share(terms.keyset, it.denomination));
        pairs.extend(shares.collect::<Option<Vec<_>>>()?.into_iter().zip(blinded.iter().copied()));
        Some(terms.outputs.len())
    };
    let counts: Vec<_> = requests.iter().map(|request| pair(request.as_ref()?)).collect();
    let pairs: Vec<_> = pairs.iter().map(|(key, message)| (*key, message)).collect();
    let shares = bls::sign_all(&pairs);
    // A wrong share would convict us. A fault in the vector code or the processor stops us instead.
    if let Some(spot) = (rng.next_u32() as usize).checked_rem(pairs.len()) {
        let (key, message) = pairs[spot];
        assert!(
            shares[spot] == bls::sign_plainly(key, message),
            "this machine computes wrong shares"
        );
    }
    let mut shares = shares.into_iter();
    counts.into_iter().map(|count| Some(shares.by_ref().take(count?).collect())).collect()
}

type Points<'a> = Cow<'a, [BlindedMessage]>;

/// A key share never touches a point that this process has not checked itself.
fn check_outputs<'a>(
    requests: Vec<(&'a Terms, Option<&'a [BlindedMessage]>)>,
) -> Vec<Option<(&'a Terms, Points<'a>)>> {
    let unchecked = requests.iter().filter(|(_, checked)| checked.is_none());
    let points: Vec<_> =
        unchecked.flat_map(|(terms, _)| &terms.outputs).map(|o| o.blinded).collect();
    let mut decoded = BlindedMessage::decode_all(&points).into_iter();
    let complete = |(terms, checked): (&'a Terms, Option<_>)| match checked {
        Some(checked) => Some((terms, Cow::Borrowed(checked))),
        None => {
            // All its points are taken, also after a bad one, or the next request would get them.
            let own: Vec<_> = decoded.by_ref().take(terms.outputs.len()).collect();
            Some((terms, own.into_iter().collect::<Option<_>>()?))
        }
    };
    requests.into_iter().map(complete).collect()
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

        let sign = |all: &[&Terms]| shares(&keys(), all.iter().map(|it| (*it, None)), &mut rng());
        let alone = sign(&[&good]).remove(0);
        assert!(alone.is_some());
        assert_eq!(sign(&[&bad, &foreign, &good]), [None, None, alone]);
    }
}
