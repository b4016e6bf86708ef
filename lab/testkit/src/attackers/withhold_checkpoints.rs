//! Gives nobody a checkpoint's bytes.

use harbormint_guardian::checkpoint::wire::Message;

use super::rig::{Attacker, Channel, Cheat, Letter};

pub struct WithholdCheckpoints;

impl Attacker for WithholdCheckpoints {
    fn receiving(&mut self, cheat: &mut Cheat, letter: &Letter) -> bool {
        match letter.read(Channel::Checkpoints) {
            Some(Message::Ask { digest, .. }) if cheat.strikes(digest) => {
                cheat.did("ignored_ask");
                false
            }
            _ => true,
        }
    }
}
