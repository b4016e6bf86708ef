//! What people copy and paste: invites, tokens and addresses.

mod codec;
mod search;

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::{
    bls::CompressedPoint,
    ed25519::{PublicKey, Signature, SigningKey},
};

use crate::{
    Account, Amount, Cheque, Denomination, Digest, Federation, FederationId, Handovers, KeysetId,
    Link, Lock, LockedToken, Note, Overflow, OwnedNote, Payee, PaymentProof, PaymentRequest,
    Serial, TokenRoot, TrySum,
    limits::{DELIVERED_NOTES_MAX, PAYMENT_AMOUNT_MAX, TOKEN_NOTES_MAX},
    trailing,
};
pub use codec::{TextError, TextKind};
pub use search::{Pasted, Sighting};

/// All that a wallet needs to join: which federation file to trust, and where to get it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Invite {
    /// See [`Federation::fingerprint`].
    pub fingerprint: Digest,
    /// URLs of gateways. Each serves `GET /federation` and the members' API.
    pub gateways: Vec<String>,
    /// URLs of guardians. Each serves `GET /federation`. One that has moved may have two.
    pub guardians: Vec<String>,
}

/// Notes on their way from one member to another. Whoever reads the text can spend them.
#[derive(Clone, Debug)]
pub struct Token {
    /// Whose notes they are.
    pub federation: FederationId,
    /// The notes, not yet verified.
    pub notes: Vec<OwnedNote>,
    /// Names the request that it answers, if its payer was offline and in person.
    pub root: Option<TokenRoot>,
}

/// An [`Account`] as people write it. A payout cannot be taken back, so a typo must not parse.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address(pub Account);

/// What the founders of a federation hand each other. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GuardianCode {
    /// The guardian's identity key.
    pub identity: PublicKey,
    /// The organization that runs it.
    pub name: String,
    /// `host:port` for the other guardians. The next two ports are for clients and for HTTP.
    pub address: String,
}

/// A mint's amendments, for a wallet that is offline and has not heard of a token's keyset.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MintUpdate(
    pub Vec<Link>,
    /// Those of its seatings. Without them, the payee could take disk images for the mint.
    #[borsh(serialize_with = "trailing::serialize", deserialize_with = "trailing::deserialize")]
    pub Handovers,
);

impl Invite {
    /// Invites to `federation` through these gateways.
    ///
    /// It names every guardian too, so that it works for as long as any has not moved.
    pub fn new(federation: &Federation, gateways: Vec<String>) -> Self {
        let mut guardians = Vec::from_iter(federation.roster().into_iter().map(|it| it.url));
        let others =
            federation.guardian_ids().filter_map(|id| federation.sites(id).into_iter().nth(1));
        guardians.extend(others.map(|it| it.url));
        Self { fingerprint: federation.fingerprint(), gateways, guardians }
    }

    /// Everywhere that the federation file may be found.
    pub fn urls(&self) -> impl Iterator<Item = &str> {
        self.gateways.iter().chain(&self.guardians).map(String::as_str)
    }
}

impl Token {
    /// The notes without their keys.
    pub fn plain_notes(&self) -> Vec<Note> {
        self.notes.iter().map(|owned| owned.note).collect()
    }

    /// What the notes claim to be worth.
    pub fn amount(&self) -> Result<Amount, Overflow> {
        self.notes.iter().map(|owned| owned.note.denomination.amount()).try_sum()
    }
}

/// For the kinds whose text holds just their encoding.
macro_rules! text_form {
    ($($kind:ident),*) => {$(
        impl fmt::Display for $kind {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                TextKind::$kind.write(f, self)
            }
        }

        impl FromStr for $kind {
            type Err = TextError;

            fn from_str(text: &str) -> Result<Self, TextError> {
                TextKind::$kind.read(text)
            }
        }
    )*};
}

text_form!(Invite, Payee, GuardianCode, PaymentRequest, PaymentProof, MintUpdate, TokenRoot);

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let pack = |OwnedNote { note, key }: &OwnedNote| -> PackedNote {
            (note.keyset, note.denomination, *key.seed(), note.signature.compress())
        };
        let notes: Vec<_> = self.notes.iter().map(pack).collect();
        TextKind::Token.write(f, &(self.federation, notes))?;
        // The letter is outside Bech32's alphabet, so a wallet that knows no roots stops there.
        self.root.map_or(Ok(()), |root| write!(f, "o{root}"))
    }
}

impl FromStr for Token {
    type Err = TextError;

    fn from_str(text: &str) -> Result<Self, TextError> {
        let (federation, notes): (_, Vec<PackedNote>) = TextKind::Token.read(text)?;
        if !(1..=TOKEN_NOTES_MAX).contains(&notes.len()) {
            return Err(TextError::Malformed(TextKind::Token));
        }
        let unpack = |(keyset, denomination, seed, signature): PackedNote| {
            let (key, signature) = (SigningKey::from_seed(seed), signature.decompress()?);
            let note = Note { keyset, denomination, serial: Serial::of(&key), signature };
            Some(OwnedNote { note, key })
        };
        let notes = notes.into_iter().map(unpack).collect::<Option<_>>();
        let root = match text.parse() {
            Err(TextError::WrongKind { .. }) => None,
            root => Some(root?),
        };
        Ok(Self { federation, notes: notes.ok_or(TextError::Malformed(TextKind::Token))?, root })
    }
}

impl fmt::Display for Cheque {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { payee, root, amount, keyset, salt, memo, notes } = self;
        let pack = |(note, witness): &(Note, Signature)| -> WitnessedNote {
            (note.keyset, note.denomination, note.serial, note.signature.compress(), *witness)
        };
        let notes: Vec<_> = notes.iter().map(pack).collect();
        TextKind::Cheque.write(f, &(payee, root, amount, keyset, salt, memo, notes))
    }
}

impl FromStr for Cheque {
    type Err = TextError;

    fn from_str(text: &str) -> Result<Self, TextError> {
        let (payee, root, amount, keyset, salt, memo, notes): (
            _,
            _,
            _,
            _,
            _,
            _,
            Vec<WitnessedNote>,
        ) = TextKind::Cheque.read(text)?;
        let malformed = TextError::Malformed(TextKind::Cheque);
        let is_sound = (1..=DELIVERED_NOTES_MAX).contains(&notes.len())
            && notes.is_sorted_by(|a, b| a.2 < b.2)
            && (Amount(1)..=PAYMENT_AMOUNT_MAX).contains(&amount);
        is_sound.then_some(()).ok_or(malformed)?;
        let unpack = |(keyset, denomination, serial, signature, witness): WitnessedNote| {
            Some((
                Note { keyset, denomination, serial, signature: signature.decompress()? },
                witness,
            ))
        };
        let notes = notes.into_iter().map(unpack).collect::<Option<_>>().ok_or(malformed)?;
        Ok(Self { payee, root, amount, keyset, salt, memo, notes })
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        TextKind::Address.write(f, &self.0)
    }
}

impl FromStr for Address {
    type Err = TextError;

    fn from_str(text: &str) -> Result<Self, TextError> {
        TextKind::Address.read(text).map(Self)
    }
}

impl fmt::Display for LockedToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let notes: Vec<_> = self.notes.iter().map(|n| (n.lock, n.signature.compress())).collect();
        TextKind::LockedToken.write(f, &(self.payee, notes))
    }
}

impl FromStr for LockedToken {
    type Err = TextError;

    fn from_str(text: &str) -> Result<Self, TextError> {
        let (payee, notes): (_, Vec<(Lock, CompressedPoint)>) = TextKind::LockedToken.read(text)?;
        Self::unpack(payee, &notes).ok_or(TextError::Malformed(TextKind::LockedToken))
    }
}

/// A token leaves out the serial, which follows from the key, and compresses the signature.
type PackedNote = (KeysetId, Denomination, [u8; 32], CompressedPoint);

type WitnessedNote = (KeysetId, Denomination, Serial, CompressedPoint, Signature);

#[cfg(test)]
mod tests {
    use bech32::{Bech32m, Hrp, primitives::decode::CheckedHrpstring};
    use harbormint_crypto::{bls::Blinding, tweak::BaseKey};

    use super::*;
    use crate::{LockedNote, Nonce, Salt};

    const ALPHABET: &str = "qpzry9x8gf2tvdw0s3jn54khce6mua7l1bio";

    fn token(notes: usize) -> Token {
        let (keyset, signature) =
            (KeysetId([2; 8]), Blinding::from_seed(&[3; 64]).blind(&[4; 32]).encode());
        let note = |index: usize| {
            let key = SigningKey::from_seed([index as u8; 32]);
            let denomination = Denomination::new(4).unwrap();
            OwnedNote {
                note: Note { keyset, denomination, serial: Serial::of(&key), signature },
                key,
            }
        };
        Token {
            federation: FederationId([1; 32]),
            notes: (0..notes).map(note).collect(),
            root: None,
        }
    }

    fn invite() -> Invite {
        let (gateways, guardians) = (vec!["http://a".into()], vec!["http://b".into()]);
        Invite { fingerprint: Digest([1; 32]), gateways, guardians }
    }

    #[test]
    fn an_address_is_standard_bech32m() {
        let text = Address(Account([7; 32])).to_string();
        let checked = CheckedHrpstring::new::<Bech32m>(&text).unwrap();
        assert!(checked.byte_iter().eq([1].into_iter().chain([7; 32])));
        assert_eq!(text.parse(), Ok(Address(Account([7; 32]))));
    }

    #[test]
    fn the_largest_token_survives_capitals_and_line_breaks() {
        let token = token(TOKEN_NOTES_MAX);
        let mut text = token.to_string().to_uppercase();
        text.insert_str(70, "\r\n ");
        let read: Token = text.parse().unwrap();
        assert_eq!(read.federation, token.federation);
        assert!(read.notes.iter().map(|n| n.note).eq(token.notes.iter().map(|n| n.note)));
    }

    #[test]
    fn the_largest_locked_token_is_read_and_a_key_of_small_order_is_not() {
        let (federation, salt) = (FederationId([1; 32]), Salt([2; 16]));
        let payee = Payee { federation, salt, key: BaseKey::of(&SigningKey::from_seed([3; 32])) };
        let Note { keyset, denomination, signature, .. } = token(1).notes[0].note;
        let lock = Lock { keyset, denomination, nonce: Nonce([4; 32]) };
        let locked =
            |notes| LockedToken { payee, notes: vec![LockedNote { lock, signature }; notes] };
        assert_eq!(locked(TOKEN_NOTES_MAX).to_string().parse(), Ok(locked(TOKEN_NOTES_MAX)));
        for notes in [0, TOKEN_NOTES_MAX + 1] {
            assert_eq!(locked(notes).to_string().parse::<LockedToken>().unwrap_err().code(), 154);
        }
        let small = fmt::from_fn(|f| TextKind::Payee.write(f, &(federation, salt, [0u8; 32])));
        assert_eq!(small.to_string().parse::<Payee>().unwrap_err().code(), 154);
    }

    #[test]
    fn every_wrong_missing_or_extra_character_is_caught() {
        let text = invite().to_string();
        assert_eq!(text.parse(), Ok(invite()));
        let caught = |bad: String| {
            let mistyped = Err(TextError::Mistyped(TextKind::Invite));
            assert!(bad == text || bad.parse::<Invite>() == mistyped, "{bad}");
        };
        for at in "hminvite1".len()..text.len() {
            let (before, after) = text.split_at(at);
            caught(before.into());
            caught(format!("{before}{}", &after[1..]));
            for letter in ALPHABET.chars().chain(['é']) {
                caught(format!("{before}{letter}{}", &after[1..]));
                caught(format!("{before}{letter}{after}"));
            }
        }
    }

    #[test]
    fn other_mistakes_are_told_apart() {
        let code = |text: String| text.parse::<Token>().unwrap_err().code();
        let raw = |bytes: &[u8]| bech32::encode::<Bech32m>(Hrp::parse("hmtoken").unwrap(), bytes);
        assert_eq!(code(invite().to_string()), 151);
        assert_eq!(code(String::new()), 151);
        assert_eq!(code(raw(&[2, 0]).unwrap()), 153);
        assert_eq!(code(raw(&[1, 0]).unwrap()), 154);
        assert_eq!(code(raw(&[0, 0]).unwrap()), 154);
        assert_eq!(code(raw(&[]).unwrap()), 154);
        assert_eq!(code(token(0).to_string()), 154);
        let mut no_point = token(1);
        no_point.notes[0].note.signature.0[95] ^= 1;
        assert_eq!(code(no_point.to_string()), 154);
        assert_eq!(code(token(TOKEN_NOTES_MAX + 1).to_string()), 154);
    }
}
