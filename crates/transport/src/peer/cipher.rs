//! AES-256-GCM for the links between guardians. With the processor's instructions for it, it is
//! several times as fast as the ChaCha20-Poly1305 that clients use.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use commonware_cryptography::Cipher;
use commonware_math::algebra::Random;
use commonware_utils::sequence::FixedBytes;
use rand_core::CryptoRng;
use zeroize::Zeroizing;

/// A key gives way to the next after this much. RFC 8446, section 5.5, allows ninety times as much.
const KEY_BYTES_MAX: u64 = 1 << 32;
const TAG_BYTES: usize = 16;

/// One direction of a connection. Both ends count its bytes, which gives the nonces and the changes of key.
pub struct Aes256Gcm {
    key: LessSafeKey,
    next_secret: Zeroizing<[u8; 32]>,
    /// Under this key, with the tags. So no two records begin at the same count.
    used_bytes: u64,
}

impl Aes256Gcm {
    fn new(secret: &[u8; 32]) -> Self {
        let derive = |purpose| Zeroizing::new(blake3::derive_key(purpose, secret));
        let key = UnboundKey::new(&AES_256_GCM, &*derive("harbormint link key"));
        Self {
            key: LessSafeKey::new(key.expect("it has 32 bytes")),
            next_secret: derive("harbormint link secret"),
            used_bytes: 0,
        }
    }

    /// The nonce of the next record, which has `len` bytes.
    fn advance(&mut self, len: usize) -> Nonce {
        if self.used_bytes >= KEY_BYTES_MAX {
            *self = Self::new(&self.next_secret);
        }
        let mut nonce = [0; NONCE_LEN];
        nonce[..size_of::<u64>()].copy_from_slice(&self.used_bytes.to_le_bytes());
        self.used_bytes += (len + TAG_BYTES) as u64;
        Nonce::assume_unique_for_key(nonce)
    }
}

impl Random for Aes256Gcm {
    fn random(mut rng: impl CryptoRng) -> Self {
        let mut secret = Zeroizing::new([0; 32]);
        rng.fill_bytes(&mut *secret);
        Self::new(&secret)
    }
}

impl Cipher for Aes256Gcm {
    type Tag = FixedBytes<TAG_BYTES>;

    fn seal(mut self, aad: &[u8], data: &mut [u8]) -> Option<(Self, Self::Tag)> {
        let nonce = self.advance(data.len());
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::from(aad), data).ok()?;
        Some((self, FixedBytes::new(tag.as_ref().try_into().ok()?)))
    }

    fn open(mut self, aad: &[u8], data: &mut [u8], tag: &Self::Tag) -> Option<Self> {
        let nonce = self.advance(data.len());
        self.key.open_in_place_separate_tag(nonce, Aad::from(aad), tag.as_ref(), data).ok()?;
        Some(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(used_bytes: u64) -> Aes256Gcm {
        Aes256Gcm { used_bytes, ..Aes256Gcm::new(&[1; 32]) }
    }

    fn seal(mut cipher: Aes256Gcm, texts: &[&[u8]]) -> Vec<(Vec<u8>, FixedBytes<TAG_BYTES>)> {
        let mut records = Vec::new();
        for mut data in texts.iter().map(|it| it.to_vec()) {
            let tag;
            (cipher, tag) = cipher.seal(&[], &mut data).unwrap();
            records.push((data, tag));
        }
        records
    }

    #[test]
    fn records_open_only_whole_and_in_order_also_across_a_change_of_key() {
        let (start, texts) = (KEY_BYTES_MAX - 40, [&b""[..], b"", b"same", b"same", b"same"]);
        let records = seal(after(start), &texts);
        let open = |order: &[usize]| {
            let next = |cipher: Aes256Gcm, at: &usize| {
                let (mut data, tag) = records[*at].clone();
                cipher.open(&[], &mut data, &tag).inspect(|_| assert_eq!(data, texts[*at]))
            };
            order.iter().try_fold(after(start), next)
        };
        assert_eq!(open(&[0, 1, 2, 3, 4]).unwrap().used_bytes, 40);
        assert!([&[1][..], &[0, 0], &[0, 1, 2, 4]].into_iter().all(|it| open(it).is_none()));
        assert!(open(&[0, 1]).unwrap().open(&[], &mut [0; 4], &records[2].1).is_none());
        // The nonces begin anew, so the key must differ.
        assert_ne!(seal(after(0), &[b"same"])[0], records[3]);
    }
}
