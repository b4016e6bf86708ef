//! Sends its peers, on every channel, things that they might keep or work on and can never use.

use bytes::Bytes;
use commonware_consensus::{
    simplex::types::Nullify,
    types::{Epoch, Round, View},
};
use commonware_cryptography::blake3;
use harbormint_ordering::{
    Cut, PAYLOAD_BYTES_MAX, Tip, Vote,
    wire::{Control, Report},
};
use harbormint_store::transfer::{Message, Part};
use rand::RngExt;

use super::rig::{Attacker, Channel, Cheat, Letter};

#[derive(Default)]
pub struct Flood {
    ticks: usize,
    /// What the guardian last told its peers.
    report: Option<Report>,
}

impl Attacker for Flood {
    fn sending(&mut self, _: &mut Cheat, letter: &mut Letter) {
        if let Some(Control::Report(report)) = letter.read(Channel::Control) {
            self.report = Some(report);
        }
    }

    fn tick(&mut self, cheat: &mut Cheat) {
        let Some(report) = &self.report else { return };
        self.ticks += 1;
        let junk = Bytes::from(vec![0xff; (PAYLOAD_BYTES_MAX as f64 * cheat.share) as usize]);

        // A later lane may push an earlier one out, so there is always room for these.
        cheat.push_first(self.ticks as u64, junk.clone());
        cheat.did("junk_batch");
        let channel = Channel::ALL[self.ticks % Channel::ALL.len()];
        cheat.post(Letter { channel, peers: cheat.others(), bytes: junk });
        cheat.did("junk_message");

        let height = report.committed_height + 1 + cheat.rng.random_range(0..64);
        let tips =
            report.tips.iter().map(|tip| Tip { digest: cheat.rng.random(), ..*tip }).collect();
        let loose = Control::Proposal(Cut { height, parent: cheat.rng.random(), tips });
        cheat.post(Letter::new(Channel::Control, cheat.others(), &loose));
        cheat.did("loose_block");

        let round = Round::new(Epoch::zero(), View::new(cheat.rng.random_range(1 << 40..1 << 60)));
        if let Some(vote) = Nullify::sign::<blake3::Digest>(&cheat.scheme, round) {
            cheat.post(Letter::of_vote(cheat.others(), &Vote::Nullify(vote)));
            cheat.did("future_vote");
        }

        for (author, &tip) in (0..).zip(&report.tips) {
            let everything = Control::GetBatches { author, tip, above: 0 };
            cheat.post(Letter::new(Channel::Control, cheat.others(), &everything));
        }
        let nothing = Message::Ask(Part { file: cheat.rng.random(), chunk: None });
        cheat.post(Letter::new(Channel::Transfer, cheat.others(), &nothing));
        cheat.did("needless_asks");
    }
}
