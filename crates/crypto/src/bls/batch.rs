//! Checking many signatures with one pairing for each key.
//!
//! Signatures are summed with secret random weights, so that errors cannot be made to cancel: a
//! bad sum passes with probability 2⁻⁶⁴. The pairing is blind to a part of small order, whatever
//! the weights. Checking a sum's subgroup would not do: a part of order 3 vanishes from it one
//! time in three, and guardians would disagree.

use rand_chacha::ChaCha20Rng;
use rand_core::{CryptoRng, SeedableRng};

use super::{
    BlindedMessage, Combined, EncodedPoint, Hint, PublicKey,
    backend::Backend,
    search::{Claims, Messages, Subgroup},
};

/// A key, a serial, and what is said to be the signature.
type Note<'a> = (&'a PublicKey, &'a [u8; 32], &'a EncodedPoint);

/// Whether [`PublicKey::verify`] accepts every item.
pub fn all_valid(items: &[Note], rng: &mut impl CryptoRng) -> bool {
    notes(items, &mut vec![None; items.len()]).all_valid(Backend::best(), fresh(rng))
}

/// The indices, ascending, of the items that [`PublicKey::verify`] refuses.
pub fn find_invalid(items: &[Note], rng: &mut impl CryptoRng) -> Vec<usize> {
    find_invalid_groups(items, &Vec::from_iter(0..items.len()), &mut vec![None; items.len()], rng)
}

/// The groups, ascending, that hold an item which [`PublicKey::verify`] refuses.
///
/// `groups` has each item's group. One that is all bad costs little more than one bad item.
/// `hints` has a place for each item's hint, and every one is right afterwards.
pub fn find_invalid_groups(
    items: &[Note],
    groups: &[usize],
    hints: &mut [Option<Hint>],
    rng: &mut impl CryptoRng,
) -> Vec<usize> {
    notes(items, hints).find_spoiled(Backend::best(), &|index| groups[index], fresh(rng))
}

/// Whether [`PublicKey::verify_blind`] accepts every item.
pub fn all_valid_blind(
    items: &[(&PublicKey, &BlindedMessage, &EncodedPoint)],
    rng: &mut impl CryptoRng,
) -> bool {
    let items = items.iter().map(|it| (it.0, it.1.encode(), it.2));
    blind(items, Subgroup::Each).all_valid(Backend::best(), fresh(rng))
}

/// The indices, ascending, of the items that [`PublicKey::verify_blind`] refuses.
pub fn find_invalid_blind(
    items: &[(&PublicKey, &BlindedMessage, &EncodedPoint)],
    rng: &mut impl CryptoRng,
) -> Vec<usize> {
    let items = items.iter().map(|it| (it.0, it.1.encode(), it.2));
    blind(items, Subgroup::Each).find_spoiled(Backend::best(), &|index| index, fresh(rng))
}

/// [`find_invalid_blind`], for messages whose subgroup someone else has checked, such as a quorum of
/// guardians. Each counts as if it had no part of small order, and fails if it is off the curve.
pub fn find_invalid_vouched(
    items: &[(&PublicKey, &EncodedPoint, &EncodedPoint)],
    rng: &mut impl CryptoRng,
) -> Vec<usize> {
    let claims = |subgroup| blind(items.iter().map(|it| (it.0, *it.1, it.2)), subgroup);
    if claims(Subgroup::TogetherTwice).all_valid(Backend::best(), fresh(rng)) {
        return Vec::new();
    }
    claims(Subgroup::Each).find_spoiled(Backend::best(), &|index| index, fresh(rng))
}

/// Whether [`find_invalid_vouched`] would find none, at less cost.
pub fn all_valid_combined(
    items: &[(&PublicKey, &EncodedPoint, &Combined)],
    rng: &mut impl CryptoRng,
) -> bool {
    let is_checked = items.iter().all(|item| item.2.is_member);
    let subgroup = if is_checked { Subgroup::Ignored } else { Subgroup::Together };
    let items = items.iter().map(|it| (it.0, *it.1, &it.2.point));
    blind(items, subgroup).all_valid(Backend::best(), fresh(rng))
}

pub(super) fn notes<'a>(items: &[Note<'a>], hints: &'a mut [Option<Hint>]) -> Claims<'a> {
    Claims {
        signed: items.iter().map(|item| (item.0, item.2)).collect(),
        messages: Messages::Serials(items.iter().map(|item| item.1).collect(), hints),
        subgroup: Subgroup::Ignored,
    }
}

pub(super) fn blind<'a>(
    items: impl Iterator<Item = (&'a PublicKey, EncodedPoint, &'a EncodedPoint)>,
    subgroup: Subgroup,
) -> Claims<'a> {
    let (signed, messages) = items.map(|item| ((item.0, item.2), item.1)).unzip();
    Claims { signed, messages: Messages::Points(messages), subgroup }
}

/// The caller's generator may cost a system call for each draw.
fn fresh(rng: &mut impl CryptoRng) -> ChaCha20Rng {
    ChaCha20Rng::from_rng(rng)
}
