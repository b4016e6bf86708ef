//! Both ends of giving a seat's key shares to its newcomer. It is a repair, for another key.

use std::{collections::BTreeMap, sync::Arc};

use harbormint_ceremony::rotation::Repair;
use harbormint_crypto::{bls::SecretKey, ed25519::SigningKey};
use harbormint_ledger::Replacement;
use harbormint_protocol::{AmendmentStep, Federation, KeysetId};

use super::Keyring;

/// This guardian's pieces, if the newcomer waits for them.
pub(super) fn help(keyring: &Keyring, replacement: &Replacement) -> Option<AmendmentStep> {
    let (federation, owner @ (me, _)) = (&*keyring.federation, keyring.owner());
    (replacement.helpers.contains(&me) && !replacement.pieces.contains_key(&me)).then_some(())?;
    let piece =
        |id: &KeysetId| repair(federation, replacement, *id).piece(owner, &keyring.shares(*id)?);
    let pieces = replacement.keysets.iter().map(piece).collect::<Option<_>>()?;
    Some(AmendmentStep::Pieces(replacement.order, replacement.number, Arc::new(pieces)))
}

/// The shares that the pieces give the newcomer with this `identity`, if all are true.
pub fn inherit(
    federation: &Federation,
    replacement: &Replacement,
    identity: &SigningKey,
) -> Option<BTreeMap<KeysetId, Vec<SecretKey>>> {
    (replacement.seating.identity == identity.public()).then_some(())?;
    let federation = &federation.under_roster(replacement.roster)?;
    let open = |(index, id): (usize, &KeysetId)| {
        let piece_of = |helper| replacement.pieces.get(&helper)?.get(index);
        let shares = repair(federation, replacement, *id).join(identity, piece_of)?;
        federation
            .keyset(*id)?
            .has_shares(replacement.seating.seat, &shares)
            .then_some((*id, shares))
    };
    replacement.keysets.iter().enumerate().map(open).collect()
}

fn repair<'a>(
    federation: &'a Federation,
    replacement: &'a Replacement,
    keyset: KeysetId,
) -> Repair<'a> {
    let (asker, recipient) = (replacement.seating.seat, replacement.seating.identity);
    Repair { federation, keyset, asker, recipient, helpers: &replacement.helpers }
}
