//! Turns the bulk and control channels into checked messages from numbered guardians, and back.

use std::sync::Arc;

use bytes::Bytes;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Receiver as _, Recipients, Sender};
use commonware_runtime::Spawner;
use harbormint_crypto::Committee;
use harbormint_protocol::{Era, FederationId};
use harbormint_runtime::SendWindow;
use harbormint_transport::policer;
use tokio::sync::{Semaphore, mpsc};

use crate::{
    Cut, SignedBatch,
    limits::{ANSWER_BATCHES_MAX, ANSWER_BLOCKS_MAX, OWED_ANSWERS_MAX, STRETCH_ANSWERS_MAX},
    metrics::Metrics,
    wire::{Bulk, Control, Report, Spares, encode},
};

/// Which key holds each seat of the committee, and which seat is ours.
pub(crate) struct Roster {
    /// The federation's. Lanes are signed under it in every era, since old blocks must stay valid.
    pub namespace: [u8; 32],
    pub era: Era,
    pub keys: Vec<PublicKey>,
    /// See [`Config::former_rosters`](crate::Config::former_rosters).
    pub former: Vec<Vec<PublicKey>>,
    pub me: u8,
}

impl Roster {
    /// What votes and milestones are signed under.
    pub fn era_namespace(&self) -> [u8; 32] {
        self.era.namespace(FederationId(self.namespace))
    }

    pub fn size(&self) -> usize {
        self.keys.len()
    }

    pub fn committee(&self) -> Committee {
        Committee::of(self.size())
    }

    /// Every guardian's number, ours included.
    pub fn guardians(&self) -> impl Iterator<Item = u8> + use<> {
        (0..).take(self.size())
    }

    /// The number of another guardian.
    pub fn peer(&self, key: &PublicKey) -> Option<u8> {
        let guardian = u8::try_from(self.keys.binary_search(key).ok()?).ok()?;
        (guardian != self.me).then_some(guardian)
    }
}

/// Sends without waiting, and without any promise of arrival.
#[derive(Clone)]
pub(crate) struct Outbox<S> {
    pub roster: Arc<Roster>,
    bulk: S,
    control: S,
    /// For each guardian, a permit for each answer that we have asked for and not had.
    owed: Arc<[Semaphore]>,
}

impl<S: Sender<PublicKey = PublicKey>> Outbox<S> {
    pub fn new(roster: Arc<Roster>, bulk: S, control: S) -> Self {
        let owed = roster.guardians().map(|_| Semaphore::new(0)).collect();
        Self { roster, bulk, control, owed }
    }

    /// Sends a batch of our own to every peer that `has_room` for it.
    pub fn push(&mut self, batch: SignedBatch, spares: Spares, has_room: impl Fn(u8) -> bool) {
        let keys = self.roster.guardians().zip(&self.roster.keys);
        let keys = keys.filter(|(peer, _)| *peer != self.roster.me && has_room(*peer));
        let recipients = Recipients::Some(keys.map(|(_, key)| key.clone()).collect());
        self.bulk.send(recipients, encode(&Bulk::Push(batch, spares)), false);
    }

    /// Sends an answer once there is room in `window`, and returns its size.
    pub async fn answer(&mut self, to: u8, message: &Bulk, window: &SendWindow) -> usize {
        let bytes = window.admit(encode(message).into()).await;
        let size = bytes.len();
        self.bulk.send(self.recipients(Some(to)), bytes, false);
        size
    }

    /// Sends to one guardian, or to all.
    pub fn send(&mut self, to: Option<u8>, message: &Control) {
        let answers = match message {
            Control::GetStretch { bytes_max: None, .. } => STRETCH_ANSWERS_MAX,
            Control::GetBlocks { .. } | Control::GetBatches { .. } | Control::GetStretch { .. } => {
                1
            }
            _ => 0,
        };
        if let Some(owed) = to.map(|peer| &self.owed[usize::from(peer)]) {
            owed.add_permits(answers.min(OWED_ANSWERS_MAX - owed.available_permits()));
        }
        self.control.send(self.recipients(to), encode(message), true);
    }

    fn recipients(&self, to: Option<u8>) -> Recipients<PublicKey> {
        let roster = &self.roster.keys;
        to.map_or(Recipients::All, |to| Recipients::One(roster[usize::from(to)].clone()))
    }
}

/// Well-formed messages: every batch is signed by its author, and every list of tips has n.
pub(crate) struct Inbox {
    pub bulk: mpsc::Receiver<(u8, Bulk)>,
    pub control: ControlInbox,
}

pub(crate) struct ControlInbox {
    channel: policer::Inbox,
    checker: Checker,
}

#[derive(Clone)]
struct Checker {
    roster: Arc<Roster>,
    metrics: Arc<Metrics>,
    owed: Arc<[Semaphore]>,
}

impl Inbox {
    /// Takes only as many answers from a peer as `outbox` has asked it for.
    pub fn start<S>(
        context: &impl Spawner,
        outbox: &Outbox<S>,
        metrics: Arc<Metrics>,
        bulk: policer::Inbox,
        control: policer::Inbox,
    ) -> Self {
        let (roster, owed) = (outbox.roster.clone(), outbox.owed.clone());
        let (checked, queue) = mpsc::channel(roster.size());
        let checker = Checker { roster, metrics, owed };
        // Each peer has its own task, so that its signatures delay only itself.
        for channel in bulk.split() {
            let (checker, checked) = (checker.clone(), checked.clone());
            context.child("check").spawn(move |_| checker.check_bulk(channel, checked));
        }
        Self { bulk: queue, control: ControlInbox { channel: control, checker } }
    }
}

impl ControlInbox {
    /// Cancelling the wait loses nothing.
    pub async fn recv(&mut self) -> Option<(u8, Control)> {
        loop {
            let (key, bytes) = self.channel.recv().await.ok()?;
            let Some(peer) = self.checker.roster.peer(&key) else { continue };
            match borsh::from_slice(bytes.as_ref()) {
                Ok(message) if self.checker.admits_control(&message) => {
                    return Some((peer, message));
                }
                _ => self.checker.count_drop(peer),
            }
        }
    }
}

impl Checker {
    async fn check_bulk(self, mut channel: policer::Inbox, checked: mpsc::Sender<(u8, Bulk)>) {
        while let Ok((key, bytes)) = channel.recv().await {
            let Some(peer) = self.roster.peer(&key) else { continue };
            match self.decode_bulk(peer, &bytes.into()) {
                Some(message) if self.is_authentic(&message) => {
                    drop(checked.send((peer, message)).await);
                }
                Some(Bulk::Batches(all)) if self.were_authentic(&all) => self.count_drop(peer),
                // An honest guardian has checked every batch that it passes on.
                Some(_) => channel.muter().mute(&key, "a batch that its author did not sign"),
                None => self.count_drop(peer),
            }
        }
    }

    fn decode_bulk(&self, peer: u8, bytes: &Bytes) -> Option<Bulk> {
        if !Bulk::is_push(bytes) {
            self.owed[usize::from(peer)].try_acquire().ok()?.forget();
        }
        let whole = |cut: &Cut| cut.tips.len() == self.roster.size();
        Bulk::decode(bytes).filter(|message| match message {
            Bulk::Push(batch, _) => batch.signed.header.author == peer,
            Bulk::Batches(all) => all.len() <= ANSWER_BATCHES_MAX,
            Bulk::Blocks(all) => all.len() <= ANSWER_BLOCKS_MAX && all.iter().all(whole),
        })
    }

    fn is_authentic(&self, message: &Bulk) -> bool {
        let Roster { namespace, keys, .. } = &*self.roster;
        let authentic = |batch: &SignedBatch| batch.is_authentic(namespace, keys);
        match message {
            Bulk::Push(batch, _) => authentic(batch),
            Bulk::Batches(all) => all.iter().all(authentic),
            Bulk::Blocks(_) => true,
        }
    }

    fn were_authentic(&self, all: &[SignedBatch]) -> bool {
        let Roster { namespace, keys, former, .. } = &*self.roster;
        let rosters = || former.iter().chain([keys]);
        !former.is_empty()
            && all.iter().all(|it| rosters().any(|keys| it.is_authentic(namespace, keys)))
    }

    fn admits_control(&self, message: &Control) -> bool {
        let guardians = self.roster.size();
        match message {
            Control::Proposal(cut) => cut.tips.len() == guardians,
            Control::Report(Report { tips, attested, .. }) => {
                tips.len() == guardians
                    && attested.iter().all(|(author, _)| usize::from(*author) < guardians)
            }
            Control::GetBatches { author, .. } | Control::GetStretch { author, .. } => {
                usize::from(*author) < guardians
            }
            Control::Signed { votes, .. } => votes.len() <= 3,
            Control::GetBlocks { .. }
            | Control::Probe(_)
            | Control::Dispute(_)
            | Control::Milestone(_) => true,
        }
    }

    fn count_drop(&self, peer: u8) {
        self.metrics.peers[usize::from(peer)].dropped.inc();
    }
}
