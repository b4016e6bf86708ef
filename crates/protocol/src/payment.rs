//! A payee's request for a payment, and the proof that it was paid. `docs/payments.md` has the rules.

use std::{collections::BTreeSet, io};

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::{
    bls::CompressedPoint,
    ed25519::{Signature, SigningKey},
};

use crate::{
    Amount, Digest, Lock, LockedNote, LockedToken, Payee, Serial, Token, hash,
    limits::{
        ORDER_ID_BYTES_MAX, PAYMENT_AMOUNT_MAX, PAYMENT_EXPIRY_MAX_S, PAYMENT_TEXT_BYTES_MAX,
        TOKEN_NOTES_MAX,
    },
};

/// What a payee asks for.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentTerms {
    /// An address whose salt was drawn for this request.
    pub payee: Payee,
    /// What the token must be worth.
    pub amount: Amount,
    /// The payee's name for the order.
    pub id: String,
    /// What it is for, in the payee's words.
    pub memo: String,
    /// In Unix seconds. From then on no wallet begins to pay it.
    pub expires: Option<u64>,
    /// Where to post the token. With none, the payer shows it to the payee.
    pub deliver_to: Option<String>,
}

/// Terms that keep the rules, signed by their payee. No other can be made or decoded.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct PaymentRequest {
    terms: PaymentTerms,
    signature: Signature,
}

/// Which rule some terms break.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadTerms {
    #[error("a request is for an amount from {} to {PAYMENT_AMOUNT_MAX}", Amount(1))]
    Amount,
    #[error("an id is one line of up to {ORDER_ID_BYTES_MAX} bytes")]
    Id,
    #[error("a memo is one line of up to {PAYMENT_TEXT_BYTES_MAX} bytes")]
    Memo,
    #[error("a request expires before the year 10000")]
    Expiry,
    #[error(
        "a token is delivered to an http or https URL of up to {PAYMENT_TEXT_BYTES_MAX} characters"
    )]
    Url,
}

/// Shows anyone who has the federation file that a request was paid.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentProof {
    /// What was asked.
    pub request: PaymentRequest,
    /// What answered it.
    pub evidence: PaymentEvidence,
}

/// What shows that a request was paid.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PaymentEvidence {
    /// The notes of a token that is locked to the request's payee.
    Locked(Vec<(Lock, CompressedPoint)>),
    /// A [token's id](Token::id), and the payee's [word](PaymentRequest::is_acknowledged) that it has paid.
    Acknowledged(Digest, Signature),
}

/// Whether `text` is short enough, and has no character that could steer a terminal or a page.
pub fn is_plain_line(text: &str, bytes_max: usize) -> bool {
    let steers =
        |c: char| c.is_control() || matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    text.len() <= bytes_max && !text.contains(steers)
}

impl PaymentTerms {
    fn check(&self) -> Result<(), BadTerms> {
        let rules = [
            ((Amount(1)..=PAYMENT_AMOUNT_MAX).contains(&self.amount), BadTerms::Amount),
            (is_plain_line(&self.id, ORDER_ID_BYTES_MAX), BadTerms::Id),
            (is_plain_line(&self.memo, PAYMENT_TEXT_BYTES_MAX), BadTerms::Memo),
            (self.expires <= Some(PAYMENT_EXPIRY_MAX_S), BadTerms::Expiry),
            (self.deliver_to.is_none() || self.origin().is_some(), BadTerms::Url),
        ];
        rules.into_iter().try_for_each(|(holds, fault)| holds.then_some(()).ok_or(fault))
    }

    /// `deliver_to` without its path.
    pub fn origin(&self) -> Option<&str> {
        let is_plain = |byte: u8| byte.is_ascii_graphic() && byte != b'#';
        let url = self.deliver_to.as_deref()?;
        let rest = url.strip_prefix("https://").or(url.strip_prefix("http://"))?;
        let host = rest.split('/').next()?;
        let is_host = !host.is_empty() && !host.contains(['@', '?', '\\']);
        (is_host && url.len() <= PAYMENT_TEXT_BYTES_MAX && url.bytes().all(is_plain))
            .then(|| &url[..url.len() - rest.len() + host.len()])
    }

    fn digest(&self) -> Digest {
        hash("harbormint/1/payment-request", self)
    }
}

impl PaymentRequest {
    /// `key` is the secret behind the terms' payee.
    pub fn sign(terms: PaymentTerms, key: &SigningKey) -> Result<Self, BadTerms> {
        terms.check()?;
        Ok(Self { signature: key.sign(&terms.digest().0), terms })
    }

    /// What is asked.
    pub fn terms(&self) -> &PaymentTerms {
        &self.terms
    }

    /// What wallets know it by.
    pub fn digest(&self) -> Digest {
        self.terms.digest()
    }

    /// The payee's word that the token with this id has paid it.
    pub fn acknowledge(&self, token: Digest, key: &SigningKey) -> Signature {
        key.sign(&self.acknowledgement(token))
    }

    /// Whether `signature` is that word.
    pub fn is_acknowledged(&self, token: Digest, signature: &Signature) -> bool {
        self.terms.payee.key.encode().verify(&self.acknowledgement(token), signature)
    }

    fn acknowledgement(&self, token: Digest) -> [u8; 32] {
        hash("harbormint/1/payment-received", &(self.digest(), token)).0
    }
}

impl BorshDeserialize for PaymentRequest {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (terms, signature) = <(PaymentTerms, Signature)>::deserialize_reader(reader)?;
        let is_valid =
            terms.check().is_ok() && terms.payee.key.encode().verify(&terms.digest().0, &signature);
        is_valid.then_some(Self { terms, signature }).ok_or(io::ErrorKind::InvalidData.into())
    }
}

impl PaymentEvidence {
    /// The evidence that `token` is.
    pub fn of(token: &LockedToken) -> Self {
        Self::Locked(token.notes.iter().map(|it| (it.lock, it.signature.compress())).collect())
    }
}

impl LockedToken {
    /// From the notes as they travel in text. `None` for too few or too many, or one that is no point.
    pub fn unpack(payee: Payee, notes: &[(Lock, CompressedPoint)]) -> Option<Self> {
        (1..=TOKEN_NOTES_MAX).contains(&notes.len()).then_some(())?;
        let unpack = |(lock, signature): &(Lock, CompressedPoint)| {
            Some(LockedNote { lock: *lock, signature: signature.decompress()? })
        };
        Some(Self { payee, notes: notes.iter().map(unpack).collect::<Option<_>>()? })
    }
}

impl Token {
    /// The same for all tokens that hold the same notes.
    pub fn id(&self) -> Digest {
        token_id(self.notes.iter().map(|owned| owned.note.serial))
    }
}

pub(crate) fn token_id(serials: impl Iterator<Item = Serial>) -> Digest {
    struct Uncounted(BTreeSet<Serial>);
    impl BorshSerialize for Uncounted {
        fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
            self.0.iter().try_for_each(|serial| writer.write_all(&serial.0))
        }
    }
    hash("harbormint/1/wallet/token", &Uncounted(serials.collect()))
}
