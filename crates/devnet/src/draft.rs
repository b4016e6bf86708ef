//! Requests made by hand, for doing what a wallet would not.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use harbormint_crypto::{bls::EncodedPoint, ed25519::SigningKey};
use harbormint_protocol::{
    Amount, Certificate, Cheque, Denomination, Deposit, Federation, Inputs, Memo, Note,
    OutputSecret, OwnedNote, Payee, Payout, Request, Root, Salt, Tag, Terms, Token,
};
use rand::{CryptoRng, RngExt};

/// Terms with fresh, random secrets behind them. Any field may be changed before it is signed.
pub struct Draft<'a> {
    /// What the request will ask for.
    pub terms: Terms,
    federation: &'a Federation,
    tag: SigningKey,
    salt: Salt,
    secrets: Vec<OutputSecret>,
}

impl<'a> Draft<'a> {
    /// Asks for notes of these denominations.
    pub fn new(
        federation: &'a Federation,
        wanted: impl IntoIterator<Item = Denomination>,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let secret = |denomination| OutputSecret::from_seed(denomination, &rng.random());
        let secrets: Vec<_> = wanted.into_iter().map(secret).collect();
        let tag = SigningKey::random(rng);
        let terms = Terms {
            tag: Tag::of(&tag),
            keyset: federation.active_keyset().id(),
            outputs: secrets.iter().map(OutputSecret::output).collect(),
            payout: None,
        };
        Self { terms, federation, tag, salt: Salt(rng.random()), secrets }
    }

    /// Asks for new notes like `notes`.
    pub fn replacing(
        federation: &'a Federation,
        notes: &[OwnedNote],
        rng: &mut impl CryptoRng,
    ) -> Self {
        Self::new(federation, notes.iter().map(|owned| owned.note.denomination), rng)
    }

    /// Asks for a payout as well.
    pub fn paying(mut self, payout: Payout) -> Self {
        self.terms.payout = Some(payout);
        self
    }

    /// The request that offers `notes` on these terms.
    pub fn spend(&self, notes: &[OwnedNote]) -> Arc<Request> {
        Arc::new(Request::spend(self.federation.id(), notes, self.terms.clone(), &self.tag))
    }

    /// The same for the kind of inputs that `offer` makes of them.
    pub fn spend_as(
        &self,
        notes: &[OwnedNote],
        offer: impl FnOnce(Vec<Note>, Salt) -> Inputs,
    ) -> Arc<Request> {
        let inputs = offer(notes.iter().map(|it| it.note).collect(), self.salt);
        let keys = [&self.tag].into_iter().chain(notes.iter().map(|it| &it.key));
        Arc::new(Request::signed(self.federation.id(), inputs, self.terms.clone(), keys))
    }

    /// The request that offers a deposit on these terms.
    pub fn claim(&self, deposit: Certificate<Deposit>, key: &SigningKey) -> Arc<Request> {
        Arc::new(Request::deposit(
            self.federation.id(),
            deposit,
            key,
            self.terms.clone(),
            &self.tag,
        ))
    }

    /// Unblinds the mint's signatures, and verifies each note.
    pub fn notes(&self, signatures: &[EncodedPoint]) -> Result<Vec<OwnedNote>> {
        ensure!(signatures.len() == self.secrets.len(), "each output needs one signature");
        let note = |(secret, signature): (&OutputSecret, _)| {
            let owned = secret.unblind(self.terms.keyset, signature).context("invalid point")?;
            owned.note.verify(self.federation)?;
            Ok(owned)
        };
        self.secrets.iter().zip(signatures).map(note).collect()
    }
}

/// A cheque that hands in `token`, and locks `amount` to a shop in the keyset of its first note.
///
/// Its memo tells the shop nothing, as in release 0.5.
pub fn cheque(token: &Token, payee: Payee, amount: Amount) -> Cheque {
    cheque_with(token, payee, amount, (Root(rand::random()), Memo(rand::random())))
}

/// The same with this root and this memo.
pub fn cheque_with(
    token: &Token,
    payee: Payee,
    amount: Amount,
    (root, memo): (Root, Memo),
) -> Cheque {
    let mut notes = token.notes.clone();
    notes.sort_unstable_by_key(|owned| owned.note.serial);
    let signed = |id: [u8; 32]| notes.iter().map(|it| (it.note, it.key.sign(&id))).collect();
    let unsigned = Cheque {
        payee,
        root,
        amount,
        keyset: notes[0].note.keyset,
        salt: Salt(rand::random()),
        memo,
        notes: signed([0; 32]),
    };
    Cheque { notes: signed(unsigned.summary().id(payee.federation).0), ..unsigned }
}
