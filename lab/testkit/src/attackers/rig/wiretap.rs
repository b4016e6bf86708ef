//! Stands between the guardian and its peers.

use std::{fmt, num::NonZeroUsize, time::SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::{DecodeExt, Encode};
use commonware_macros::select;
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients, Sender};
use commonware_runtime::{Clock, IoBufs};
use harbormint_guardian::{Channels, Runtime};
use harbormint_ordering::{Vote, split_era_tag, wire::Bulk};
use harbormint_protocol::{Entry, GuardianId, LaneBatch, decode, encode};
use harbormint_transport::keys::PeerKey;

use super::{
    Cheat, Gang,
    limits::{MEND_TICKS, TICK},
};

/// The channels between guardians, in the order in which they are registered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    Votes,
    Certificates,
    Resolver,
    Bulk,
    Control,
    Checkpoints,
    Transfer,
    Receipts,
}

/// A message between this guardian and some peers.
#[derive(Clone)]
pub struct Letter {
    pub channel: Channel,
    /// Whom it goes to, or comes from.
    pub peers: Vec<GuardianId>,
    pub bytes: Bytes,
}

impl Channel {
    pub const ALL: [Self; 8] = [
        Self::Votes,
        Self::Certificates,
        Self::Resolver,
        Self::Bulk,
        Self::Control,
        Self::Checkpoints,
        Self::Transfer,
        Self::Receipts,
    ];

    /// Attackers see and write such messages without the tag.
    fn has_era_tags(self) -> bool {
        matches!(self, Self::Votes | Self::Certificates | Self::Resolver)
    }
}

impl Cheat {
    fn tagged(&self, channel: Channel, bytes: Bytes) -> Bytes {
        if channel.has_era_tags() { [&self.era_tag[..], &bytes].concat().into() } else { bytes }
    }
}

impl Letter {
    pub fn new(channel: Channel, peers: Vec<GuardianId>, message: &impl BorshSerialize) -> Self {
        Self { channel, peers, bytes: encode(message).into() }
    }

    pub fn of_vote(peers: Vec<GuardianId>, vote: &Vote) -> Self {
        Self { channel: Channel::Votes, peers, bytes: vote.encode() }
    }

    /// The message, if the letter is on `channel`.
    pub fn read<T: BorshDeserialize>(&self, channel: Channel) -> Option<T> {
        (self.channel == channel).then(|| decode(&self.bytes).ok())?
    }

    pub fn vote(&self) -> Option<Vote> {
        (self.channel == Channel::Votes).then(|| Vote::decode(self.bytes.clone()).ok())?
    }

    /// What the letter adds to a lane.
    pub fn entries(&self) -> Vec<Entry> {
        match self.read(Channel::Bulk) {
            Some(Bulk::Push(batch, _)) => {
                decode::<LaneBatch>(&batch.payload).unwrap_or_default().entries
            }
            _ => Vec::new(),
        }
    }

    pub fn rewrite(&mut self, message: &impl BorshSerialize) {
        self.bytes = encode(message).into();
    }
}

/// One end of a channel, with the gang listening in.
#[derive(Clone)]
pub(super) struct Tapped<T> {
    end: T,
    channel: Channel,
    gang: Gang,
}

/// Returns the channels for the honest guardian, and the task that sends the attackers' letters.
pub(super) fn attach<E: Runtime, S: Sender<PublicKey = PeerKey>, R>(
    context: &E,
    gang: &Gang,
    Channels { ordering, checkpoints, transfer, receipts }: Channels<S, R>,
) -> (Channels<Tapped<S>, Tapped<R>>, impl Future<Output = ()> + Send + use<E, S, R>) {
    let mut senders = Vec::new();
    let mut tap = |(sender, receiver): (S, R)| {
        let channel = Channel::ALL[senders.len()];
        senders.push(sender.clone());
        let sender = Tapped { end: sender, channel, gang: gang.clone() };
        (sender, Tapped { end: receiver, channel, gang: gang.clone() })
    };
    let ordering = ordering.map(&mut tap);
    let channels = Channels {
        ordering,
        checkpoints: tap(checkpoints),
        transfer: tap(transfer),
        receipts: tap(receipts),
    };
    (channels, deliver(context.child("postman"), gang.clone(), senders))
}

/// Sends each posted letter when it is due, and lets the attackers tick.
async fn deliver(
    clock: impl Clock,
    gang: Gang,
    mut senders: Vec<impl Sender<PublicKey = PeerKey>>,
) {
    let (posted, roster) = gang.with(|cheat| (cheat.posted.clone(), cheat.roster.clone()));
    for ticks in 0u64.. {
        gang.with(Cheat::note_leader);
        gang.with(Cheat::note_era);
        gang.each(|attacker, cheat| attacker.tick(cheat));
        if ticks.is_multiple_of(MEND_TICKS) {
            gang.with(Cheat::mend_lane);
        }
        let mut tick = std::pin::pin!(clock.sleep(TICK));
        loop {
            let now = clock.current();
            let (due, next) = gang.with(|cheat| {
                let due: Vec<_> = cheat.letters.extract_if(.., |(at, _)| *at <= now).collect();
                (due, cheat.letters.iter().map(|(at, _)| *at).fold(now + TICK, SystemTime::min))
            });
            for (_, Letter { channel, peers, bytes }) in due {
                let bytes = gang.with(|cheat| cheat.tagged(channel, bytes));
                let to = peers.iter().map(|peer| roster[peer.index()].clone()).collect();
                let is_urgent = matches!(channel, Channel::Votes | Channel::Control);
                let sent = senders[channel as usize].send(Recipients::Some(to), bytes, is_urgent);
                gang.with(|cheat| cheat.let_out[channel as usize] += sent.len());
            }
            select! {
                () = &mut tick => break,
                () = posted.notified() => {},
                () = clock.sleep_until(next) => {},
            }
        }
    }
}

impl<T> Tapped<T> {
    fn letter(&self, peers: &[PeerKey], bytes: Bytes) -> Letter {
        let number =
            |cheat: &Cheat, key| Some(GuardianId(cheat.roster.binary_search(key).ok()? as u8));
        let peers =
            self.gang.with(|cheat| peers.iter().filter_map(|it| number(cheat, it)).collect());
        let skipped = if self.channel.has_era_tags() { split_era_tag(&bytes).0.len() } else { 0 };
        Letter { channel: self.channel, peers, bytes: bytes.slice(skipped..) }
    }
}

impl<S: Sender<PublicKey = PeerKey>> LimitedSender for Tapped<S> {
    type PublicKey = PeerKey;
    type Checked<'a> = Tapped<S::Checked<'a>>;

    fn check(&mut self, to: Recipients<PeerKey>) -> Result<Self::Checked<'_>, SystemTime> {
        Ok(Tapped { end: self.end.check(to)?, channel: self.channel, gang: self.gang.clone() })
    }
}

impl<S: CheckedSender<PublicKey = PeerKey>> CheckedSender for Tapped<S> {
    type PublicKey = PeerKey;

    fn recipients(&self) -> Vec<PeerKey> {
        self.end.recipients()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let bytes: Bytes = message.into().coalesce().into();
        if self.channel.has_era_tags() {
            self.gang.with(|cheat| cheat.era_tag = split_era_tag(&bytes).0.into());
        }
        let mut letter = self.letter(&self.recipients(), bytes);
        let addressed = letter.peers.len();
        self.gang.with(|cheat| cheat.note_lane(&letter));
        self.gang.each(|attacker, cheat| attacker.sending(cheat, &mut letter));
        if letter.peers.len() == addressed {
            let bytes = self.gang.with(|cheat| cheat.tagged(self.channel, letter.bytes));
            return self.end.send(bytes, priority);
        }
        self.gang.with(|cheat| cheat.post(letter));
        Unreliable::new(Feedback::Ok)
    }
}

impl<R: Receiver<PublicKey = PeerKey>> Receiver for Tapped<R> {
    type Error = R::Error;
    type PublicKey = PeerKey;

    async fn recv(&mut self) -> Result<Message<PeerKey>, R::Error> {
        loop {
            let (peer, bytes) = self.end.recv().await?;
            let letter = self.letter(std::slice::from_ref(&peer), bytes.clone().into());
            let mut passes = true;
            self.gang.each(|attacker, cheat| passes &= attacker.receiving(cheat, &letter));
            if passes {
                return Ok((peer, bytes));
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.end.capacity()
    }
}

impl<T> fmt::Debug for Tapped<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Tapped").field("channel", &self.channel).finish_non_exhaustive()
    }
}
