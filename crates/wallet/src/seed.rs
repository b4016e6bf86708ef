//! Every secret of a wallet follows from its 12 words.

use std::array;

use bip39::Mnemonic;
use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::{ed25519::SigningKey, tweak::BaseKey};
use harbormint_protocol::{
    Amount, Denomination, Digest, FederationId, KeysetId, LockedSecret, Memo, Nonce, NoticeId,
    NoticeMac, OutputSecret, Payee, PaymentRequest, RequestId, Root, Salt, Tag, decode, encode,
};
use rand::CryptoRng;
use rayon::prelude::*;
use zeroize::Zeroizing;

use crate::{limits::THREAD_KEYS_MIN, operation::Place, operations::slots::Slot};

/// 12 English BIP39 words.
#[derive(Clone)]
pub struct Seed(Mnemonic);

/// A seed's secrets at one federation. They say nothing about its secrets at another.
pub struct Keys {
    root: Zeroizing<[u8; 32]>,
    federation: FederationId,
}

/// What a memo holds: a payee's address, or a request's tag that the member claims.
///
/// A restore follows it to the records that are outside the series.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pointer {
    /// The address's salt. Beside a tag it is a [stamp](Keys::stamp), or zeros.
    pub salt: Salt,
    /// The address's key, or the tag.
    pub key: Tag,
    /// The memo's nonce, where that counts: a payer's pointer has [its request's](Keys::pointer_for).
    #[borsh(skip)]
    pub nonce: MemoNonce,
}

/// The first bytes of a memo, and of its request's salt. Zeros leave them to chance.
pub(crate) type MemoNonce = [u8; 8];

impl Pointer {
    const BLANK: Self = Self::to_tag(Tag([0; 32]));

    /// What a lock in the series says.
    pub fn to_payee(payee: &Payee) -> Self {
        Self { salt: payee.salt, key: payee.tag(), nonce: [0; 8] }
    }

    /// A payee's, before it has taken a token.
    pub const fn to_tag(key: Tag) -> Self {
        Self { salt: Salt([0; 16]), key, nonce: [0; 8] }
    }

    /// What a token for the bearer, or a redemption, says under the `tag` of its key, and a
    /// take-back under its token's return tag.
    pub(crate) fn of_payment(amount: Amount, key: Tag) -> Self {
        Self { salt: Salt(u128::from(amount.0).to_le_bytes()), ..Self::to_tag(key) }
    }

    /// The amount of that payment, if this is such a memo. A stamp is far larger than any.
    pub(crate) fn payment_amount(self) -> Option<Amount> {
        u64::try_from(u128::from_le_bytes(self.salt.0)).ok().map(Amount)
    }

    /// The address, if it could be one.
    pub(crate) fn payee(self, federation: FederationId) -> Option<Payee> {
        decode(&encode(&(federation, self))).ok().filter(|_| self.salt != Self::BLANK.salt)
    }

    /// Its key, if that is a tag. To ask for any other would show the guardians whom the member has paid.
    pub(crate) fn tag(self) -> Option<Tag> {
        (self.salt.is_marked() || self.salt == Self::BLANK.salt).then_some(self.key)
    }
}

impl Seed {
    /// New words.
    pub fn random(rng: &mut impl CryptoRng) -> Self {
        let mut entropy = Zeroizing::new([0; 16]);
        rng.fill_bytes(&mut *entropy);
        Self(Mnemonic::from_entropy(&*entropy).expect("16 bytes make 12 words"))
    }

    /// Reads words, if their checksum is right.
    pub fn from_words(words: &str) -> Option<Self> {
        Mnemonic::parse(words).ok().map(Self)
    }

    /// The words, with spaces between them.
    pub fn words(&self) -> Zeroizing<String> {
        Zeroizing::new(self.0.to_string())
    }

    /// How many words there are. Only a wallet that was made from another program's has more than 12.
    pub fn word_count(&self) -> usize {
        self.0.word_count()
    }

    /// The secrets for use at `federation`.
    pub fn keys(&self, federation: FederationId) -> Keys {
        let seed = Zeroizing::new(self.0.to_seed(""));
        Keys { root: Zeroizing::new(blake3::derive_key("harbormint/1/wallet", &*seed)), federation }
    }
}

impl Keys {
    /// Owns the member's standing account at the reserve.
    pub fn account(&self) -> SigningKey {
        SigningKey::from_seed(*self.derive("account", ()))
    }

    /// Owns the account to which the request with this inputs digest pays the member.
    pub fn payout(&self, inputs_digest: Digest) -> SigningKey {
        SigningKey::from_seed(*self.derive("payout", inputs_digest))
    }

    /// The MAC by which devices on these words know a restore notice.
    pub fn notice(&self, id: NoticeId) -> NoticeMac {
        let mac = self.derive("restore-notice", id);
        NoticeMac(array::from_fn(|at| mac[at]))
    }

    /// The memo of the request with this salt. Without the words it is random bytes.
    pub fn memo(&self, Salt(salt): Salt, pointer: Option<Pointer>) -> Memo {
        let plain = [&salt[..8], &encode(&pointer.unwrap_or(Pointer::BLANK))].concat();
        Memo(self.mask(array::from_fn(|at| plain[at])))
    }

    /// What a memo of these words points to, unless it is blank.
    pub fn read_memo(&self, Memo(memo): Memo) -> Option<Pointer> {
        decode(&self.mask(memo)[8..]).ok().filter(|it| *it != Pointer::BLANK)
    }

    /// A payer's pointer. Its nonce sets apart the roots of requests that have one address.
    pub fn pointer_for(&self, request: &PaymentRequest) -> Pointer {
        let nonce = self.derive("payment-nonce", request.digest());
        Pointer {
            nonce: array::from_fn(|at| nonce[at]),
            ..Pointer::to_payee(&request.terms().payee)
        }
    }

    /// What the payment of `request` follows from, on every device of these words.
    pub fn root_of(&self, request: &PaymentRequest) -> Root {
        self.root(&request.terms().payee, self.pointer_for(request).nonce)
    }

    /// The same from what its pointer holds.
    pub(crate) fn root(&self, payee: &Payee, nonce: MemoNonce) -> Root {
        Root::agreed(&self.one_time_key(payee, nonce), &payee.key)
    }

    /// What the lock or the cheque that pays `request` says in its memo: the salt, and the key that gives the payee the root.
    pub fn pointer_for_payee(&self, request: &PaymentRequest) -> Pointer {
        let (payee, nonce) = (&request.terms().payee, self.pointer_for(request).nonce);
        Pointer { key: Tag::of(&self.one_time_key(payee, nonce)), ..Pointer::to_payee(payee) }
    }

    fn one_time_key(&self, payee: &Payee, nonce: MemoNonce) -> SigningKey {
        SigningKey::from_seed(*self.derive("payment", (payee, nonce)))
    }

    /// The slot with this index in a block.
    pub fn slot(&self, block: u64, index: u64) -> Slot {
        let slot = self.derive("slot", (block, index));
        array::from_fn(|at| slot[at])
    }

    /// The secrets of whoever knows a slot: its [tags](Self::tag), and the [memos](Self::memo) under them.
    pub fn of_slot(federation: FederationId, slot: Slot) -> Self {
        Self { root: Zeroizing::new(blake3::derive_key("harbormint/1/slot", &slot)), federation }
    }

    /// [`Self::of_slot`] for the last bytes of this address's salt. A cheque's memo is under their pad.
    pub fn of_address(payee: &Payee) -> Self {
        Self::of_slot(payee.federation, *payee.salt.0.last_chunk().expect("6 of 16 bytes"))
    }

    /// Says in a memo which token these words have taken for a request's `tag`.
    pub fn stamp(&self, tag: Tag, token_id: Digest) -> Pointer {
        let stamp = self.derive("stamp", (tag, token_id));
        Pointer { salt: Salt(array::from_fn(|at| stamp[at])).marked(), ..Pointer::to_tag(tag) }
    }

    /// The salt with which a shop reissues a token for the request with this `tag`. It begins with the
    /// token's `amount`, under a pad, since the fee hides that from whoever has only the record.
    pub(crate) fn claim_salt(&self, tag: Tag, token_id: Digest, amount: Amount) -> Salt {
        let mut salt = *self.derive("claim-salt", (tag, token_id));
        let hidden = amount.0 ^ self.amount_pad(self.stamp(tag, token_id).salt);
        salt[..8].copy_from_slice(&hidden.to_le_bytes());
        Salt(array::from_fn(|at| salt[at]))
    }

    /// The tag and the amount in the memo of such a request. Anybody can copy a memo, so check its outputs.
    pub(crate) fn claim_in(&self, memo: Memo) -> Option<(Tag, Amount)> {
        let Pointer { salt, key, .. } = self.read_memo(memo).filter(|it| it.salt.is_marked())?;
        Some((key, Amount(u64::from_le_bytes(*memo.0.first_chunk()?) ^ self.amount_pad(salt))))
    }

    fn amount_pad(&self, stamp: Salt) -> u64 {
        let pad = self.derive("claim-amount", stamp);
        u64::from_le_bytes(array::from_fn(|at| pad[at]))
    }

    /// The address of every request that a shop on these words makes for the order with this id.
    pub fn order_payee(&self, id: &str) -> Payee {
        let salt = self.derive("order-id", id);
        self.payee(Salt(array::from_fn(|at| salt[at])).marked())
    }

    /// Shows that the memo under `tag` is a mark of these words.
    pub(crate) fn mark_seal(&self, tag: Tag) -> [u8; 8] {
        let seal = self.derive("mark", tag);
        array::from_fn(|at| seal[at])
    }

    /// One round's pad for a salt in a shop's page.
    pub(crate) fn order_salt_pad(&self, round: u8, half: [u8; 6]) -> Zeroizing<[u8; 32]> {
        self.derive("order-salt", (round, half))
    }

    /// The salt of a request that files a restore notice. Other devices can try every `draw`.
    pub fn restore_salt(&self, counter: u64, draw: [u8; 2]) -> Salt {
        let salt = self.derive("restore-salt", (counter, draw));
        Salt(array::from_fn(|at| salt[at]))
    }

    /// Claims the deposit with this nonce, which the reserve's journal keeps for a restore.
    pub fn claim(&self, nonce: Nonce) -> SigningKey {
        SigningKey::from_seed(*self.derive("claim", nonce))
    }

    /// Signs for the recovery tag of the request with this counter.
    pub fn tag(&self, counter: u64) -> SigningKey {
        SigningKey::from_seed(*self.derive("tag", counter))
    }

    /// Signs for the tag with this index, of those that a payment's `key` fixes.
    pub fn key_tag(&self, key: &str, index: u32) -> SigningKey {
        SigningKey::from_seed(*self.derive("key-tag", (key, index)))
    }

    /// Signs for the tag that is taken when the token which the request with this id has made is taken back.
    pub fn return_tag(&self, id: RequestId) -> SigningKey {
        SigningKey::from_seed(*self.derive("return-tag", id))
    }

    /// The secrets of a request's outputs. Its record in the ledger holds the last two arguments.
    ///
    /// Inputs are spent once, so even a counter that is used twice never repeats a serial.
    pub fn outputs(
        &self,
        counter: u64,
        inputs_digest: Digest,
        denominations: impl IntoIterator<Item = Denomination>,
    ) -> Vec<OutputSecret> {
        let secret = |(index, denomination): (u32, _)| {
            let seed = self.derive("output", (counter, inputs_digest, index));
            OutputSecret::from_seed(denomination, &seed)
        };
        for_each_output(denominations, secret)
    }

    /// [`Self::outputs`] or [`Self::claimed`], as the request's `place` has it.
    pub(crate) fn outputs_at(
        &self,
        (place, tag): (Place, Tag),
        inputs_digest: Digest,
        denominations: impl IntoIterator<Item = Denomination>,
    ) -> Vec<OutputSecret> {
        match place {
            Place::Series(counter) => self.outputs(counter, inputs_digest, denominations),
            Place::Fixed => self.claimed(tag, inputs_digest, denominations),
        }
    }

    /// [`Self::locked`], or those of the payee's [root](Self::root) under a fixed tag.
    pub(crate) fn locked_at(
        &self,
        (place, nonce): (Place, MemoNonce),
        inputs_digest: Digest,
        payee: &Payee,
        keyset: KeysetId,
        denominations: impl IntoIterator<Item = Denomination>,
    ) -> Vec<LockedSecret> {
        match place {
            Place::Series(at) => self.locked(at, inputs_digest, payee, keyset, denominations),
            Place::Fixed => {
                self.root(payee, nonce).locked(payee, inputs_digest, keyset, denominations)
            }
        }
    }

    /// [`Self::outputs`], for a request under the `tag` of a payment to the member.
    pub fn claimed(
        &self,
        tag: Tag,
        inputs_digest: Digest,
        denominations: impl IntoIterator<Item = Denomination>,
    ) -> Vec<OutputSecret> {
        let secret = |(index, denomination): (u32, _)| {
            let seed = self.derive("claimed", (tag, inputs_digest, index));
            OutputSecret::from_seed(denomination, &seed)
        };
        for_each_output(denominations, secret)
    }

    /// [`Self::outputs`], for a request that locks its notes to `payee`.
    pub fn locked(
        &self,
        counter: u64,
        inputs_digest: Digest,
        payee: &Payee,
        keyset: KeysetId,
        denominations: impl IntoIterator<Item = Denomination>,
    ) -> Vec<LockedSecret> {
        let secret = |(index, denomination): (u32, _)| {
            let seed = self.derive("locked", (counter, inputs_digest, index, payee));
            LockedSecret::from_seed(payee, keyset, denomination, &seed)
        };
        for_each_output(denominations, secret)
    }

    /// The member's address with this salt, to which notes can be locked.
    pub fn payee(&self, salt: Salt) -> Payee {
        Payee { federation: self.federation, salt, key: BaseKey::of(&self.payee_key(salt)) }
    }

    /// Unlocks the notes that are locked to that address.
    pub fn payee_key(&self, salt: Salt) -> SigningKey {
        SigningKey::from_seed(*self.derive("payee", salt))
    }

    /// Encrypts or decrypts all but the first 8 bytes, which are the nonce. The request's id
    /// covers the memo, so it needs no MAC.
    fn mask(&self, mut memo: [u8; 56]) -> [u8; 56] {
        let nonce: [u8; 8] = array::from_fn(|at| memo[at]);
        for (index, block) in (0u8..).zip(memo[8..].chunks_mut(32)) {
            let pad = self.derive("memo", (nonce, index));
            block.iter_mut().zip(pad.iter()).for_each(|(byte, pad)| *byte ^= pad);
        }
        memo
    }

    fn derive(&self, purpose: &str, which: impl BorshSerialize) -> Zeroizing<[u8; 32]> {
        let input = encode(&(purpose, self.federation, which));
        Zeroizing::new(blake3::keyed_hash(&self.root, &input).into())
    }
}

fn for_each_output<T: Send>(
    denominations: impl IntoIterator<Item = Denomination>,
    secret: impl Fn((u32, Denomination)) -> T + Send + Sync,
) -> Vec<T> {
    let outputs = Vec::from_iter((0..).zip(denominations));
    outputs.into_par_iter().with_min_len(THREAD_KEYS_MIN).map(secret).collect()
}
