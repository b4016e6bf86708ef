//! Rounds in which every guardian sends every other one message, over a network that drops some.
//!
//! Each tick, a guardian tells each peer how many of its messages it holds, and attaches the
//! message that the peer needs next.
//!
//! Each process picks a random nonce, and an *attempt* is named by the hash of all n. When a
//! guardian restarts, the name changes, and everyone starts over without having to agree on it.
//! No name is ever used twice, or the signatures from one attempt would hold in another.

use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_macros::select;
use commonware_p2p::{Receiver, Recipients, Sender};
use commonware_runtime::{Clock, Spawner};
use futures::FutureExt;
use harbormint_protocol::{Digest, Guardian, decode, encode, hash};
use harbormint_transport::keys::{self, PeerKey};
use harbormint_transport::peers::dials;
use rand_core::CryptoRng;
use tracing::{info, warn};
use zeroize::Zeroizing;

use crate::error::{Cheat, Error, Offence};
use crate::terms::Terms;
use crate::{Config, limits};

/// One guardian's message to another in one round. Dealings are secret.
pub type Message = Zeroizing<Vec<u8>>;

/// The round of the message with which a guardian that gives up over the charter shows its [`Terms`].
const TERMS: usize = u32::MAX as usize;

/// Why an attempt ended early.
pub enum Stop {
    /// A guardian has restarted.
    StartOver,
    Cheated(Cheat),
    Failed(Error),
}

impl From<Cheat> for Stop {
    fn from(cheat: Cheat) -> Self {
        Self::Cheated(cheat)
    }
}

/// One guardian's end of the rounds.
pub struct Exchange<E, S, R> {
    context: E,
    sender: S,
    receiver: R,
    charter: Digest,
    terms: Terms,
    me: usize,
    /// The whole roster. Our messages to ourselves pass through our own entry.
    peers: Vec<Peer>,
    nonce: [u8; 32],
    /// Known once every guardian has been heard from.
    attempt: Option<Digest>,
    accusation: Option<Cheat>,
    next_tick: SystemTime,
}

struct Peer {
    key: PeerKey,
    label: String,
    /// See [`connection`].
    connection: String,
    nonce: Option<[u8; 32]>,
    /// Those that it had before.
    retired: Vec<[u8; 32]>,
    /// A guardian that it has lately known by another nonce than we do.
    disputed: Option<usize>,
    progress: Progress,
}

/// What has passed between us and one peer in this attempt.
#[derive(Default)]
struct Progress {
    /// By round.
    outgoing: Vec<Message>,
    incoming: Vec<Message>,
    /// How many of our messages it holds, once it has joined the attempt.
    acknowledged: Option<usize>,
    /// The round of the message that we last sent it, and when to send that again.
    resend: Option<(usize, SystemTime)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Frame {
    pub charter: Digest,
    pub nonce: [u8; 32],
    pub attempt: Option<Digest>,
    /// Every guardian's, as far as the sender knows them.
    pub nonces: Vec<Option<[u8; 32]>>,
    /// How many messages the sender holds from the recipient.
    pub acknowledged: usize,
    /// A round, and the sender's message in it.
    pub message: Option<(usize, Vec<u8>)>,
    /// Why the sender is giving up.
    pub accusation: Option<Cheat>,
}

/// Names the address that must be open for these two to meet, since only one of them dials.
pub fn connection(me: &Guardian, peer: &Guardian) -> String {
    if dials(&me.identity, &peer.identity) {
        format!("check that we can call it at {}", peer.peer_address)
    } else {
        format!("check that it can call us at {}", me.peer_address)
    }
}

impl<E, S, R> Exchange<E, S, R>
where
    E: Spawner + Clock + CryptoRng,
    S: Sender<PublicKey = PeerKey>,
    R: Receiver<PublicKey = PeerKey>,
{
    pub fn new(mut context: E, config: &Config, sender: S, receiver: R) -> Result<Self, Error> {
        let me = config.charter.find(&config.identity.public());
        let me = me.ok_or(harbormint_transport::Error::Roster)?.index();
        let mut nonce = [0; 32];
        context.fill_bytes(&mut nonce);
        let mut peers = Vec::new();
        for (number, guardian) in config.charter.guardians.iter().enumerate() {
            peers.push(Peer {
                key: keys::to_peer(&guardian.identity)?,
                label: format!("{number} ({})", guardian.name),
                connection: connection(&config.charter.guardians[me], guardian),
                nonce: (number == me).then_some(nonce),
                retired: Vec::new(),
                disputed: None,
                progress: Progress::default(),
            });
        }
        Ok(Self {
            next_tick: context.current(),
            context,
            sender,
            receiver,
            charter: hash("harbormint/1/charter", &config.charter),
            terms: Terms::of(&config.charter),
            me,
            peers,
            nonce,
            attempt: None,
            accusation: None,
        })
    }

    /// Waits until every guardian has been heard from, and starts the attempt that they name.
    pub async fn gather(&mut self) -> Result<Digest, Stop> {
        self.attempt = None;
        self.peers.iter_mut().for_each(|peer| peer.progress = Progress::default());
        self.wait_for("greetings", None, |peer| peer.nonce.is_some()).await?;
        Ok(*self.attempt.insert(hash("harbormint/1/ceremony", &(self.charter, self.nonces()))))
    }

    /// Sends each guardian its message, and returns the message from each.
    pub async fn round(
        &mut self,
        name: &str,
        messages: Vec<Message>,
    ) -> Result<Vec<Message>, Stop> {
        assert_eq!(messages.len(), self.peers.len());
        let own = &mut self.peers[self.me].progress;
        let round = own.outgoing.len();
        own.incoming.push(messages[self.me].clone());
        own.acknowledged = Some(round + 1);
        for (peer, message) in self.peers.iter_mut().zip(messages) {
            peer.progress.outgoing.push(message);
        }
        self.tick();
        self.wait_for(name, None, |peer| peer.progress.incoming.len() > round).await?;
        Ok(self.peers.iter().map(|peer| peer.progress.incoming[round].clone()).collect())
    }

    /// Runs seconds of curve arithmetic on another thread, while we go on serving the peers.
    pub async fn compute<T: Send + 'static>(
        &mut self,
        work: impl FnOnce() -> Result<T, Cheat> + Send + 'static,
    ) -> Result<T, Stop> {
        let mut task = self.context.child("compute").shared(true).spawn(|_| async { work() });
        loop {
            select! {
                result = &mut task => return Ok(result.map_err(|_| Stop::Failed(Error::Stopped))??),
                served = self.serve() => served?,
            }
        }
    }

    /// Stays until every peer holds our last message, so that none is left waiting for it.
    ///
    /// The last acknowledgement may itself be lost as its sender leaves, hence the timeout.
    pub async fn leave(&mut self) -> Result<(), Stop> {
        let has_all =
            |peer: &Peer| peer.progress.acknowledged >= Some(peer.progress.outgoing.len());
        self.wait_for("farewells", Some(limits::LEAVE_TIMEOUT), has_all).await?;
        self.say_farewell().await;
        Ok(())
    }

    /// Gives up, telling the others why.
    pub async fn accuse(&mut self, cheat: Cheat) -> Error {
        self.accusation = Some(cheat);
        self.say_farewell().await;
        if cheat.offence == Offence::OtherCharter
            && let Some(theirs) = self.other_terms(cheat.culprit)
        {
            let (other, terms) =
                (&self.peers[cheat.culprit].label, self.terms.differences(&theirs));
            warn!("guardian {other} differs from us in {terms}");
        }
        Error::Cheated { culprit: self.peers[cheat.culprit].label.clone(), offence: cheat.offence }
    }

    async fn say_farewell(&mut self) {
        let end = self.context.current() + limits::FAREWELL_DURATION;
        while self.context.current() < end {
            self.tick();
            self.context.sleep_until(self.next_tick).await;
        }
    }

    /// The other side has given up too, and has shown its terms during our farewell.
    fn other_terms(&mut self, culprit: usize) -> Option<Vec<u8>> {
        let waiting = std::iter::from_fn(|| self.receiver.recv().now_or_never()?.ok());
        let theirs = waiting.filter(|(key, _)| *key == self.peers[culprit].key);
        let mut messages = theirs.filter_map(|(_, it)| decode::<Frame>(it.as_ref()).ok()?.message);
        messages.find_map(|(round, terms)| (round == TERMS).then_some(terms))
    }

    async fn wait_for(
        &mut self,
        what: &str,
        timeout: Option<Duration>,
        is_done: impl Fn(&Peer) -> bool,
    ) -> Result<(), Stop> {
        let started = self.context.current();
        let mut next_report = started + limits::REPORT_INTERVAL;
        while !self.peers.iter().all(&is_done) {
            let now = self.context.current();
            let missing = || {
                let missing = self.peers.iter().filter(|peer| !is_done(peer));
                missing.map(|peer| peer.label.as_str()).collect::<Vec<_>>().join(", ")
            };
            if timeout.is_some_and(|timeout| now >= started + timeout) {
                warn!("no {what} came from guardians {}: ask whether they finished", missing());
                return Ok(());
            }
            if now >= next_report {
                info!("waiting for {what} from guardians {}", missing());
                for Peer { label, connection, .. } in
                    self.peers.iter().filter(|it| it.nonce.is_none())
                {
                    info!(
                        "nothing has come from guardian {label}: if it has started, {connection}"
                    );
                }
                self.report_disputes();
                next_report = now + limits::REPORT_INTERVAL;
            }
            self.serve().await?;
        }
        info!("all {what} are in");
        Ok(())
    }

    /// One who greets us each with another nonce leaves us all waiting for each other.
    fn report_disputes(&mut self) {
        for number in 0..self.peers.len() {
            if let Some(other) = self.peers[number].disputed.take() {
                let (witness, other) = (&self.peers[number].label, &self.peers[other].label);
                warn!(
                    "guardian {witness} says that guardian {other} greeted it otherwise than us: \
                     if this goes on while they can reach each other, one of the two is cheating"
                );
            }
        }
    }

    fn nonces(&self) -> Vec<Option<[u8; 32]>> {
        self.peers.iter().map(|peer| peer.nonce).collect()
    }

    /// Handles one tick or one frame. Cancelling it loses nothing.
    async fn serve(&mut self) -> Result<(), Stop> {
        select! {
            () = self.context.sleep_until(self.next_tick) => {
                self.tick();
                Ok(())
            },
            received = self.receiver.recv() => {
                let (key, bytes) = received.map_err(|_| Stop::Failed(Error::Stopped))?;
                let from = self.peers.iter().position(|peer| peer.key == key);
                self.receive(from.expect("only the roster can connect"), bytes.as_ref())
            },
        }
    }

    fn tick(&mut self) {
        let (now, nonces) = (self.context.current(), self.nonces());
        self.next_tick = now + limits::TICK_INTERVAL;
        for (number, peer) in self.peers.iter_mut().enumerate() {
            if number != self.me {
                let frame = Frame {
                    charter: self.charter,
                    nonce: self.nonce,
                    attempt: self.attempt,
                    nonces: nonces.clone(),
                    acknowledged: peer.progress.incoming.len(),
                    message: match self.accusation.map(|it| it.offence) {
                        Some(Offence::OtherCharter) => Some((TERMS, self.terms.to_bytes())),
                        _ => peer.progress.message_due(now),
                    },
                    accusation: self.accusation,
                };
                self.sender.send(Recipients::One(peer.key.clone()), encode(&frame), false);
            }
        }
    }

    fn receive(&mut self, from: usize, bytes: &[u8]) -> Result<(), Stop> {
        let malformed = Cheat { culprit: from, offence: Offence::Malformed };
        let frame: Frame = decode(bytes).map_err(|_| malformed)?;
        if frame.charter != self.charter {
            return Err(Cheat { culprit: from, offence: Offence::OtherCharter }.into());
        }
        if let Some(Cheat { culprit, offence }) = frame.accusation {
            let accused = self.peers.get(culprit).ok_or(malformed)?.label.clone();
            let accuser = self.peers[from].label.clone();
            return Err(Stop::Failed(Error::Abandoned { accuser, accused, offence }));
        }

        let rounds_begun = self.peers[self.me].progress.outgoing.len();
        let differs = |(peer, theirs): (&Peer, &Option<_>)| {
            peer.nonce.zip(*theirs).is_some_and(|(ours, theirs)| ours != theirs)
        };
        let disputed = self.peers.iter().zip(&frame.nonces).position(differs);
        let peer = &mut self.peers[from];
        if peer.retired.contains(&frame.nonce) {
            return Ok(());
        }
        peer.disputed = disputed;
        if let Some(old) = peer.nonce.replace(frame.nonce).filter(|old| *old != frame.nonce) {
            if peer.retired.len() == limits::RESTARTS_MAX {
                return Err(Cheat { culprit: from, offence: Offence::Restarts }.into());
            }
            peer.retired.push(old);
            warn!("guardian {} has restarted, so the ceremony starts over", peer.label);
            return Err(Stop::StartOver);
        }
        if self.attempt.is_none() || frame.attempt != self.attempt {
            return Ok(());
        }
        peer.progress.acknowledged = Some(frame.acknowledged);
        // An honest peer is at most one round ahead, which bounds what we keep.
        if let Some((round, message)) = frame.message
            && round == peer.progress.incoming.len()
            && round <= rounds_begun
        {
            peer.progress.incoming.push(Message::new(message));
        }
        Ok(())
    }
}

impl Progress {
    /// The message that the peer needs next, unless we have only just sent it.
    fn message_due(&mut self, now: SystemTime) -> Option<(usize, Vec<u8>)> {
        let round = self.acknowledged?;
        let message = self.outgoing.get(round)?;
        if self.resend.is_some_and(|(sent, again)| sent == round && now < again) {
            return None;
        }
        self.resend = Some((round, now + limits::RESEND_INTERVAL));
        Some((round, message.to_vec()))
    }
}
