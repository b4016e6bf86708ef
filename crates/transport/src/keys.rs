//! Our Ed25519 keys in commonware's types.
//!
//! Both kinds sort by their bytes, so a guardian has the same number in our roster and in
//! commonware's.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::ed25519::PrivateKey;
use harbormint_crypto::ed25519::{PublicKey, SigningKey};

use crate::Error;

/// A guardian's identity key, as commonware names a peer.
pub type PeerKey = commonware_cryptography::ed25519::PublicKey;

/// The same secret key, for commonware to sign with.
pub fn signer(key: &SigningKey) -> PrivateKey {
    PrivateKey::decode(Copying(key.seed().as_slice())).expect("any 32 bytes are a seed")
}

/// The same public key, if it is a point on the curve.
pub fn to_peer(key: &PublicKey) -> Result<PeerKey, Error> {
    PeerKey::decode(Copying(key.0.as_slice())).map_err(|_| Error::Key(*key))
}

/// The same public key, in our type.
pub(crate) fn from_peer(key: &PeerKey) -> PublicKey {
    PublicKey(key.as_ref().try_into().expect("both are 32 bytes"))
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::Signer;
    use commonware_utils::ordered::Set;

    use super::*;

    #[test]
    fn commonware_derives_the_same_keys_and_sorts_them_the_same_way() {
        let secrets: Vec<_> = (0..=255).map(|byte| SigningKey::from_seed([byte; 32])).collect();
        let mut ours: Vec<_> = secrets.iter().map(SigningKey::public).collect();
        ours.sort();
        let theirs = Set::from_iter_dedup(secrets.iter().map(|key| signer(key).public_key()));

        assert!(ours.iter().map(|our| to_peer(our).unwrap()).eq(theirs));
    }

    #[test]
    fn bytes_off_the_curve_are_refused() {
        let mut bytes = [0; 32];
        bytes[0] = 2;
        assert!(matches!(to_peer(&PublicKey(bytes)), Err(Error::Key(_))));
    }
}
