//! Fills its lane with its own valid redemptions of one unit, so that the reserve pays nobody else.
//!
//! The honest code would turn most of them away, so this takes the lane from it. The guardian's
//! own batches reach no peer, and the requests in them travel in a side lane with the redemptions.
//! That lane is kept as full as its window allows, and mended where a batch is lost.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use harbormint_ordering::{
    BLOCK_LANE_BYTES_MAX, Digest, LaneName, PAYLOAD_BYTES_MAX, SignedBatch, Tip,
    wire::{Bulk, Control, Spares},
};
use harbormint_protocol::{Entry, encode};

use super::rig::{Attacker, Channel, Cheat, Letter};

/// How many redemptions the cheat sends, at its full share.
pub const REDEMPTIONS_PER_S: f64 = 4_000.0;
/// The deed that counts them.
pub(super) const SENT: &str = "own_redemption";

/// A lane that has not moved for this long is sent again. No more than this is made up after a pause.
const PATIENCE: Duration = Duration::from_secs(1);
/// Batches that are sent again at one go, well within the bulk channel's burst.
const RESENT_BATCHES_MAX: usize = 64;
/// Ordering counts a shorter batch as this long.
const BATCH_WEIGHT_BYTES_MIN: usize = 16 << 10;

#[derive(Default)]
pub struct FloodRedemptions {
    /// The last batch of the side lane.
    tip: Tip,
    /// Its batches that no leader has proposed yet.
    waiting: VecDeque<SignedBatch>,
    moved_at: Option<SystemTime>,
    /// The latest of this guardian's lanes that a peer has spoken of.
    latest_heard: LaneName,
    /// Members' requests that the guardian has admitted, and the payloads that they came in.
    carried: Vec<Entry>,
    seen: BTreeSet<Digest>,
    /// Redemptions that are due and not yet sent, as of `ticked_at`.
    due: f64,
    ticked_at: Option<SystemTime>,
}

impl Attacker for FloodRedemptions {
    fn sending(&mut self, cheat: &mut Cheat, letter: &mut Letter) {
        let is_own = |batch: &SignedBatch| batch.signed.header.author == cheat.me.0;
        match letter.read(Channel::Bulk) {
            Some(Bulk::Push(batch, _)) => {
                if self.seen.insert(batch.signed.header.payload) {
                    let is_request = |entry: &Entry| entry.request().is_some();
                    self.carried.extend(letter.entries().into_iter().filter(is_request));
                }
                letter.peers.clear();
            }
            Some(Bulk::Batches(batches)) if batches.iter().any(is_own) => letter.peers.clear(),
            _ => {}
        }
        if let Some(Control::Report(mut report)) = letter.read(Channel::Control) {
            report.tips[cheat.me.index()] = self.tip;
            letter.rewrite(&Control::Report(report));
        }
        // The guardian would never propose the side lane, so as leader it has itself replaced.
        if cheat.is_leading && matches!(letter.channel, Channel::Votes | Channel::Control) {
            letter.peers.clear();
        }
    }

    fn receiving(&mut self, cheat: &mut Cheat, letter: &Letter) -> bool {
        let (tips, is_proposed) = match letter.read(Channel::Control) {
            Some(Control::Proposal(cut)) => (cut.tips, true),
            Some(Control::Report(report)) => (report.tips, false),
            _ => return true,
        };
        let Some(tip) = tips.get(cheat.me.index()) else { return true };
        self.latest_heard = self.latest_heard.max(tip.lane);
        let is_covered = |batch: &mut SignedBatch| batch.signed.header.sequence <= tip.sequence;
        while is_proposed
            && tip.lane == self.tip.lane
            && self.waiting.pop_front_if(is_covered).is_some()
        {
            self.moved_at = None;
        }
        true
    }

    fn tick(&mut self, cheat: &mut Cheat) {
        let now = cheat.now();
        let since = |then| now.duration_since(then).unwrap_or_default();
        let elapsed = self.ticked_at.replace(now).map_or(PATIENCE, since);
        cheat.hold_lane();
        if elapsed >= PATIENCE || self.latest_heard > self.tip.lane {
            self.reopen(cheat);
        }
        if since(*self.moved_at.get_or_insert(now)) >= PATIENCE {
            self.moved_at = None;
            self.waiting.iter().take(RESENT_BATCHES_MAX).for_each(|batch| post(cheat, batch));
        }

        let rate = REDEMPTIONS_PER_S * cheat.share;
        self.due = if elapsed < PATIENCE {
            rate.min(self.due + rate * elapsed.as_secs_f64())
        } else {
            0.0
        };
        let weight = |batch: &SignedBatch| batch.payload.len().max(BATCH_WEIGHT_BYTES_MIN);
        let carried = std::mem::take(&mut self.carried);
        if self.waiting.iter().map(weight).sum::<usize>() < BLOCK_LANE_BYTES_MAX {
            self.fill(cheat, carried);
        }
    }
}

impl FloodRedemptions {
    /// Moves what waits to a new side lane, at the start and whenever a later lane has got out.
    fn reopen(&mut self, cheat: &mut Cheat) {
        self.tip = cheat.open_lane(self.latest_heard);
        for batch in std::mem::take(&mut self.waiting) {
            self.push(cheat, batch.payload);
        }
    }

    /// Sends `entries`, and after them the redemptions that are due.
    fn fill(&mut self, cheat: &mut Cheat, mut entries: Vec<Entry>) {
        let carried = entries.len();
        let own = std::iter::from_fn(|| cheat.next_redemption()).take(self.due as usize);
        entries.extend(own.map(|request| Entry::Request(Arc::new(request))));
        self.due = self.due.fract();
        cheat.did_many(SENT, entries.len() - carried);
        self.push_entries(cheat, &entries);
    }

    fn push_entries(&mut self, cheat: &mut Cheat, entries: &[Entry]) {
        let payload = encode(entries);
        if payload.len() > PAYLOAD_BYTES_MAX {
            let halves: [_; 2] = entries.split_at(entries.len() / 2).into();
            halves.into_iter().for_each(|half| self.push_entries(cheat, half));
        } else if !entries.is_empty() {
            self.push(cheat, payload.into());
        }
    }

    fn push(&mut self, cheat: &mut Cheat, payload: Bytes) {
        let batch = cheat.sign_after(self.tip, payload);
        self.tip = batch.signed.header.tip();
        post(cheat, &batch);
        self.waiting.push_back(batch);
    }
}

fn post(cheat: &mut Cheat, batch: &SignedBatch) {
    cheat.post(Letter::new(
        Channel::Bulk,
        cheat.others(),
        &Bulk::Push(batch.clone(), Spares::default()),
    ));
}
