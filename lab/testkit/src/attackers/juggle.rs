//! As leader, gets a block notarized with a batch that f guardians lack, and votes no more. Then it
//! shows them the block and crowds it out by turns, so that they ask nobody else for either.

use bytes::Bytes;
use harbormint_ordering::{
    Cut, Header, LaneName, SignedBatch, Vote,
    wire::{Bulk, Control, Spares},
};
use harbormint_transport::keys;

use super::rig::{Attacker, Channel, Cheat, Letter};

/// After this many heartbeats, all have committed the block that it builds on.
const IDLE_VOTES: u32 = 10;

#[derive(Default)]
pub struct Juggle {
    /// The last block that the honest code has made, and how often it has voted since.
    last: Option<Cut>,
    votes_since: u32,
    notarized: Option<Cut>,
    report: Option<Letter>,
    ticks: u64,
}

impl Attacker for Juggle {
    fn sending(&mut self, cheat: &mut Cheat, letter: &mut Letter) {
        if self.notarized.is_some() {
            return letter.peers.clear();
        }
        if let Some(Control::Report(_)) = letter.read(Channel::Control) {
            self.report = Some(letter.clone());
        }
        if let Some(Control::Proposal(cut)) = letter.read(Channel::Control) {
            (self.last, self.votes_since) = (Some(cut), 0);
        }
        let Some(vote @ Vote::Notarize(_)) = letter.vote() else { return };
        self.votes_since += 1;
        let is_idle = cheat.is_leading && self.votes_since > IDLE_VOTES;
        let Some(last) = self.last.as_ref().filter(|_| is_idle) else { return };
        let sign = |number| {
            let (lane, payload) = (LaneName { number, nonce: 0 }, blake3::hash(b"").into());
            let header = Header { author: cheat.me.0, lane, sequence: 1, parent: [0; 32], payload };
            let signed = header.sign(&cheat.federation.id().0, &keys::signer(&cheat.keys.identity));
            SignedBatch { signed, payload: Bytes::new() }
        };
        let (decoy, hidden) = (sign(u64::MAX / 2), sign(u64::MAX / 4));
        let mut cut = Cut { height: last.height + 1, parent: last.digest(), ..last.clone() };
        cut.tips[cheat.me.index()] = hidden.signed.header.tip();
        let swap = |block| (block == cut.parent).then(|| cut.digest());
        let Some(vote) = cheat.recast(&vote, swap) else { return };

        let (all, holders) = (cheat.others(), cheat.others().split_off(cheat.federation.f()));
        cheat.post(Letter::new(Channel::Bulk, all.clone(), &Bulk::Push(decoy, Spares::default())));
        cheat.post(Letter::new(Channel::Bulk, holders, &Bulk::Push(hidden, Spares::default())));
        cheat.post(Letter::new(Channel::Control, all.clone(), &Control::Proposal(cut.clone())));
        cheat.post(Letter::of_vote(all, &vote));
        letter.peers.clear();
        self.notarized = Some(cut);
        cheat.did("lured");
    }

    fn tick(&mut self, cheat: &mut Cheat) {
        // It is asked first only while it reports, and reports nothing that it then keeps back.
        self.report.iter().for_each(|report| cheat.post(report.clone()));
        let Some(cut) = &self.notarized else { return };
        let victims = cheat.others()[..cheat.federation.f()].to_vec();
        let heights = match self.ticks % 8 {
            4 => u64::MAX - 64..u64::MAX,
            0 => cut.height..cut.height + 1,
            _ => 0..0,
        };
        for height in heights {
            let block = Control::Proposal(Cut { height, ..cut.clone() });
            cheat.post(Letter::new(Channel::Control, victims.clone(), &block));
        }
        self.ticks += 1;
    }
}
