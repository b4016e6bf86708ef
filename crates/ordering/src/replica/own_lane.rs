//! Signs this guardian's batches, and remembers them until they are ordered.

use std::{collections::VecDeque, time::SystemTime};

use bytes::Bytes;
use commonware_cryptography::ed25519::PrivateKey;
use rand_chacha::ChaCha20Rng;
use rand_core::Rng as _;

use super::lane::start_of;
use crate::{
    Header, LaneName, Milestone, SignedBatch, Tip,
    batch::{size, weight},
    network::Roster,
};

pub(super) struct OwnLane {
    signer: PrivateKey,
    nonces: ChaCha20Rng,
    tip: Tip,
    unordered: VecDeque<Bytes>,
    weight: usize,
    /// The last one, so that no height is signed twice.
    milestone: Option<Milestone>,
}

impl OwnLane {
    /// Opens a lane after the one that is `ordered`.
    ///
    /// `now` counts from the wall time at this start, which makes it likely that the name is also
    /// after any that is ordered without our knowing. If the wall clock was set back and it is not,
    /// [`settle`](Self::settle) finds out.
    pub fn open(signer: PrivateKey, nonces: ChaCha20Rng, ordered: &Tip, now: SystemTime) -> Self {
        let clock = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis();
        let tip = Tip::default();
        let mut lane =
            Self { signer, nonces, tip, unordered: VecDeque::new(), weight: 0, milestone: None };
        lane.rename(ordered.lane.number.max(clock as u64));
        lane
    }

    pub fn name(&self) -> LaneName {
        self.tip.lane
    }

    /// Whether nothing has been signed under the present name.
    pub fn is_empty(&self) -> bool {
        self.tip.sequence == 0
    }

    pub fn milestone(&mut self, roster: &Roster, height: u64, view: u64) -> Milestone {
        self.milestone.take_if(|last| (last.height, last.view) != (height, view));
        let sign = || Milestone::sign(&roster.era_namespace(), &self.signer, height, view);
        *self.milestone.get_or_insert_with(sign)
    }

    /// The sequence number of the oldest batch that is not ordered, if there is one.
    pub fn awaited(&self) -> Option<u64> {
        (self.unordered.len() as u64).checked_sub(1).map(|later| self.tip.sequence - later)
    }

    pub fn unordered_bytes(&self) -> u64 {
        self.unordered.iter().map(|payload| size(payload) as u64).sum()
    }

    pub fn has_room(&self, window: usize) -> bool {
        self.weight < window
    }

    pub fn sign(&mut self, roster: &Roster, payload: Bytes) -> SignedBatch {
        let header = Header {
            author: roster.me,
            lane: self.tip.lane,
            sequence: self.tip.sequence + 1,
            parent: self.tip.digest,
            payload: blake3::hash(&payload).into(),
        };
        self.tip = header.tip();
        self.weight += weight(&payload);
        self.unordered.push_back(payload.clone());
        SignedBatch { signed: header.sign(&roster.namespace, &self.signer), payload }
    }

    /// Notes how far our lanes are ordered. If a lane of an earlier boot has overtaken this one,
    /// opens a new one and returns the payloads to sign again.
    pub fn settle(&mut self, ordered: &Tip) -> VecDeque<Bytes> {
        if ordered.lane > self.tip.lane {
            self.rename(ordered.lane.number);
            self.weight = 0;
            return std::mem::take(&mut self.unordered);
        }
        if ordered.lane == self.tip.lane {
            let left = self.tip.sequence.saturating_sub(ordered.sequence);
            while self.unordered.len() as u64 > left {
                self.weight -= self.unordered.pop_front().map_or(0, |payload| weight(&payload));
            }
        }
        VecDeque::new()
    }

    fn rename(&mut self, after: u64) {
        let name = LaneName { number: after.saturating_add(1), nonce: self.nonces.next_u64() };
        self.tip = start_of(name);
    }
}
