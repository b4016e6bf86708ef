//! Turns the bulk and control channels into checked messages from numbered guardians, and back.

use std::sync::Arc;

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Receiver, Recipients, Sender};
use commonware_runtime::{IoBuf, Spawner};
use tokio::sync::mpsc;

use crate::{
    Cut, SignedBatch,
    limits::{ANSWER_BATCHES_MAX, ANSWER_BLOCKS_MAX, CONTROL_BYTES_MAX},
    limits::{MAILBOX_MESSAGES_MAX, PEER_MESSAGES_MAX},
    metrics::Metrics,
    wire::{Bulk, Control, encode},
};

/// Who is who.
pub(crate) struct Federation {
    pub namespace: [u8; 32],
    pub roster: Vec<PublicKey>,
    pub me: u8,
}

impl Federation {
    pub fn size(&self) -> usize {
        self.roster.len()
    }

    /// Every guardian's number, ours included.
    pub fn guardians(&self) -> impl Iterator<Item = u8> + use<> {
        (0..).take(self.size())
    }

    /// The number of another guardian.
    pub fn peer(&self, key: &PublicKey) -> Option<u8> {
        let guardian = u8::try_from(self.roster.binary_search(key).ok()?).ok()?;
        (guardian != self.me).then_some(guardian)
    }
}

/// Sends without waiting, and without any promise of arrival.
#[derive(Clone)]
pub(crate) struct Outbox<S> {
    pub federation: Arc<Federation>,
    pub bulk: S,
    pub control: S,
}

impl<S: Sender<PublicKey = PublicKey>> Outbox<S> {
    /// Sends to one guardian, or to all. Returns the message's size.
    pub fn send_bulk(&mut self, to: Option<u8>, message: &Bulk) -> usize {
        let bytes = encode(message);
        let size = bytes.len();
        self.bulk.send(self.recipients(to), bytes, false);
        size
    }

    /// Sends to one guardian, or to all.
    pub fn send(&mut self, to: Option<u8>, message: &Control) {
        self.control.send(self.recipients(to), encode(message), true);
    }

    fn recipients(&self, to: Option<u8>) -> Recipients<PublicKey> {
        let roster = &self.federation.roster;
        to.map_or(Recipients::All, |to| Recipients::One(roster[usize::from(to)].clone()))
    }
}

/// Well-formed messages: every batch is signed by its author, and every list of tips has n.
pub(crate) struct Inbox {
    pub bulk: mpsc::Receiver<(u8, Bulk)>,
    pub control: mpsc::Receiver<(u8, Control)>,
}

impl Inbox {
    pub fn start<R: Receiver<PublicKey = PublicKey>>(
        context: &impl Spawner,
        federation: &Arc<Federation>,
        metrics: &Arc<Metrics>,
        bulk: R,
        control: R,
    ) -> Self {
        let gate = Gate { federation: federation.clone(), metrics: metrics.clone() };
        let (bulk_out, bulk_in) = mpsc::channel(federation.size());
        let (control_out, control_in) = mpsc::channel(MAILBOX_MESSAGES_MAX);

        // Each peer has its own queue and task, so that a flood of signatures delays only itself.
        let checkers = federation.guardians().map(|peer| {
            let (queue, queued) = mpsc::channel(PEER_MESSAGES_MAX);
            let (gate, out) = (gate.clone(), bulk_out.clone());
            context.child("check").spawn(move |_| gate.check_bulk(peer, queued, out));
            queue
        });
        let (checkers, sorter) = (checkers.collect(), gate.clone());
        context.child("bulk").spawn(move |_| sorter.sort_bulk(bulk, checkers));
        context.child("control").spawn(move |_| gate.check_control(control, control_out));
        Self { bulk: bulk_in, control: control_in }
    }
}

#[derive(Clone)]
struct Gate {
    federation: Arc<Federation>,
    metrics: Arc<Metrics>,
}

impl Gate {
    async fn sort_bulk(
        self,
        mut channel: impl Receiver<PublicKey = PublicKey>,
        checkers: Vec<mpsc::Sender<IoBuf>>,
    ) {
        while let Ok((key, bytes)) = channel.recv().await {
            let Some(peer) = self.federation.peer(&key) else { continue };
            if checkers[usize::from(peer)].try_send(bytes).is_err() {
                self.count_drop(peer);
            }
        }
    }

    async fn check_bulk(
        self,
        peer: u8,
        mut queued: mpsc::Receiver<IoBuf>,
        out: mpsc::Sender<(u8, Bulk)>,
    ) {
        while let Some(bytes) = queued.recv().await {
            match borsh::from_slice(bytes.as_ref()).ok().filter(|m| self.admits_bulk(peer, m)) {
                Some(message) => drop(out.send((peer, message)).await),
                None => self.count_drop(peer),
            }
        }
    }

    async fn check_control(
        self,
        mut channel: impl Receiver<PublicKey = PublicKey>,
        out: mpsc::Sender<(u8, Control)>,
    ) {
        while let Ok((key, bytes)) = channel.recv().await {
            let Some(peer) = self.federation.peer(&key) else { continue };
            let small = Some(bytes.as_ref()).filter(|bytes| bytes.len() <= CONTROL_BYTES_MAX);
            let message = small.and_then(|bytes| borsh::from_slice(bytes).ok());
            match message.filter(|message| self.admits_control(message)) {
                Some(message) => drop(out.send((peer, message)).await),
                None => self.count_drop(peer),
            }
        }
    }

    fn admits_bulk(&self, peer: u8, message: &Bulk) -> bool {
        let Federation { namespace, roster, .. } = &*self.federation;
        let authentic = |batch: &SignedBatch| batch.is_authentic(namespace, roster);
        let whole = |cut: &Cut| cut.tips.len() == roster.len();
        match message {
            Bulk::Push(batch) => batch.signed.header.author == peer && authentic(batch),
            Bulk::Batches(all) => all.len() <= ANSWER_BATCHES_MAX && all.iter().all(authentic),
            Bulk::Blocks(all) => all.len() <= ANSWER_BLOCKS_MAX && all.iter().all(whole),
        }
    }

    fn admits_control(&self, message: &Control) -> bool {
        let guardians = self.federation.size();
        match message {
            Control::Proposal(cut) => cut.tips.len() == guardians,
            Control::Report(report) => report.tips.len() == guardians,
            Control::GetBatches { author, .. } => usize::from(*author) < guardians,
            Control::Signed { votes, .. } => votes.len() <= 3,
            Control::GetBlocks { .. } | Control::Probe(_) | Control::Dispute(_) => true,
        }
    }

    fn count_drop(&self, peer: u8) {
        self.metrics.peers[usize::from(peer)].dropped.inc();
    }
}
