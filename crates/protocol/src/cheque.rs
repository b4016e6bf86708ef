//! Payments under a tag that their request fixes, so that the ledger takes one. `docs/payments.md` has the rules.

use std::array;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::{
    byte_array,
    ed25519::{PublicKey, Signature, SigningKey},
    tweak::BaseKey,
};

use crate::{
    Amount, Denomination, Digest, Inputs, KeysetId, LockedSecret, Memo, Note, Payee, Request, Salt,
    Summary, Tag, Terms, hash, payment::token_id,
};

byte_array! {
    /// What a payer's words give for one request's address. Its tag and its locked notes follow from it.
    pub struct Root([u8; 32]);
}

/// Travels behind a token that answers a request in person, so that its payee can use the request's tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TokenRoot {
    /// That of the request's address.
    pub salt: Salt,
    /// The same.
    pub key: PublicKey,
    /// The payer's for that address.
    pub root: Root,
}

/// A signed request that locks notes to a shop, and lacks only the shop's signature for its tag.
///
/// It holds no note's secret, so the shop can take the money in no other way.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cheque {
    /// The address in the shop's request. Its key is the tag.
    pub payee: Payee,
    /// What the locked notes follow from.
    pub root: Root,
    /// What they are worth.
    pub amount: Amount,
    /// Which keys are to sign them.
    pub keyset: KeysetId,
    /// That of the request's inputs.
    pub salt: Salt,
    /// The same.
    pub memo: Memo,
    /// What it hands in, each with its witness. Not yet verified.
    pub notes: Vec<(Note, Signature)>,
}

impl Root {
    /// What the payer's one-time key and the payee's key agree on. Either is `own`.
    pub fn agreed(own: &SigningKey, other: &BaseKey) -> Self {
        Self(hash("harbormint/1/payment-root", &*other.shared_with(own)).0)
    }

    /// Signs for the tag of a payment in person.
    pub fn tag_key(&self) -> SigningKey {
        SigningKey::from_seed(hash("harbormint/1/payment-tag", self).0)
    }

    /// The secrets of a lock's outputs. Its record in the ledger holds the last three arguments.
    pub fn locked(
        &self,
        payee: &Payee,
        inputs_digest: Digest,
        keyset: KeysetId,
        denominations: impl IntoIterator<Item = Denomination>,
    ) -> Vec<LockedSecret> {
        let secret = |(index, denomination): (u32, _)| {
            let seed = hash("harbormint/1/payment-output", &(self, inputs_digest, index));
            LockedSecret::from_seed(payee, keyset, denomination, &seed.0)
        };
        (0..).zip(denominations).map(secret).collect()
    }
}

impl Cheque {
    /// The secrets that unblind its new notes, in the order of its outputs.
    pub fn secrets(&self) -> Vec<LockedSecret> {
        let mut denominations = Vec::from_iter(self.amount.denominations());
        denominations.sort_unstable();
        self.root.locked(&self.payee, self.inputs().digest(), self.keyset, denominations)
    }

    /// What its request asks for, which the witnesses do not change.
    pub fn summary(&self) -> Summary {
        let outputs = self.secrets().iter().map(LockedSecret::output).collect();
        let terms = Terms { tag: self.payee.tag(), keyset: self.keyset, outputs, payout: None };
        Summary { inputs_digest: self.inputs().digest(), terms }
    }

    /// The request that cashes it, if `key` is the secret behind its payee. It is yet to be verified.
    pub fn endorse(&self, key: &SigningKey) -> Request {
        let summary = self.summary();
        let own = key.sign(&summary.id(self.payee.federation).0);
        let witnesses = [own].into_iter().chain(self.notes.iter().map(|(_, it)| *it)).collect();
        Request { inputs: self.inputs(), terms: summary.terms, witnesses }
    }

    /// The notes that it hands in.
    pub fn plain_notes(&self) -> Vec<Note> {
        self.notes.iter().map(|(note, _)| *note).collect()
    }

    /// The [id](crate::Token::id) of a token with the same notes, which a shop signs for.
    pub fn token_id(&self) -> Digest {
        token_id(self.notes.iter().map(|(note, _)| note.serial))
    }

    fn inputs(&self) -> Inputs {
        Inputs::WithMemo(self.plain_notes(), self.salt, self.memo)
    }
}

impl Payee {
    /// The tag of a payment to a shop's request with this address.
    pub fn tag(&self) -> Tag {
        Tag(self.key.encode().0)
    }
}

impl Salt {
    /// This salt, with its last 4 bytes made the mark of a shop that takes cheques.
    pub fn marked(self) -> Self {
        let head: [u8; 12] = array::from_fn(|at| self.0[at]);
        let Digest(mark) = hash("harbormint/1/takes-cheques", &head);
        Self(array::from_fn(|at| head.get(at).copied().unwrap_or_else(|| mark[at - head.len()])))
    }

    /// Whether it has that mark.
    pub fn is_marked(self) -> bool {
        self == self.marked()
    }
}
