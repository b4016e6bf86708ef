//! As leader, shows each guardian a block that claims to order every lane to its end, so that it
//! will not complain of censorship.

use harbormint_ordering::{Cut, LaneName, Tip};

use super::rig::{Attacker, Cheat, Letter, Lures};

#[derive(Default)]
pub struct Appease(Lures);

impl Attacker for Appease {
    fn sending(&mut self, cheat: &mut Cheat, letter: &mut Letter) {
        self.0.lay(cheat, letter, |cheat, _, _| {
            let lane = LaneName { number: u64::MAX, nonce: u64::MAX };
            let end = Tip { lane, sequence: u64::MAX, digest: [0; 32] };
            Some(Cut { height: u64::MAX, parent: [0; 32], tips: vec![end; cheat.federation.n()] })
        });
    }
}
