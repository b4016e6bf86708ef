//! Votes only as leader, and then takes no batches. So honest leaders need every honest vote, while
//! its own terms finalize heartbeats with the quickest.

use super::rig::{Attacker, Channel, Cheat, Letter};

pub struct Abstain;

impl Attacker for Abstain {
    fn sending(&mut self, cheat: &mut Cheat, letter: &mut Letter) {
        if letter.channel == Channel::Votes && !cheat.is_leading {
            letter.peers.clear();
            cheat.did("withheld_vote");
        }
    }

    fn receiving(&mut self, cheat: &mut Cheat, letter: &Letter) -> bool {
        letter.channel != Channel::Bulk || !cheat.is_leading
    }
}
