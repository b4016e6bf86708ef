//! Writes in the guardian's name where the honest code would not.
//!
//! A lane is a hash chain, so nothing can be slipped into it. But a later lane replaces an earlier
//! one, as after a restart. So attackers write to *side lanes*, named just after the real one. Once
//! such a lane is ordered, the honest code moves on to a fresh one by itself.

use bytes::Bytes;
use commonware_cryptography::ed25519::PrivateKey;
use harbormint_ordering::{
    Header, LaneName, SignedBatch, Tip,
    wire::{Bulk, Control, Spares},
};
use rand::Rng;

use super::{Channel, Cheat, Letter, Rivals, limits::SIDE_LANE_BATCHES_MAX};

pub(super) struct Lanes {
    signer: PrivateKey,
    /// The number of the latest lane that the honest code knows as its own.
    real: u64,
    /// The number of the latest lane that an attacker has written to.
    spoiled: Option<u64>,
    side: Tip,
    /// Whether an attacker has asked to keep its side lane since the last attempt to mend.
    is_held: bool,
}

/// Makes a leader propose a batch of a side lane, and vote for it.
#[derive(Default)]
pub struct Smuggler {
    pub contraband: Option<Tip>,
    rivals: Rivals,
}

impl Lanes {
    pub fn new(signer: PrivateKey) -> Self {
        Self { signer, real: 0, spoiled: None, side: Tip::default(), is_held: false }
    }
}

impl Cheat {
    /// Sends `payload` to all as the first batch of a new side lane, which is `ahead` of the last.
    pub fn push_first(&mut self, ahead: u64, payload: Bytes) -> Tip {
        let lane = LaneName { number: self.lanes.real + 1 + ahead, nonce: self.rng.next_u64() };
        self.push_after(Tip { lane, ..Tip::default() }, payload)
    }

    /// Sends `payload` to all as the next batch of the side lane, while that can be ordered.
    pub fn push_next(&mut self, payload: Bytes) -> Tip {
        let Lanes { real, side, .. } = self.lanes;
        if side.lane.number > real && side.sequence < SIDE_LANE_BATCHES_MAX {
            self.push_after(side, payload)
        } else {
            self.push_first(0, payload)
        }
    }

    /// The start of a side lane that is later than `after`, and than any that this cheat has used.
    pub fn open_lane(&mut self, after: LaneName) -> Tip {
        let mended = self.lanes.spoiled.map_or(0, |spoiled| spoiled + 1);
        let number = after.number.max(self.lanes.real).max(mended).saturating_add(1);
        Tip { lane: LaneName { number, nonce: self.rng.next_u64() }, ..Tip::default() }
    }

    /// Keeps the rig from replacing the side lane, for as long as this is called at every tick.
    pub fn hold_lane(&mut self) {
        self.lanes.is_held = true;
    }

    /// Signs `payload` as the batch that follows `parent`.
    pub fn sign_after(&mut self, parent: Tip, payload: Bytes) -> SignedBatch {
        self.sign_batch(self.header_after(parent), payload)
    }

    /// Signs `payload` for the place that `header` gives.
    pub fn sign_batch(&mut self, header: Header, payload: Bytes) -> SignedBatch {
        if header.author == self.me.0 {
            self.lanes.spoiled = self.lanes.spoiled.max(Some(header.lane.number));
        }
        self.seal(header, payload)
    }

    pub(super) fn note_lane(&mut self, letter: &Letter) {
        if let Some(Control::Report(report)) = letter.read(Channel::Control) {
            self.lanes.real = self.lanes.real.max(report.tips[self.me.index()].lane.number);
        }
    }

    /// Has an empty lane ordered after the spoiled ones, or the guardian could not be honest again.
    pub(super) fn mend_lane(&mut self) {
        if std::mem::take(&mut self.lanes.is_held) {
            return;
        }
        let Some(spoiled) = self.lanes.spoiled.filter(|it| *it >= self.lanes.real) else { return };
        let start = Tip { lane: LaneName { number: spoiled + 1, nonce: 0 }, ..Tip::default() };
        let batch = self.seal(self.header_after(start), Bytes::new());
        self.post(Letter::new(Channel::Bulk, self.others(), &Bulk::Push(batch, Spares::default())));
    }

    fn push_after(&mut self, parent: Tip, payload: Bytes) -> Tip {
        let batch = self.sign_after(parent, payload);
        self.lanes.side = batch.signed.header.tip();
        self.post(Letter::new(Channel::Bulk, self.others(), &Bulk::Push(batch, Spares::default())));
        self.lanes.side
    }

    fn header_after(&self, Tip { lane, sequence, digest }: Tip) -> Header {
        Header { author: self.me.0, lane, sequence: sequence + 1, parent: digest, payload: [0; 32] }
    }

    fn seal(&self, header: Header, payload: Bytes) -> SignedBatch {
        let header = Header { payload: blake3::hash(&payload).into(), ..header };
        SignedBatch { signed: header.sign(&self.federation.id().0, &self.lanes.signer), payload }
    }
}

impl Smuggler {
    pub fn sending(&mut self, cheat: &mut Cheat, letter: &mut Letter) {
        if let Some(Control::Proposal(mut cut)) = letter.read(Channel::Control)
            && let Some(tip) = self.contraband.take()
        {
            let honest = cut.digest();
            cut.tips[cheat.me.index()] = tip;
            self.rivals.add(honest, cut.digest());
            letter.rewrite(&Control::Proposal(cut));
            cheat.did("proposed_invalid_batch");
        }
        if let Some(vote) = letter.vote().and_then(|vote| self.rivals.recast(cheat, &vote)) {
            *letter = Letter::of_vote(letter.peers.clone(), &vote);
        }
    }
}
