//! How a newcomer comes by its key shares. In a leaver's seat it is a repair, for another key.
//! In a further seat it is one more recipient of a resharing, which the guardians' `rotator` deals.

use std::{collections::BTreeMap, sync::Arc};

use harbormint_ceremony::rotation::{Commitments, Repair};
use harbormint_crypto::{agreement::SharedSecret, bls::SecretKey, ed25519::SigningKey};
use harbormint_ledger::{Replacement, Sharing};
use harbormint_protocol::{AmendmentStep, Disclosure, Federation, KeysetId, Plea};

use super::Keyring;

/// This guardian's pieces, if the newcomer waits for them.
pub(super) fn help(keyring: &Keyring, replacement: &Replacement) -> Option<AmendmentStep> {
    let (federation, owner @ (me, _)) = (&*keyring.federation, keyring.owner());
    (replacement.helpers.contains(&me) && !replacement.pieces.contains_key(&me)).then_some(())?;
    let piece =
        |id: &KeysetId| repair(federation, replacement, *id)?.piece(owner, &keyring.shares(*id)?);
    let pieces = replacement.keysets.iter().map(piece).collect::<Option<_>>()?;
    Some(AmendmentStep::Pieces(replacement.order, replacement.number, Arc::new(pieces)))
}

/// The shares that the pieces give the newcomer with this `identity`, if all are true.
pub fn inherit(
    federation: &Federation,
    replacement: &Replacement,
    identity: &SigningKey,
) -> Option<BTreeMap<KeysetId, Vec<SecretKey>>> {
    replacement.seating.brings(&identity.public()).then_some(())?;
    let federation = &federation.under_roster(replacement.roster)?;
    let open = |(index, id): (usize, &KeysetId)| {
        let piece_of = |helper| replacement.pieces.get(&helper)?.get(index);
        let repair = repair(federation, replacement, *id)?;
        let shares = repair.join(identity, piece_of)?;
        federation.are_shares(*id, repair.asker, &shares).then_some((*id, shares))
    };
    replacement.keysets.iter().enumerate().map(open).collect()
}

/// What the newcomer with this `identity` has to say of a resharing, once that has all its dealings.
///
/// It says nothing of a false public part, which the guardians find themselves.
pub fn judge(federation: &Federation, sharing: &Sharing, identity: &SigningKey) -> Option<Plea> {
    (sharing.dealings.len() == federation.t()).then_some(())?;
    let place = sharing.place_of(federation, &identity.public())?;
    for dealing in &sharing.dealings {
        let public = dealing.verify(federation).then(|| Commitments::of(dealing, federation))??;
        let (dealer, ephemeral) = (dealing.body.dealer, &dealing.body.ephemeral);
        if !public.cover(dealing, place, &SharedSecret::new(identity, ephemeral)?) {
            return Some(Plea::Complain(
                sharing.attempt,
                dealer,
                Disclosure::new(identity, ephemeral)?,
            ));
        }
    }
    Some(Plea::Accept(sharing.attempt))
}

fn repair<'a>(
    federation: &'a Federation,
    replacement: &'a Replacement,
    keyset: KeysetId,
) -> Option<Repair<'a>> {
    let Replacement { seating, helpers, .. } = replacement;
    let (asker, recipient) = (seating.leaver()?, seating.newcomer()?.identity);
    Some(Repair { federation, keyset, asker, recipient, helpers })
}
