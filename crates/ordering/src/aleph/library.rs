//! Fits the library to our keys, network and runtime.
//!
//! It keeps the types of its units and messages private, so this file also reads their bytes. That
//! ties it to the pinned version.

use std::{collections::VecDeque, sync::Arc};

use aleph_bft::{
    NodeCount, NodeIndex, OrderedUnit, PartialMultisignature as _, Recipient, SignatureSet,
    TaskHandle,
};
use async_trait::async_trait;
use bytes::Bytes;
use commonware_codec::DecodeExt as _;
use commonware_cryptography::{
    Signer as _, Verifier as _,
    ed25519::{self, PrivateKey, PublicKey},
};
use commonware_p2p::Sender;
use commonware_runtime::Spawner;
use commonware_utils::sync::Mutex;
use parity_scale_codec::{DecodeAll as _, Encode as _};
use tokio::sync::{mpsc, oneshot};

use super::{
    limits::CLAIMS_BYTES_MAX,
    tally::Round,
    wire::{Message, Outlet},
};
use crate::{Digest, Error, limits::quorum, network::Federation};

type Signature = [u8; 64];
pub(super) type Packet =
    aleph_bft::NetworkData<Blake3, Vec<u8>, Signature, SignatureSet<Signature>>;

// The first byte of a packet about units, and then the second.
const UNITS: u8 = 0;
const UNIT: u8 = 0;
const COORD_REQUEST: u8 = 1;
const PARENTS_REQUEST: u8 = 2;
const NEWEST_REQUEST: u8 = 4;
const NEWEST_RESPONSE: u8 = 5;
/// The signed part of a response that names no unit. All else that is signed is a hash.
const EMPTY_RESPONSE_BYTES: usize = 25;

/// A signed unit, as the library saves it.
#[derive(Clone)]
pub(super) struct Unit {
    pub session: u64,
    pub round: u16,
    pub creator: u8,
    pub bytes: Bytes,
}

impl Unit {
    pub fn parse(bytes: Bytes) -> Option<Self> {
        let (signed, _) = bytes.split_last_chunk::<64>()?;
        let (round, creator): (u16, u64) = borsh::from_slice(signed.get(..10)?).ok()?;
        let session = u64::from_le_bytes(*signed.last_chunk()?);
        Some(Self { session, round, creator: creator.try_into().ok()?, bytes })
    }

    pub fn is_authentic(&self, federation: &Federation) -> bool {
        self.bytes.split_last_chunk().is_some_and(|(signed, signature)| {
            let digest = <Blake3 as aleph_bft::Hasher>::hash(signed);
            verify(federation, self.session, self.creator.into(), &digest, signature)
        })
    }
}

/// The packet that `peer` sent, if the library may see it.
pub(super) fn admit(bytes: &[u8], peer: u8, guardians: usize) -> Option<Packet> {
    let is_sound = match bytes {
        [UNITS, COORD_REQUEST, rest @ ..] => {
            let (asker, _round, creator): (u64, u16, u64) = borsh::from_slice(rest).ok()?;
            asker == u64::from(peer) && creator < guardians as u64
        }
        [UNITS, PARENTS_REQUEST, rest @ ..] => rest.starts_with(&u64::from(peer).to_le_bytes()),
        [UNITS, NEWEST_REQUEST | NEWEST_RESPONSE, ..] => false,
        _ => true,
    };
    let packet = Packet::decode_all(&mut &*bytes).ok().filter(|_| is_sound)?;
    packet.included_data().iter().all(|claims| claims.len() <= CLAIMS_BYTES_MAX).then_some(packet)
}

/// The bytes of the packet that would carry a saved unit.
pub(super) fn wrap(unit: &[u8]) -> Vec<u8> {
    [&[UNITS, UNIT], unit].concat()
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Blake3;

impl aleph_bft::Hasher for Blake3 {
    type Hash = Digest;

    fn hash(bytes: &[u8]) -> Digest {
        blake3::hash(bytes).into()
    }
}

/// Signs for one session.
#[derive(Clone)]
pub(super) struct Keys {
    pub federation: Arc<Federation>,
    pub signer: PrivateKey,
    pub session: u64,
}

impl aleph_bft::Index for Keys {
    fn index(&self) -> NodeIndex {
        NodeIndex(self.federation.me.into())
    }
}

impl aleph_bft::Keychain for Keys {
    type Signature = Signature;

    fn node_count(&self) -> NodeCount {
        NodeCount(self.federation.size())
    }

    fn sign(&self, message: &[u8]) -> Signature {
        let signature = self.signer.sign(&domain(&self.federation, self.session), message);
        signature.as_ref().try_into().expect("Ed25519 signatures have 64 bytes")
    }

    fn verify(&self, message: &[u8], signature: &Signature, signer: NodeIndex) -> bool {
        // See `Port::answer_roll_call`.
        let is_ours = message.len() == EMPTY_RESPONSE_BYTES;
        let signer = if is_ours { self.federation.me.into() } else { signer.0 };
        verify(&self.federation, self.session, signer, message, signature)
    }
}

impl aleph_bft::MultiKeychain for Keys {
    type PartialMultisignature = SignatureSet<Signature>;

    fn bootstrap_multi(&self, signature: &Signature, signer: NodeIndex) -> SignatureSet<Signature> {
        SignatureSet::with_size(NodeCount(self.federation.size())).add_signature(signature, signer)
    }

    fn is_complete(&self, message: &[u8], set: &SignatureSet<Signature>) -> bool {
        set.iter().count() >= quorum(self.federation.size())
            && set.iter().all(|(signer, signature)| {
                verify(&self.federation, self.session, signer.0, message, signature)
            })
    }
}

fn domain(federation: &Federation, session: u64) -> Vec<u8> {
    [b"harbormint aleph ", &federation.namespace[..], &session.to_le_bytes()].concat()
}

fn verify(all: &Federation, session: u64, signer: usize, message: &[u8], by: &Signature) -> bool {
    let signature = ed25519::Signature::decode(Bytes::copy_from_slice(by)).ok();
    (all.roster.get(signer).zip(signature))
        .is_some_and(|(key, signature)| key.verify(&domain(all, session), message, &signature))
}

/// One session's network.
pub(super) struct Port<S> {
    keys: Keys,
    outlet: Mutex<Outlet<S>>,
    inbox: mpsc::Receiver<Packet>,
    /// At most one for each guardian.
    answers: Mutex<VecDeque<Packet>>,
}

impl<S> Port<S> {
    pub fn new(keys: Keys, outlet: Outlet<S>, inbox: mpsc::Receiver<Packet>) -> Self {
        Self { keys, outlet: Mutex::new(outlet), inbox, answers: Mutex::default() }
    }

    /// Before each session the library asks all peers for our newest unit, and waits 5 s if one is
    /// down. The feature that turns this off does not compile. `standing` asks the same once at
    /// boot, so here we answer "none" for each peer, under our own key. `admit` lets no other in.
    fn answer_roll_call(&self, request: &[u8], peer: u8) -> Option<Packet> {
        let (me, salt) = request.split_at_checked(8)?;
        let response = [me, &u64::from(peer).to_le_bytes(), &[0], salt].concat();
        let signature = aleph_bft::Keychain::sign(&self.keys, &response);
        let bytes = [&[UNITS, NEWEST_RESPONSE], &response[..], &signature].concat();
        Packet::decode_all(&mut &bytes[..]).ok()
    }
}

#[async_trait]
impl<S: Sender<PublicKey = PublicKey>> aleph_bft::Network<Packet> for Port<S> {
    fn send(&self, packet: Packet, recipient: Recipient) {
        let to = match recipient {
            Recipient::Everyone => None,
            Recipient::Node(peer) if peer.0 < self.keys.federation.size() => Some(peer.0 as u8),
            Recipient::Node(_) => return,
        };
        let bytes = packet.encode();
        if let ([UNITS, NEWEST_REQUEST, request @ ..], Some(peer)) = (&bytes[..], to) {
            return self.answers.lock().extend(self.answer_roll_call(request, peer));
        }
        self.outlet.lock().send(to, &Message::Library { session: self.keys.session, bytes });
    }

    /// The library calls this afresh after each `send`.
    async fn next_event(&mut self) -> Option<Packet> {
        let answer = self.answers.lock().pop_front();
        match answer {
            Some(answer) => Some(answer),
            None => Some(crate::aleph::driver::next(&mut self.inbox).await),
        }
    }
}

/// What a session tells the driver.
pub(super) enum Call {
    /// It signs its next unit once it has the claims.
    Claims(oneshot::Sender<Vec<u8>>),
    Ordered(Round),
    Failed(Error),
}

/// One session's line to the driver. It carries at most two calls for each round.
#[derive(Clone)]
pub(super) struct Line {
    pub session: u64,
    pub calls: mpsc::UnboundedSender<(u64, Call)>,
}

impl Line {
    pub fn call(&self, call: Call) {
        // If the driver has ended, so will the session.
        let _ = self.calls.send((self.session, call));
    }
}

#[async_trait]
impl aleph_bft::DataProvider for Line {
    type Output = Vec<u8>;

    async fn get_data(&mut self) -> Option<Vec<u8>> {
        let (reply, claims) = oneshot::channel();
        self.call(Call::Claims(reply));
        match claims.await {
            Ok(claims) => Some(claims),
            // To return at all is leave to sign.
            Err(_) => std::future::pending().await,
        }
    }
}

impl aleph_bft::UnitFinalizationHandler for Line {
    type Data = Vec<u8>;
    type Hasher = Blake3;

    fn batch_finalized(&mut self, units: Vec<OrderedUnit<Vec<u8>, Blake3>>) {
        let claims = units.into_iter().filter_map(|unit| Some((unit.creator.0 as u8, unit.data?)));
        self.call(Call::Ordered(claims.collect()));
    }
}

/// Runs the library's tasks under a session's own.
pub(super) struct Tasks<E>(pub Arc<E>);

impl<E> Clone for Tasks<E> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<E: Spawner> aleph_bft::SpawnHandle for Tasks<E> {
    fn spawn(&self, _: &'static str, task: impl Future<Output = ()> + Send + 'static) {
        self.0.child("task").spawn(|_| task);
    }

    fn spawn_essential(
        &self,
        _: &'static str,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> TaskHandle {
        let handle = self.0.child("task").spawn(|_| task);
        Box::pin(async { handle.await.map_err(drop) })
    }
}
