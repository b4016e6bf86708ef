//! Loses messages among guardians by their kind. The links are encrypted, so it is done on arrival.

use std::{num::NonZeroUsize, ops::Range, sync::Arc, time::Duration};

use commonware_p2p::{Message, Receiver};
use commonware_utils::sync::Mutex;
use harbormint_guardian::Channels;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::{runtime::MachineId, scenario::pick};

/// A channel, and the first byte of an encoding, which gives its kind. `None` stands for all.
type Kind = (usize, Option<u8>);

const VOTES: usize = 0;
const CERTIFICATES: usize = 1;
const RESOLVER: usize = 2;
const BULK: usize = 3;
const CONTROL: usize = 4;
const CHECKPOINTS: usize = 5;
const TRANSFER: usize = 6;
const RECEIPTS: usize = 7;

/// What is lost together.
const KINDS: [&[Kind]; 14] = [
    &[(VOTES, Some(2)), (CERTIFICATES, Some(2)), (RESOLVER, None)],
    &[(VOTES, Some(1)), (CERTIFICATES, Some(1))],
    &[(VOTES, Some(0)), (CERTIFICATES, Some(0))],
    &[(CERTIFICATES, None), (RESOLVER, None)],
    &[(BULK, Some(0))],
    &[(BULK, Some(1)), (BULK, Some(2))],
    &[(BULK, None)],
    &[(CONTROL, Some(0))],
    &[(CONTROL, Some(1))],
    &[(CONTROL, None)],
    &[(CHECKPOINTS, Some(0))],
    &[(CHECKPOINTS, Some(2))],
    &[(TRANSFER, None)],
    &[(RECEIPTS, None)],
];

/// For a while, no message of some kinds arrives.
#[derive(Clone, Debug)]
pub struct Omission {
    /// When, from the start of the storm. It ends with the storm at the latest.
    during: Range<Duration>,
    /// The guardian that misses them, or all.
    victim: Option<MachineId>,
    kinds: &'static [Kind],
}

/// The omissions that are in force. Clones share them.
#[derive(Clone, Debug, Default)]
pub(super) struct Omissions(Arc<Mutex<Vec<Omission>>>);

/// The receiving end of one machine's channel.
#[derive(Debug)]
pub(super) struct Lossy<R> {
    receiver: R,
    machine: MachineId,
    channel: usize,
    omissions: Omissions,
}

impl Omission {
    pub(super) fn draw(rng: &mut ChaCha8Rng, n: usize, storm: Duration) -> Self {
        let start = rng.random_range(Duration::ZERO..storm);
        Self {
            during: start..start + rng.random_range(Duration::ZERO..storm),
            victim: Some(rng.random_range(0..n as MachineId)).filter(|_| rng.random_bool(0.8)),
            kinds: pick(rng, &KINDS),
        }
    }
}

impl Omissions {
    /// Puts in force those of `all` that go on at `now`, and no others.
    pub fn set(&self, all: &[Omission], now: Duration) {
        *self.0.lock() = all.iter().filter(|it| it.during.contains(&now)).cloned().collect();
    }

    /// Makes `machine`'s channels subject to them.
    pub fn apply<S, R>(&self, machine: MachineId, all: Channels<S, R>) -> Channels<S, Lossy<R>> {
        let mut channels = VOTES..=RECEIPTS;
        let mut lossy = |(sender, receiver)| {
            let channel = channels.next().expect("each has a number");
            (sender, Lossy { receiver, machine, channel, omissions: self.clone() })
        };
        Channels {
            ordering: all.ordering.map(&mut lossy),
            checkpoints: lossy(all.checkpoints),
            transfer: lossy(all.transfer),
            receipts: lossy(all.receipts),
        }
    }
}

impl<R> Lossy<R> {
    fn loses(&self, bytes: &[u8]) -> bool {
        let (_, bytes) = harbormint_ordering::split_era_tag(bytes);
        let is_it = |(channel, first): &Kind| {
            *channel == self.channel && first.is_none_or(|it| bytes.first() == Some(&it))
        };
        self.omissions.0.lock().iter().any(|Omission { victim, kinds, .. }| {
            victim.is_none_or(|it| it == self.machine) && kinds.iter().any(is_it)
        })
    }
}

impl<R: Receiver> Receiver for Lossy<R> {
    type Error = R::Error;
    type PublicKey = R::PublicKey;

    async fn recv(&mut self) -> Result<Message<R::PublicKey>, R::Error> {
        loop {
            let message = self.receiver.recv().await?;
            if !self.loses(message.1.as_ref()) {
                return Ok(message);
            }
            tracing::debug!("a message was lost by its kind");
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.receiver.capacity()
    }
}
