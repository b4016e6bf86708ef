//! Files that hold a guardian's secrets, in the clear or under a passphrase.
//!
//! A sealed file is the line `harbormint sealed 1`, a random salt, and the contents under
//! ChaCha20-Poly1305. The key is Argon2id of the passphrase and the salt.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use argon2::{Algorithm, Argon2, Params, Version};
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce, aead::Aead};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{Chain, Federation, GuardianKeys, decode, encode, hash};
use rand_core::CryptoRng;
use zeroize::Zeroizing;

use crate::limits::PASSPHRASE_CHARS_MIN;
use harbormint_guardian::Error;

/// What a secret file is sealed with.
pub struct Passphrase(Zeroizing<Vec<u8>>);

const KEYS: &[u8] = b"harbormint keys 2\n";
/// The same without the hash at its end. Such files are operators' only backups, so they stay readable.
const KEYS_1: &[u8] = b"harbormint keys 1\n";
/// A newcomer's. It has no shares, and the amendments that name the newcomer come before its keys.
const NEWCOMER: &[u8] = b"harbormint newcomer 1\n";
const IDENTITY: &[u8] = b"harbormint identity 1\n";
const SEALED: &[u8] = b"harbormint sealed 1\n";
const SALT_BYTES: usize = 16;

/// The contents of a key file. It holds the federation file too, so a guardian needs nothing else.
///
/// It ends with a hash, since a flipped bit could make that the file of another federation.
pub fn key_file(federation: &Federation, keys: &GuardianKeys) -> Zeroizing<Vec<u8>> {
    let public = serde_json::to_vec(federation).expect("the file is JSON");
    let body = Zeroizing::new(encode(&(public, keys.to_bytes().as_slice())));
    if federation.charter().find(&keys.identity.public()).is_none() {
        let body = Zeroizing::new(encode(&(&*federation.amendments(), &*body)));
        return Zeroizing::new([NEWCOMER, &body, &checksum(&body)].concat());
    }
    Zeroizing::new([KEYS, &body, &checksum(&body)].concat())
}

/// Reads a [`key_file`], and checks every share in it.
pub fn read_keys(
    path: &Path,
    passphrase: Option<&Passphrase>,
) -> Result<(Federation, GuardianKeys), Error> {
    let parse = |bytes: &[u8]| {
        if let Some(rest) = bytes.strip_prefix(NEWCOMER) {
            let (body, _) =
                rest.split_last_chunk().filter(|(body, sum)| checksum(body) == **sum)?;
            let (chain, founding): (Chain, Vec<u8>) = decode(body).ok()?;
            let (public, keys) = split(&Zeroizing::new(founding))?;
            let federation: Federation = serde_json::from_slice(&public).ok()?;
            federation.follow(&chain.0);
            return Some((federation, keys));
        }
        let (public, keys) = split(body(bytes)?)?;
        let federation = serde_json::from_slice(&public).ok()?;
        keys.owner(&federation).map(|_| (federation, keys))
    };
    parse(&read(path, passphrase)?).ok_or_else(|| unusable(path, "it is damaged, or no key file"))
}

/// The contents of an identity file, which an operator holds until the ceremony is over.
pub fn identity_file(key: &SigningKey) -> Zeroizing<Vec<u8>> {
    Zeroizing::new([IDENTITY, key.seed()].concat())
}

/// Reads an [`identity_file`].
pub fn read_identity(path: &Path, passphrase: Option<&Passphrase>) -> Result<SigningKey, Error> {
    let file = read(path, passphrase)?;
    let seed = file.strip_prefix(IDENTITY).and_then(|seed| seed.try_into().ok());
    seed.map(SigningKey::from_seed).ok_or_else(|| unusable(path, "it is damaged, or no identity"))
}

/// Reads a secret file, and opens it if it is sealed.
fn read(path: &Path, passphrase: Option<&Passphrase>) -> Result<Zeroizing<Vec<u8>>, Error> {
    let failed = |error| Error::File(path.to_owned(), error);
    // The group's rights are let be, since systemd hands out credentials through them.
    if fs::metadata(path).map_err(failed)?.permissions().mode() & 0o007 != 0 {
        return Err(unusable(path, "it is open to every user of this machine: chmod 600 it"));
    }
    let bytes = Zeroizing::new(fs::read(path).map_err(failed)?);
    check_version(path, &bytes)?;
    let contents = match (bytes.strip_prefix(SEALED), passphrase) {
        (None, None) => Ok(bytes),
        (None, Some(_)) => Err("it is not under a passphrase, but one was given"),
        (Some(_), None) => Err("it is under a passphrase: give --passphrase-file"),
        (Some(sealed), Some(passphrase)) => open(sealed, |salt| passphrase.cipher(salt))
            .ok_or("the passphrase is wrong, or the file is damaged"),
    };
    let contents = contents.map_err(|why| unusable(path, why))?;
    check_version(path, &contents).map(|()| contents)
}

/// Refuses a file whose first line is one of ours but for its number.
fn check_version(path: &Path, file: &[u8]) -> Result<(), Error> {
    let differs = |line: &[u8]| {
        let words = &line[..line.len() - "1\n".len()];
        file.starts_with(words) && !file.starts_with(line)
    };
    if [KEYS, NEWCOMER, IDENTITY, SEALED].into_iter().any(differs) && !file.starts_with(KEYS_1) {
        return Err(unusable(
            path,
            "its first line names a version that this program does not know",
        ));
    }
    Ok(())
}

impl Passphrase {
    /// Reads all of a file but the white space at its end.
    pub fn read(path: &Path) -> Result<Self, Error> {
        let bytes = fs::read(path).map_err(|error| Error::File(path.to_owned(), error))?;
        let passphrase = Zeroizing::new(Zeroizing::new(bytes).trim_ascii_end().to_vec());
        if String::from_utf8_lossy(&passphrase).chars().count() < PASSPHRASE_CHARS_MIN {
            let need = format!("a passphrase needs {PASSPHRASE_CHARS_MIN} characters");
            return Err(Error::Config(need));
        }
        Ok(Self(passphrase))
    }

    /// What to write in place of `contents`.
    pub fn seal(&self, contents: &[u8], rng: &mut impl CryptoRng) -> Vec<u8> {
        let mut salt = [0; SALT_BYTES];
        rng.fill_bytes(&mut salt);
        // Each salt makes a key that is used once, so the nonce may be constant.
        let sealed = self.cipher(&salt).encrypt(&Nonce::default(), contents);
        [SEALED, &salt, &sealed.expect("a file is short enough")].concat()
    }

    /// The costs are the second choice of RFC 9106: 64 MiB, three passes and four lanes.
    fn cipher(&self, salt: &[u8; SALT_BYTES]) -> ChaCha20Poly1305 {
        let costs = Params::new(64 << 10, 3, 4, None).expect("the costs are valid");
        let mut key = Zeroizing::new([0; 32]);
        Argon2::new(Algorithm::Argon2id, Version::V0x13, costs)
            .hash_password_into(&self.0, salt, &mut *key)
            .expect("the lengths are valid");
        ChaCha20Poly1305::new((&*key).into())
    }
}

fn checksum(body: &[u8]) -> [u8; 32] {
    hash("harbormint/1/key-file", body).0
}

/// A key file without its first line and its hash, unless the hash is wrong.
fn body(key_file: &[u8]) -> Option<&[u8]> {
    key_file.strip_prefix(KEYS_1).or_else(|| {
        let (body, sum) = key_file.strip_prefix(KEYS)?.split_last_chunk()?;
        (checksum(body) == *sum).then_some(body)
    })
}

/// The federation file and the keys.
fn split(body: &[u8]) -> Option<(Vec<u8>, GuardianKeys)> {
    let (public, secret): (Vec<u8>, Vec<u8>) = decode(body).ok()?;
    Some((public, GuardianKeys::from_bytes(&Zeroizing::new(secret))?))
}

fn open(
    sealed: &[u8],
    cipher: impl FnOnce(&[u8; SALT_BYTES]) -> ChaCha20Poly1305,
) -> Option<Zeroizing<Vec<u8>>> {
    let (salt, sealed) = sealed.split_first_chunk()?;
    cipher(salt).decrypt(&Nonce::default(), sealed).ok().map(Zeroizing::new)
}

fn unusable(path: impl Into<PathBuf>, why: &'static str) -> Error {
    Error::Secret(path.into(), why)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_secret_of_another_version_is_not_called_damaged() {
        for kind in ["keys", "identity", "sealed"] {
            let mut file = tempfile::NamedTempFile::new().unwrap();
            writeln!(file, "harbormint {kind} 12").unwrap();
            let refusal = read(file.path(), None).unwrap_err().to_string();
            assert!(refusal.contains("a version that this program does not know"), "{refusal}");
        }
    }
}

#[cfg(test)]
mod fuzz {
    use harbormint_fuzz::Target;

    use super::*;

    /// The two parts inside have targets of their own.
    #[test]
    fn key_files() {
        let keys = GuardianKeys { identity: SigningKey::from_seed([1; 32]), shares: [].into() };
        let seed = encode(&(b"{}".as_slice(), keys.to_bytes().as_slice()));
        Target::new("whole key file", [seed]).with_byte_strings().run(split, drop);
    }

    /// A hash stands in for Argon2, which is slow on purpose and sees only the salt's 16 bytes.
    #[test]
    fn sealed_files() {
        let cipher = |salt: &[u8; SALT_BYTES]| ChaCha20Poly1305::new(&hash("salt", salt).0.into());
        let (salt, contents) = ([1; SALT_BYTES], [2; 40]);
        let sealed = cipher(&salt).encrypt(&Nonce::default(), contents.as_slice()).unwrap();
        let target = Target::new("sealed file", [[&salt[..], &sealed].concat()]);
        target.run(|bytes| open(bytes, cipher), |opened| assert_eq!(*opened, contents));
    }
}
