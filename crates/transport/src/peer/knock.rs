//! A dialling guardian's proof of who it is, which it sends without waiting for the other side.
//!
//! The handshake proves that too, but only after a round trip, which a stranger can drag out for
//! as long as the slowest network may need. A knock arrives with the connection. It decides only
//! who may begin a handshake: nothing else rests on it.

use std::collections::VecDeque;

use commonware_codec::{Copying, DecodeExt, FixedSize};
use commonware_cryptography::ed25519::{PrivateKey, Signature};
use commonware_cryptography::{Signer, Verifier};
use commonware_utils::sync::Mutex;
use rand_core::CryptoRng;

use crate::keys::PeerKey;
use crate::limits::KNOCKS_REMEMBERED;

/// The caller's key, a nonce whose first byte is the connection's class, and its signature on the listener's key and that nonce.
pub const KNOCK_BYTES: usize = PeerKey::SIZE + size_of::<Nonce>() + Signature::SIZE;

type Nonce = [u8; 16];

/// Makes one guardian's knocks, and checks those of its peers.
pub struct Knocks {
    namespace: Vec<u8>,
    signer: PrivateKey,
    me: PeerKey,
    /// Each peer's latest nonces, so that whoever overhears a knock cannot use it again.
    peers: Vec<(PeerKey, Mutex<VecDeque<Nonce>>)>,
}

impl Knocks {
    pub fn new(namespace: &[u8], signer: PrivateKey, peers: impl Iterator<Item = PeerKey>) -> Self {
        Self {
            namespace: [b"harbormint knock ", namespace].concat(),
            me: signer.public_key(),
            signer,
            peers: peers.map(|peer| (peer, Mutex::default())).collect(),
        }
    }

    /// A knock that `listener` will take once.
    pub fn make(&self, listener: &PeerKey, class: u8, rng: &mut impl CryptoRng) -> Vec<u8> {
        let mut nonce = Nonce::default();
        rng.fill_bytes(&mut nonce);
        nonce[0] = class;
        let signature = self.signer.sign(&self.namespace, &[listener.as_ref(), &nonce].concat());
        [self.me.as_ref(), &nonce, signature.as_ref()].concat()
    }

    /// The number of the peer who made `knock`, and its class, if it is new and is meant for this guardian.
    pub fn check(&self, knock: &[u8]) -> Option<(usize, u8)> {
        let (caller, rest) = knock.split_at_checked(PeerKey::SIZE)?;
        let (nonce, signature): (&Nonce, _) = rest.split_first_chunk()?;
        let number = self.peers.iter().position(|(peer, _)| peer.as_ref() == caller)?;
        let (peer, seen) = &self.peers[number];
        let signature = Signature::decode(Copying(signature)).ok()?;
        peer.verify(&self.namespace, &[self.me.as_ref(), nonce].concat(), &signature)
            .then_some(())?;

        let mut seen = seen.lock();
        (!seen.contains(nonce)).then_some(())?;
        seen.truncate(KNOCKS_REMEMBERED - 1);
        seen.push_front(*nonce);
        Some((number, nonce[0]))
    }
}

#[cfg(test)]
mod tests {
    use commonware_utils::test_rng;

    use super::*;

    /// Guardians 0 to 2 are each other's peers.
    fn guardian(namespace: &[u8], number: u64) -> Knocks {
        let peers = (0..3).map(|seed| PrivateKey::from_seed(seed).public_key());
        Knocks::new(namespace, PrivateKey::from_seed(number), peers)
    }

    #[test]
    fn a_knock_works_once_and_only_from_a_peer_to_the_guardian_that_it_names() {
        let ([caller, listener, third, stranger], rng) =
            ([1, 2, 0, 3].map(|number| guardian(b"ours", number)), &mut test_rng());
        let (first, second) =
            (caller.make(&listener.me, 0, rng), caller.make(&listener.me, 1, rng));
        assert_eq!((first.len(), third.check(&first)), (KNOCK_BYTES, None));
        for at in 0..KNOCK_BYTES {
            let mut damaged = first.clone();
            damaged[at] ^= 1;
            assert_eq!([listener.check(&damaged), listener.check(&first[..at])], [None; 2]);
        }
        let checked = [&first, &second, &first, &second].map(|knock| listener.check(knock));
        assert_eq!(checked, [Some((1, 0)), Some((1, 1)), None, None]);
        for outsider in [stranger, guardian(b"theirs", 1)] {
            assert_eq!(listener.check(&outsider.make(&listener.me, 0, rng)), None);
        }
    }
}
