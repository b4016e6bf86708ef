//! One link of the mirror, and its seal.

use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::{
    ChaCha20Poly1305, KeyInit, Nonce,
    aead::{Aead, Payload},
};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{encode, hash};

/// Names a record, and with it all before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Head {
    /// Records count from 1. The default head is that of an empty log.
    pub number: u64,
    /// Of the whole record.
    pub hash: [u8; 32],
}

/// The part of a record that a guardian can read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The record before this one.
    pub previous: Head,
    /// Unix time, which never falls along a log. Nothing is decided by it.
    pub time_ms: u64,
    /// Whether a commit ends here. A restore leaves out one that it has only in part.
    pub ends_commit: bool,
    /// The journal's length after the last commit that has ended.
    pub journal_length: u64,
}

/// Names one time for which the reserve has answered alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spell(pub [u8; 8]);

/// Some of a commit's changes, which only the holder of the reserve's key can read or write.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// It can be believed once [`Self::open`] has succeeded.
    pub header: Header,
    salt: [u8; 32],
    sealed: Vec<u8>,
}

impl Record {
    /// Compresses and seals `contents`.
    pub fn seal(key: &SigningKey, header: Header, contents: &[u8]) -> Self {
        Self::seal_in(None, key, header, contents)
    }

    /// The same, for a reserve that may be alone. Half of the salt then hides the spell and 8 zeros.
    pub fn seal_in(
        spell: Option<Spell>,
        key: &SigningKey,
        header: Header,
        contents: &[u8],
    ) -> Self {
        let mut salt: [u8; 32] = rand::random();
        if let Some(Spell(spell)) = spell {
            salt[16..].copy_from_slice(&[spell, [0; 8]].concat());
            salt = mask(key, salt);
        }
        let compressed = lz4_flex::block::compress_prepend_size(contents);
        let payload = Payload { msg: &compressed, aad: &encode(&header) };
        let sealed = cipher(key, salt).encrypt(&Nonce::default(), payload);
        Self { header, salt, sealed: sealed.expect("a record is far below the cipher's limit") }
    }

    /// Its contents, if the holder of `key` has made this very record.
    pub fn open(&self, key: &SigningKey) -> Option<Vec<u8>> {
        let payload = Payload { msg: &self.sealed, aad: &encode(&self.header) };
        let compressed = cipher(key, self.salt).decrypt(&Nonce::default(), payload).ok()?;
        lz4_flex::block::decompress_size_prepended(&compressed).ok()
    }

    /// The spell in which it was made, if any. It can be believed once [`Self::open`] has succeeded.
    pub fn spell(&self, key: &SigningKey) -> Option<Spell> {
        let salt = mask(key, self.salt);
        salt.strip_suffix(&[0; 8])?.last_chunk().copied().map(Spell)
    }

    /// What the next record names.
    pub fn head(&self) -> Head {
        let number = self.header.previous.number.saturating_add(1);
        Head { number, hash: hash("harbormint/1/mirror/record", self).0 }
    }

    /// About what it takes on a disk.
    pub fn bytes(&self) -> usize {
        self.sealed.len() + 160
    }
}

/// Hides the second half of `salt` under the first, or shows it again.
fn mask(key: &SigningKey, mut salt: [u8; 32]) -> [u8; 32] {
    let pad = hash("harbormint/1/mirror/spell", &(key.seed(), &salt[..16])).0;
    salt[16..].iter_mut().zip(pad).for_each(|(byte, pad)| *byte ^= pad);
    salt
}

/// Each record has a key of its own, so no nonce is used twice even if the reserve goes back.
fn cipher(key: &SigningKey, salt: [u8; 32]) -> ChaCha20Poly1305 {
    ChaCha20Poly1305::new(&hash("harbormint/1/mirror/key", &(key.seed(), salt)).0.into())
}

#[cfg(test)]
mod tests {
    use harbormint_protocol::decode;

    use super::*;

    #[test]
    fn only_the_key_tells_in_which_spell_a_record_was_made() {
        let [key, other] = [1, 2].map(|it| SigningKey::from_seed([it; 32]));
        for spell in [None, Some(Spell([7; 8]))] {
            let record = Record::seal_in(spell, &key, Header::default(), b"a");
            assert_eq!((record.spell(&key), record.spell(&other)), (spell, None));
            assert_eq!(record.open(&key).unwrap(), b"a");
        }
    }

    #[test]
    fn a_record_shows_nothing_and_opens_only_unchanged_and_with_its_key() {
        let [key, other] = [1, 2].map(|it| SigningKey::from_seed([it; 32]));
        let record = Record::seal(&key, Header::default(), b"DE89370400440532013000");
        assert_eq!(record.open(&key).unwrap(), b"DE89370400440532013000");
        assert_eq!(record.open(&other), None);
        let bytes = encode(&record);
        assert!(!bytes.windows(8).any(|it| it == b"DE893704"));
        for at in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[at] ^= 1;
            assert_eq!(decode::<Record>(&changed).ok().and_then(|it| it.open(&key)), None, "{at}");
        }
    }
}
