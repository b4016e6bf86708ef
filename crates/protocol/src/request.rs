//! The one shape of request that reissues, deposits and redeems: inputs for outputs and a fee.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::{
    bls::EncodedPoint,
    byte_array,
    ed25519::{PublicKey, Signature, SigningKey},
};

use crate::{
    Amount, Certificate, Denomination, Deposit, Digest, FederationId, KeysetId, LedgerKey, Note,
    NoticeMac, Overflow, OwnedNote, Payout, Rejection, RestoreNotice, Salt, Tag, TrySum, decode,
    hash, limits::REQUEST_BYTES_MAX, names,
};

/// A request as it travels. Nothing about it is known until it is [`Verified`](crate::Verified).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Request {
    /// What is handed in.
    pub inputs: Inputs,
    /// What is asked for in return.
    pub terms: Terms,
    /// Signatures on the request id, one by each of [`Request::signers`].
    pub witnesses: Vec<Signature>,
}

/// What a request hands in.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Inputs {
    /// Notes to spend.
    Notes(Vec<Note>),
    /// A transfer to the mint that t guardians have seen.
    Deposit(Certificate<Deposit>),
    /// Notes to spend, and random bytes that keep anyone else from making the same request.
    ///
    /// Two devices on one seed would otherwise both take one receipt for their own. The salt counts
    /// only in the [digest](Self::digest), which a record keeps, so a restore need not know it.
    Salted(Vec<Note>, Salt),
    /// The same for notes that another device on this seed may hold. It files a [`RestoreNotice`].
    Restoring(Vec<Note>, Salt, NoticeMac),
    /// Notes, a salt, and a [`Memo`] for the ledger to keep.
    WithMemo(Vec<Note>, Salt, Memo),
    /// The same, and a second tag that the request uses up, and under which the memo is kept too.
    ///
    /// So one request can take a tag that a payment fixes, and one that a restore will ask for.
    WithSecondTag(Vec<Note>, Salt, Memo, Tag),
}

/// What a request asks for.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    /// Where the request's record is filed. A tag serves one accepted request.
    pub tag: Tag,
    /// The keyset of the new notes.
    pub keyset: KeysetId,
    /// The new notes.
    pub outputs: Vec<Output>,
    /// What leaves the mint, in a redemption.
    pub payout: Option<Payout>,
}

/// A note to be signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Output {
    /// What it will be worth.
    pub denomination: Denomination,
    /// Its serial, hashed to the curve and blinded.
    pub blinded: EncodedPoint,
}

/// Exactly what a request id commits to. It is enough for collecting an accepted request's shares.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// See [`Inputs::digest`].
    pub inputs_digest: Digest,
    /// What the request asked for.
    pub terms: Terms,
}

byte_array! {
    /// Names a request by what it does. Signatures are left out, since others can alter them.
    pub struct RequestId([u8; 32]);
}

byte_array! {
    /// Bytes that a wallet has encrypted for its own restore. The ledger keeps them under the tag.
    pub struct Memo([u8; 56]);
}

impl Request {
    /// Makes a request that spends `notes`. `tag` is the key behind the tag in `terms`.
    pub fn spend(
        federation: FederationId,
        notes: &[OwnedNote],
        terms: Terms,
        tag: &SigningKey,
    ) -> Self {
        let inputs = Inputs::Notes(notes.iter().map(|owned| owned.note).collect());
        let keys = [tag].into_iter().chain(notes.iter().map(|owned| &owned.key));
        Self::signed(federation, inputs, terms, keys)
    }

    /// Makes a request that turns a deposit into notes.
    pub fn deposit(
        federation: FederationId,
        deposit: Certificate<Deposit>,
        claim: &SigningKey,
        terms: Terms,
        tag: &SigningKey,
    ) -> Self {
        Self::signed(federation, Inputs::Deposit(deposit), terms, [tag, claim])
    }

    /// Reads a request from a client.
    pub fn decode(bytes: &[u8]) -> Result<Self, Rejection> {
        if bytes.len() > REQUEST_BYTES_MAX {
            return Err(Rejection::TooLarge);
        }
        decode(bytes)
    }

    /// The request's name.
    pub fn id(&self, federation: FederationId) -> RequestId {
        self.terms.id(federation, self.inputs.digest())
    }

    /// The request without its inputs and witnesses.
    pub fn summary(&self) -> Summary {
        Summary { inputs_digest: self.inputs.digest(), terms: self.terms.clone() }
    }

    /// What the request leaves to the mint: its inputs, less its outputs and its payout.
    pub fn fee(&self) -> Result<Amount, Overflow> {
        self.inputs.amount()?.try_sub(self.terms.amount()?)
    }

    /// What its acceptance adds to the list of restore notices.
    pub fn restore_notice(&self) -> Option<RestoreNotice> {
        let Inputs::Restoring(_, _, mac) = self.inputs else { return None };
        Some(RestoreNotice { id: self.terms.tag.notice_id(), mac })
    }

    /// The keys that must sign the id: the tag, each note's serial or the deposit's claim key, and any second tag.
    pub fn signers(&self) -> Vec<PublicKey> {
        self.signer_keys().collect()
    }

    pub(crate) fn signer_keys(&self) -> impl Iterator<Item = PublicKey> {
        let serials = self.inputs.notes().iter().map(|note| PublicKey(note.serial.0));
        let claim = if let Inputs::Deposit(it) = &self.inputs { Some(it.fact.claim) } else { None };
        let last = claim.or(self.inputs.second_tag().map(|tag| PublicKey(tag.0)));
        [PublicKey(self.terms.tag.0)].into_iter().chain(serials).chain(last)
    }

    /// Makes any request. `keys` are those of its [`signers`](Self::signers).
    pub fn signed<'a>(
        federation: FederationId,
        inputs: Inputs,
        terms: Terms,
        keys: impl IntoIterator<Item = &'a SigningKey>,
    ) -> Self {
        let id = terms.id(federation, inputs.digest());
        Self { inputs, terms, witnesses: keys.into_iter().map(|key| key.sign(&id.0)).collect() }
    }
}

impl Inputs {
    /// A hash of what is handed in, without the signatures that show it to be genuine.
    pub fn digest(&self) -> Digest {
        let (domain, named) = self.preimage();
        hash(domain, &named)
    }

    /// The notes handed in, of which a deposit has none.
    pub fn notes(&self) -> &[Note] {
        match self {
            Self::Notes(notes)
            | Self::Salted(notes, _)
            | Self::Restoring(notes, ..)
            | Self::WithMemo(notes, ..)
            | Self::WithSecondTag(notes, ..) => notes,
            Self::Deposit(_) => &[],
        }
    }

    /// What the ledger is to keep beside the record.
    pub fn memo(&self) -> Option<Memo> {
        match self {
            Self::WithMemo(_, _, memo) | Self::WithSecondTag(_, _, memo, _) => Some(*memo),
            _ => None,
        }
    }

    /// The tag that acceptance uses up besides the request's own.
    pub fn second_tag(&self) -> Option<Tag> {
        if let Self::WithSecondTag(.., tag) = self { Some(*tag) } else { None }
    }

    /// What acceptance adds to the spent set.
    pub fn ledger_keys(&self) -> Vec<LedgerKey> {
        match self {
            Self::Notes(notes)
            | Self::Salted(notes, _)
            | Self::Restoring(notes, ..)
            | Self::WithMemo(notes, ..)
            | Self::WithSecondTag(notes, ..) => {
                notes.iter().map(|note| note.serial.ledger_key()).collect()
            }
            Self::Deposit(deposit) => vec![deposit.fact.transfer.ledger_key()],
        }
    }

    /// What the inputs are worth.
    pub fn amount(&self) -> Result<Amount, Overflow> {
        match self {
            Self::Notes(notes)
            | Self::Salted(notes, _)
            | Self::Restoring(notes, ..)
            | Self::WithMemo(notes, ..)
            | Self::WithSecondTag(notes, ..) => {
                notes.iter().map(|note| note.denomination.amount()).try_sum()
            }
            Self::Deposit(deposit) => Ok(deposit.fact.amount),
        }
    }
}

impl Deposit {
    /// The [`Inputs::digest`] of any request that claims this deposit.
    pub fn digest(&self) -> Digest {
        hash(names::DEPOSIT_DOMAIN, self)
    }
}

impl Terms {
    /// The id of the request that offers these inputs on these terms.
    pub fn id(&self, federation: FederationId, inputs_digest: Digest) -> RequestId {
        RequestId(hash(names::REQUEST_DOMAIN, &(federation, inputs_digest, self)).0)
    }

    /// What the new notes are worth.
    pub fn issued(&self) -> Result<Amount, Overflow> {
        self.outputs.iter().map(|output| output.denomination.amount()).try_sum()
    }

    /// What the new notes and the payout are worth.
    pub fn amount(&self) -> Result<Amount, Overflow> {
        self.issued()?.try_add(self.payout.map_or(Amount::ZERO, |payout| payout.amount))
    }
}

impl Summary {
    /// The id of the request that this sums up.
    pub fn id(&self, federation: FederationId) -> RequestId {
        self.terms.id(federation, self.inputs_digest)
    }
}
