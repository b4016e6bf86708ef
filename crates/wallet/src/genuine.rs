//! Checking that the mint has signed a token's notes. It takes no wallet, so any thread can do it.

use std::collections::BTreeSet;

use harbormint_crypto::bls;
use harbormint_protocol::{Amount, Federation, FederationId, Note, OwnedNote, Rejection, Token};

use crate::{Error, wallet::worth};

/// A token whose notes are all different, and signed by the mint. They may be spent all the same.
#[derive(Clone, Debug)]
pub struct GenuineToken {
    token: Token,
    amount: Amount,
}

impl GenuineToken {
    /// Takes a few milliseconds.
    pub fn verify(federation: &Federation, token: Token) -> Result<Self, Error> {
        if token.notes.iter().any(|OwnedNote { note, key }| note.serial.0 != key.public().0) {
            return Err(Rejection::BadWitness.into());
        }
        let amount = verify_notes(federation, token.federation, &token.plain_notes())?;
        Ok(Self { token, amount })
    }

    /// What it is worth.
    pub fn amount(&self) -> Amount {
        self.amount
    }

    /// The token itself.
    pub fn token(&self) -> &Token {
        &self.token
    }
}

/// What `notes` are worth, if they are all different and this mint has signed them.
pub(crate) fn verify_notes(
    federation: &Federation,
    from: FederationId,
    notes: &[Note],
) -> Result<Amount, Error> {
    if from != federation.id() {
        return Err(Error::OtherMint);
    }
    let (mut serials, mut signed) = (BTreeSet::new(), Vec::new());
    for note in notes {
        let keyset = federation
            .keyset(note.keyset)
            .ok_or_else(|| Error::UnknownKeyset(federation.amendments().0.len()))?;
        if !serials.insert(note.serial.ledger_key()) {
            return Err(Rejection::RepeatedInput.into());
        }
        signed.push((keyset.mint_key(note.denomination), &note.serial.0, &note.signature));
    }
    if signed.is_empty() {
        return Err(Rejection::NoInputs.into());
    }
    if !bls::all_valid(&signed, &mut rand::rng()) {
        return Err(Rejection::ForgedNote.into());
    }
    Ok(worth(notes)?)
}
