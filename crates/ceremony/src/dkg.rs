//! One guardian's steps in commonware's Feldman DKG, for many independent keys at once. No I/O.
//!
//! Each step takes one message from every guardian and makes one for every guardian, in roster
//! order, this guardian included. A message holds one item for each key.
//!
//! commonware lets a dealer go on without a player's acknowledgement, by revealing that player's
//! share. We allow no reveals. That keeps every share secret, and it gives the agreement that the
//! DKG lacks: every log bears all n acknowledgements, and an honest guardian acknowledges only one
//! commitment from each dealer, so honest guardians cannot end with different keys.
//!
//! commonware's DKG withstands f cheats, and a key must withstand t-1. So each commitment travels
//! as a [`Contribution`]: hashed beforehand, and with a proof. An honest guardian deals only once
//! it holds all n hashes, and acknowledges only what matches them. A log with all n
//! acknowledgements thus shows a commitment that was fixed before any honest guardian dealt.

use commonware_codec::{Copying, Decode, EncodeFixed, EncodeSize, RangeCfg, Read, Write};
use commonware_cryptography::bls12381::dkg::feldman_desmedt::{
    Dealer, DealerLogSummary, DealerPrivMsg, Failure, FinalizeError, Info, Logs, Player, PlayerAck,
    Reveal, SignedDealerLog,
};
use commonware_cryptography::bls12381::primitives::group::{G2, Private, Scalar, Share};
use commonware_cryptography::bls12381::primitives::sharing::{Mode, Sharing};
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_cryptography::ed25519::PrivateKey;
use commonware_math::algebra::Random;
use commonware_parallel::Sequential;
use commonware_utils::ordered::Set;
use commonware_utils::{N3f1, NZU32, Participant};
use harbormint_crypto::bls::{self, EncodedKey, PublicKey, SecretKey};
use harbormint_protocol::{DenominationKeys, Digest, KeysetSpec, Suite};
use harbormint_transport::keys::{self, PeerKey};
use rand_chacha::ChaCha20Rng;
use zeroize::Zeroizing;

use crate::Config;
use crate::contribution::{Contribution, Origin};
use crate::error::{Cheat, Offence};
use crate::exchange::Message;

/// One guardian, as a dealer and as a player.
pub struct Party {
    attempt: Digest,
    me: usize,
    signer: PrivateKey,
    roster: Set<PeerKey>,
    t: usize,
    rng: ChaCha20Rng,
    /// These three have one entry for each key. The dealers last from `commit` to `publish`.
    infos: Vec<Info<MinSig, PeerKey>>,
    players: Vec<Player<MinSig, PrivateKey>>,
    dealers: Vec<Dealer<MinSig, PrivateKey>>,
    /// Our dealings for each guardian, held back from `commit` to `deal`.
    held_back: Vec<Message>,
    /// What each guardian has committed to, for each key. Known from `deal` on.
    hashes: Vec<Vec<[u8; 32]>>,
}

/// What one dealer tells one player of one key. The second part is that player's secret share.
pub type Dealing = (Contribution, DealerPrivMsg);

impl Party {
    /// Every signature is bound to `attempt`. The charter must be valid and list this guardian.
    pub fn new(config: &Config, attempt: Digest, key_count: usize, rng: ChaCha20Rng) -> Self {
        let signer = keys::signer(&config.identity);
        let identities = config.charter.guardians.iter().map(|g| keys::to_peer(&g.identity));
        let roster = Set::from_iter_dedup(identities.map(|key| key.expect("a valid charter")));
        let info = |key| {
            let (dealers, players) = (roster.clone(), roster.clone());
            // This mode puts the guardians at the points 1 to n.
            Info::new::<N3f1>(
                &attempt.0,
                key,
                None,
                Mode::NonZeroCounter,
                Reveal::V1,
                dealers,
                players,
            )
            .expect("the roster is not empty")
        };
        let infos: Vec<_> = (0..key_count as u64).map(info).collect();
        let player = |info: &Info<_, _>| Player::new(info.clone(), signer.clone());
        let players = infos.iter().map(player).collect::<Result<_, _>>().expect("we are listed");
        Self {
            attempt,
            me: config.charter.find(&config.identity.public()).expect("we are listed").index(),
            signer,
            roster,
            t: config.charter.t(),
            rng,
            infos,
            players,
            dealers: Vec::new(),
            held_back: Vec::new(),
            hashes: Vec::new(),
        }
    }

    /// Picks a secret polynomial for each key, and tells everyone only its contribution's hash.
    pub fn commit(mut self) -> (Self, Vec<Message>) {
        let mut dealings: Vec<Vec<Dealing>> = vec![Vec::new(); self.roster.len()];
        let mut hashes = Vec::new();
        for (key, info) in self.infos.iter().enumerate() {
            // The proof needs the constant term, which commonware lets us supply as a share.
            let secret = Scalar::random(&mut self.rng);
            let constant =
                Share::new(Participant::new(self.me as u32), Private::new(secret.clone()));
            let (dealer, commitment, values) = Dealer::start::<N3f1>(
                &mut self.rng,
                info.clone(),
                self.signer.clone(),
                Some(constant),
            )
            .expect("we are listed");
            self.dealers.push(dealer);

            let origin = Origin { attempt: self.attempt, key, dealer: self.me };
            let contribution = Contribution::prove(origin, commitment, &secret, &mut self.rng);
            hashes.push(contribution.hash(origin).0);
            for (dealings, (_, value)) in dealings.iter_mut().zip(values) {
                dealings.push((contribution.clone(), value));
            }
        }
        self.held_back = dealings.iter().map(write).collect();
        let messages = vec![write(&hashes); self.roster.len()];
        (self, messages)
    }

    /// Now that every dealer is bound by its hashes, deals each guardian its share of our secrets.
    pub fn deal(mut self, hashes: &[Message]) -> Result<(Self, Vec<Message>), Cheat> {
        let read = |dealer| self.read(hashes, dealer, ());
        self.hashes = (0..self.roster.len()).map(read).collect::<Result<_, _>>()?;
        let messages = std::mem::take(&mut self.held_back);
        Ok((self, messages))
    }

    /// Checks each dealing's hash, proof and share, and signs for it.
    pub fn acknowledge(mut self, dealings: &[Message]) -> Result<(Self, Vec<Message>), Cheat> {
        let mut messages = Vec::new();
        for (culprit, dealer) in self.roster.iter().enumerate() {
            let limits = (NZU32!(self.t as u32), ());
            let dealings: Vec<Dealing> = self.read(dealings, culprit, limits)?;
            let mut acks = Vec::new();
            for (key, (contribution, value)) in dealings.into_iter().enumerate() {
                let origin = Origin { attempt: self.attempt, key, dealer: culprit };
                if contribution.hash(origin).0 != self.hashes[culprit][key] {
                    return Err(Cheat { culprit, offence: Offence::OtherDealing });
                }
                if !contribution.is_proved(origin) {
                    return Err(Cheat { culprit, offence: Offence::BadProof });
                }
                let ack = self.players[key].dealer_message::<N3f1>(
                    dealer.clone(),
                    contribution.commitment,
                    value,
                );
                acks.push(
                    ack.ok().flatten().ok_or(Cheat { culprit, offence: Offence::BadDealing })?,
                );
            }
            messages.push(write(&acks));
        }
        Ok((self, messages))
    }

    /// Signs, for each key, a log of our commitment and everyone's acknowledgement of it.
    pub fn publish(mut self, acks: &[Message]) -> Result<(Self, Vec<Message>), Cheat> {
        for (culprit, player) in self.roster.iter().enumerate() {
            let acks: Vec<PlayerAck<PeerKey>> = self.read(acks, culprit, ())?;
            for (dealer, ack) in self.dealers.iter_mut().zip(acks) {
                dealer
                    .receive_player_ack(player.clone(), ack)
                    .map_err(|_| Cheat { culprit, offence: Offence::BadAcknowledgement })?;
            }
        }
        let logs: Vec<_> = self.dealers.drain(..).map(Dealer::finalize::<N3f1>).collect();
        let messages = vec![write(&logs); self.roster.len()];
        Ok((self, messages))
    }

    /// Adds up the dealings: the public keys, and our share of each key.
    pub fn finish(mut self, logs: &[Message]) -> Result<(KeysetSpec, Vec<SecretKey>), Cheat> {
        let logs = self.read_logs(logs)?;
        let mut keyset = KeysetSpec { suite: Suite::Bls12381G1, denominations: Vec::new() };
        let mut shares = Vec::new();
        for (player, logs) in std::mem::take(&mut self.players).into_iter().zip(logs) {
            let (sharing, share) = self.add_up(player, logs)?;
            keyset.denominations.push(self.public_keys(&sharing));
            shares.push(secret_key(&share));
        }
        Ok((keyset, shares))
    }

    fn read_logs(&self, messages: &[Message]) -> Result<Vec<Logs<MinSig, PeerKey, N3f1>>, Cheat> {
        let mut by_key: Vec<_> = self.infos.iter().cloned().map(Logs::new).collect();
        for (culprit, dealer) in self.roster.iter().enumerate() {
            let signed: Vec<SignedDealerLog<MinSig, PeerKey>> =
                self.read(messages, culprit, NZU32!(self.roster.len() as u32))?;
            for ((signed, info), logs) in signed.into_iter().zip(&self.infos).zip(&mut by_key) {
                let (_, log) = (signed.check(info))
                    .filter(|(signer, _)| signer == dealer)
                    .ok_or(Cheat { culprit, offence: Offence::BadLog })?;
                if !matches!(log.summary(), DealerLogSummary::Ok { reveals, .. } if reveals.is_empty())
                {
                    return Err(Cheat { culprit, offence: Offence::Reveal });
                }
                logs.record(dealer.clone(), log);
            }
        }
        Ok(by_key)
    }

    /// commonware uses the first t valid logs and passes over false ones without a word. A dealer
    /// could show a false log to only some of us, so we insist on the first t. With fewer than t
    /// cheats one of those is honest, which is all that a key needs.
    fn add_up(
        &mut self,
        player: Player<MinSig, PrivateKey>,
        logs: Logs<MinSig, PeerKey, N3f1>,
    ) -> Result<(Sharing<MinSig>, Share), Cheat> {
        let passed_over = match player.finalize::<N3f1>(&mut self.rng, logs, &Sequential) {
            Ok((output, share)) => {
                let unused = |dealer| output.dealers().position(dealer).is_none();
                match self.roster.iter().take(self.t).position(unused) {
                    None => return Ok((output.public().clone(), share)),
                    culprit => culprit,
                }
            }
            Err(FinalizeError::Failure(Failure::InsufficientLogs { faults, .. })) => {
                self.roster.iter().position(|dealer| faults.get_value(dealer).is_some())
            }
            Err(FinalizeError::Error(error)) => {
                panic!("we lack a dealing that we signed for: {error}")
            }
        };
        let culprit = passed_over.expect("with all n logs in hand, only a false one is unusable");
        Err(Cheat { culprit, offence: Offence::BadLog })
    }

    /// One denomination's keys as the federation file has them.
    ///
    /// An honest dealer's polynomial is in the sum, and no other depends on it. So the sum is
    /// random: no key is zero, and the degree is full.
    fn public_keys(&self, sharing: &Sharing<MinSig>) -> DenominationKeys {
        let share_key = |guardian| {
            public_key(&sharing.partial_public(Participant::new(guardian)).expect("in range"))
        };
        let shares: Vec<_> = (0..self.roster.len() as u32).map(share_key).collect();
        let mint = public_key(sharing.public());
        assert!(bls::is_sharing(&mint, &shares, self.t), "the DKG must yield a t-of-n sharing");
        DenominationKeys {
            mint: mint.encode(),
            shares: shares.iter().map(PublicKey::encode).collect(),
        }
    }

    /// The items in the message from guardian `from`: exactly one for each key.
    pub fn read<T: Read>(
        &self,
        messages: &[Message],
        from: usize,
        limits: T::Cfg,
    ) -> Result<Vec<T>, Cheat> {
        let count = RangeCfg::exact(self.infos.len());
        Vec::decode_cfg(Copying(messages[from].as_slice()), &(count, limits))
            .map_err(|_| Cheat { culprit: from, offence: Offence::Malformed })
    }
}

/// Allocates once, so that growing leaves no copy of a secret behind.
fn write(items: &(impl Write + EncodeSize)) -> Message {
    let mut message = Message::new(Vec::with_capacity(items.encode_size()));
    items.write(&mut *message);
    message
}

fn public_key(point: &G2) -> PublicKey {
    PublicKey::decode(&EncodedKey(point.encode_fixed())).expect("a random key is not infinity")
}

fn secret_key(share: &Share) -> SecretKey {
    let mut bytes = Zeroizing::new([0; 32]);
    share.private.write(&mut bytes.as_mut_slice());
    SecretKey::from_bytes(&bytes).expect("our share's public key is not infinity")
}
