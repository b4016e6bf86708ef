//! A rushing dealer: guardian 0 sees the others' commitments before it shows its own.
//!
//! Only the honest check their shares. With more than f cheats there are fewer than t of those, so
//! a commitment can match them all although its dealer does not know its polynomial.

use std::ops::Range;

use commonware_codec::{Decode, Encode, RangeCfg, Read, modes};
use commonware_cryptography::Signer;
use commonware_cryptography::bls12381::dkg::feldman_desmedt::{DealerPrivMsg, Reveal};
use commonware_cryptography::bls12381::primitives::group::{G2, Scalar};
use commonware_cryptography::bls12381::primitives::sharing::Mode;
use commonware_cryptography::ed25519::{PrivateKey, Signature};
use commonware_cryptography::transcript::{Transcript, Version};
use commonware_math::algebra::{Additive, CryptoGroup, Field, Ring};
use commonware_utils::NZU32;
use commonware_utils::ordered::{Map, Set};
use harbormint_protocol::{Digest, KeysetSpec};
use harbormint_transport::keys;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

use super::{ATTEMPT, Mail, configs, inbox};
use crate::contribution::Origin;
use crate::dkg::{Dealing, Party};
use crate::error::{Cheat, Offence};
use crate::exchange::Message;

/// A commitment's points, the constant term first. It is encoded as commonware's is.
type Commitment = Vec<G2>;

/// A dealing, taken apart: the commitment, the proof's bytes and the share.
type Parts = (Commitment, [u8; 128], DealerPrivMsg);

/// The making of one key. Every guardian has made its first two messages by the rules, and the
/// test may change any of them before they are delivered.
struct Rush {
    signers: Vec<PrivateKey>,
    t: usize,
    honest: Range<usize>,
    parties: Vec<Party>,
    hashes: Mail,
    dealings: Mail,
}

impl Rush {
    /// The cheats are guardian 0 and the last of the roster.
    fn new(n: usize, cheats: usize) -> Self {
        let configs = configs(0..n as u16);
        let party = |me: usize| Party::new(&configs[me], ATTEMPT, 1, rng(me as u64)).commit();
        let (parties, hashes): (Vec<_>, Mail) = (0..n).map(party).unzip();
        // This only gets at the dealings. Each party is given its hashes again when they are final.
        let deal = |party: Party| party.deal(&inbox(&hashes, 0)).unwrap();
        let (parties, dealings) = parties.into_iter().map(deal).unzip();
        let signers = configs.iter().map(|config| keys::signer(&config.identity)).collect();
        let (t, honest) = (configs[0].charter.t(), 1..1 + n - cheats);
        Self { signers, t, honest, parties, hashes, dealings }
    }

    fn dealing(&self, dealer: usize, player: usize) -> Parts {
        only_item(&self.dealings[dealer][player], ((RangeCfg::exact(self.t), ()), (), ()))
    }

    /// A commitment for guardian 0 that makes one coefficient of the sum `target`, and that still
    /// matches every honest guardian's share. It is made of public points alone.
    fn steer(&self, coefficient: usize, target: G2) -> Commitment {
        // A polynomial with a root at each honest guardian, and a term in `coefficient`.
        let mut free = vec![Scalar::zero(); coefficient.saturating_sub(self.honest.len())];
        free.push(Scalar::one());
        for root in self.honest.clone().map(|player| Scalar::from_u64(player as u64 + 1)) {
            free.insert(0, Scalar::zero());
            for term in 1..free.len() {
                let product = free[term].clone() * &root;
                free[term - 1] -= &product;
            }
        }
        let terms = (0..self.t).map(|dealer| self.dealing(dealer, 0).0[coefficient]);
        let step = terms.fold(target, |gap, term| gap - &term) * &free[coefficient].inv();
        let mut commitment = self.dealing(0, 0).0;
        commitment.iter_mut().zip(&free).for_each(|(point, factor)| *point += &(step * factor));
        commitment
    }

    /// Guardian 0 shows the honest guardians `commitment` in place of its own.
    fn show(&mut self, commitment: &Commitment) {
        for player in self.honest.clone() {
            let (_, proof, share) = self.dealing(0, player);
            let dealing = vec![(commitment.clone(), proof, share)];
            self.dealings[0][player] = Message::new(dealing.encode().to_vec());
        }
    }

    /// Guardian 0 has sent `players` the right hash for what it shows them. No real cheat has such
    /// foresight, so this tests what stands behind the hashes.
    fn foresee(&mut self, players: Range<usize>) {
        for player in players {
            let limits = (NZU32!(self.t as u32), ());
            let (contribution, _): Dealing = only_item(&self.dealings[0][player], limits);
            let hash = contribution.hash(Origin { attempt: ATTEMPT, key: 0, dealer: 0 });
            self.hashes[0][player] = Message::new(vec![hash.0].encode().to_vec());
        }
    }

    /// The rest of the ceremony, and what guardian 1, which is honest, makes of it.
    fn finish(self) -> Result<KeysetSpec, Cheat> {
        let shown = self.dealing(0, 1).0;
        self.finish_with_log_of(&shown)
    }

    /// The same, where the cheats acknowledge `commitment` without checking it.
    fn finish_with_log_of(mut self, commitment: &Commitment) -> Result<KeysetSpec, Cheat> {
        let acknowledge = |(me, party): (_, Party)| {
            let (party, _) = party.deal(&inbox(&self.hashes, me))?;
            party.acknowledge(&inbox(&self.dealings, me))
        };
        let acknowledged = self.parties.drain(..).enumerate().map(acknowledge);
        let (parties, acks): (Vec<_>, Mail) = acknowledged.collect::<Result<_, _>>()?;
        let publish = |(me, party): (_, Party)| party.publish(&inbox(&acks, me));
        let published = parties.into_iter().enumerate().skip(1).map(publish);
        let (mut parties, mut logs): (Vec<_>, Mail) = published.collect::<Result<_, _>>()?;
        logs.insert(0, vec![self.log(commitment, &acks); acks.len()]);
        Ok(parties.remove(0).finish(&inbox(&logs, 1))?.0)
    }

    /// Guardian 0's log, written by hand because commonware signs only for shares that are right.
    fn log(&self, commitment: &Commitment, acks: &Mail) -> Message {
        let roster = Set::from_iter_dedup(self.signers.iter().map(Signer::public_key));
        let mut round = Transcript::new(b"_COMMONWARE_CRYPTOGRAPHY_BLS12381_DKG", Version::V0);
        round.commit(ATTEMPT.0.as_slice()).commit(0u64.encode()).commit(None::<u8>.encode());
        round.commit(roster.encode()).commit(roster.encode());
        round.commit(modes![Mode::NonZeroCounter, Reveal::V1].unwrap().encode());
        let round = Transcript::resume(round.summarize(), Version::V0);

        let dealer = self.signers[0].public_key();
        let mut dealt = round.fork(b"ack");
        dealt.commit(dealer.encode()).commit(commitment.encode());
        let ack = |(player, signer): (usize, &PrivateKey)| {
            let is_honest = self.honest.contains(&player);
            let signature: Signature =
                if is_honest { only_item(&acks[player][0], ()) } else { dealt.sign(signer) };
            (signer.public_key(), (0u8, signature))
        };
        let acks = Map::from_iter_dedup(self.signers.iter().enumerate().map(ack));
        let log = (commitment.clone(), 0u8, acks);
        let signature = round.fork(b"log").commit(log.encode()).sign(&self.signers[0]);
        Message::new(vec![(dealer, log, signature)].encode().to_vec())
    }
}

fn only_item<T: Read>(message: &Message, limits: T::Cfg) -> T {
    Vec::decode_cfg(message.to_vec(), &(RangeCfg::exact(1), limits)).unwrap().remove(0)
}

fn rng(seed: u64) -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(seed)
}

fn named(offence: Offence) -> Result<KeysetSpec, Cheat> {
    Err(Cheat { culprit: 0, offence })
}

/// Another dealing by guardian 0 of seven, for each player. It is sound in itself.
fn second_dealing(attempt: Digest) -> Vec<Message> {
    let (party, hashes) = Party::new(&configs(0..7)[0], attempt, 1, rng(99)).commit();
    party.deal(&hashes).unwrap().1
}

/// Or the other tests might pass only because the cheats' messages are badly made.
#[test]
fn a_dealer_that_changes_nothing_is_not_named() {
    let mut rush = Rush::new(7, 4);
    rush.show(&rush.dealing(0, 0).0);
    rush.foresee(0..7);
    rush.finish().unwrap();
}

#[test]
fn no_coalition_below_t_chooses_the_key() {
    let chosen = G2::generator() * &Scalar::from_u64(0xbad);
    for n in 4..=31 {
        let f = (n - 1) / 3;
        let mut rush = Rush::new(n, n - f - 1);
        rush.show(&rush.steer(0, chosen));
        assert_eq!(rush.finish(), named(Offence::OtherDealing), "{n} guardians");
    }
}

#[test]
fn a_chosen_key_has_no_proof_even_with_foresight() {
    for (n, cheats) in [(4, 2), (7, 3), (7, 4), (31, 11), (31, 20)] {
        let mut rush = Rush::new(n, cheats);
        rush.show(&rush.steer(0, G2::generator() * &Scalar::from_u64(0xbad)));
        rush.foresee(0..n);
        assert_eq!(rush.finish(), named(Offence::BadProof), "{cheats} of {n}");
    }
}

/// The constant term stays as it was, so the proof holds and only the hash stands in the way.
#[test]
fn cheats_cannot_lower_the_threshold() {
    let mut rush = Rush::new(7, 4);
    let commitment = rush.steer(rush.t - 1, G2::zero());
    assert_eq!(commitment[0], rush.dealing(0, 0).0[0]);
    rush.show(&commitment);
    assert_eq!(rush.finish(), named(Offence::OtherDealing));
}

/// A dealer that could would try many, and so pick some bits of the key or make its own share zero.
#[test]
fn a_lone_cheat_cannot_swap_one_sound_dealing_for_another() {
    let mut rush = Rush::new(7, 1);
    rush.dealings[0] = second_dealing(ATTEMPT);
    assert_eq!(rush.finish(), named(Offence::OtherDealing));
}

/// Guardian 1 gets the first hash and deals. Only then does the cheat commit to the others.
#[test]
fn a_late_hash_to_some_guardians_yields_no_log() {
    for is_log_of_the_first in [true, false] {
        let mut rush = Rush::new(7, 4);
        let second = second_dealing(ATTEMPT);
        rush.dealings[0][2..].clone_from_slice(&second[2..]);
        rush.foresee(2..7);
        let commitment = rush.dealing(0, if is_log_of_the_first { 1 } else { 2 }).0;
        assert_eq!(rush.finish_with_log_of(&commitment), named(Offence::BadLog));
    }
}

#[test]
fn a_contribution_cannot_be_copied_from_another_dealer_or_attempt() {
    let mut rush = Rush::new(7, 4);
    (rush.hashes[0], rush.dealings[0]) = (rush.hashes[1].clone(), rush.dealings[1].clone());
    assert_eq!(rush.finish(), named(Offence::OtherDealing));

    for copy in [Rush::new(7, 4).dealings.remove(1), second_dealing(Digest([1; 32]))] {
        let mut rush = Rush::new(7, 4);
        rush.dealings[0] = copy;
        rush.foresee(0..7);
        assert_eq!(rush.finish(), named(Offence::BadProof));
    }
}
