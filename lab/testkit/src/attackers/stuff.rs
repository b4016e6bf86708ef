//! As leader, has one guardian after another fetch junk for a block that it alone is shown.

use std::time::Duration;

use bytes::Bytes;
use commonware_consensus::Viewable as _;
use harbormint_ordering::{
    Cut, Header, LaneName, PAYLOAD_BYTES_MAX, SignedBatch, Tip, Vote,
    wire::{Bulk, Control},
};
use harbormint_transport::keys;

use super::rig::{Attacker, Channel, Cheat, Letter, Lures};

/// The victim fetches only until the real proposal is notarized.
const HEAD_START: Duration = Duration::from_millis(90);

#[derive(Default)]
pub struct Stuff {
    lures: Lures,
    /// The last block that the honest code has made.
    last: Option<Cut>,
}

impl Attacker for Stuff {
    fn sending(&mut self, cheat: &mut Cheat, letter: &mut Letter) {
        if let Some(Control::Proposal(cut)) = letter.read(Channel::Control) {
            self.last = Some(cut);
        }
        let is_laid = self.lures.lay(cheat, letter, |cheat, victim, vote| {
            let Vote::Notarize(vote) = vote else { return None };
            let last = self.last.as_ref().filter(|it| it.digest() == vote.proposal.payload.0)?;
            let lane = LaneName { number: u64::MAX / 2 + vote.view().get(), nonce: 0 };
            let bytes = (PAYLOAD_BYTES_MAX as f64 * cheat.share) as usize;
            let (junk, mut tip) = (Bytes::from(vec![0xff; bytes]), Tip::default());
            let (author, payload) = (cheat.me.0, blake3::hash(&junk).into());
            let signer = keys::signer(&cheat.keys.identity);
            // Without a first batch, they can never be ordered. They are asked for newest first.
            for sequence in 2..10 {
                let header = Header { author, lane, sequence, parent: tip.digest, payload };
                let signed = header.sign(&cheat.federation.id().0, &signer);
                let answer = Bulk::Batches(vec![SignedBatch { signed, payload: junk.clone() }]);
                let delay = Duration::from_millis(60 + 3 * (9 - sequence));
                cheat.post_after(delay, Letter::new(Channel::Bulk, vec![victim], &answer));
                tip = header.tip();
            }
            let mut lure = Cut { height: last.height + 1, parent: last.digest(), ..last.clone() };
            lure.tips[cheat.me.index()] = tip;
            Some(lure)
        });
        if is_laid {
            cheat.post_after(HEAD_START, letter.clone());
            letter.peers.clear();
        }
    }
}
