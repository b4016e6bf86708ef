//! Answers reads from the oldest state there is: nothing spent, and nothing on record.

use harbormint_protocol::{Header, Position, Reading, Statement};

use super::rig::{Attacker, Cheat};

/// How many changes it claims to have applied, and has not.
const POSTDATING: u64 = 100;

pub struct StaleReads;

impl Attacker for StaleReads {
    fn answering(&mut self, cheat: &mut Cheat, _: &mut Header, said: &mut Vec<Statement>) {
        for statement in said {
            match statement {
                Statement::Checked(reading) => forget(cheat, reading),
                Statement::Found(reading) => forget(cheat, reading),
                _ => {}
            }
        }
    }
}

fn forget<K, V: Default + PartialEq>(cheat: &Cheat, reading: &mut Reading<(K, V)>) {
    if !cheat.strikes(reading.nonce) {
        return;
    }
    if reading.items.iter().all(|(_, value)| *value == V::default()) {
        // It may be behind, and then this is as false as forgetting.
        reading.position.0 += POSTDATING;
        return cheat.did("postdated_read");
    }
    reading.items.iter_mut().for_each(|(_, value)| *value = V::default());
    // With the old position the answer is true, if useless, and proves nothing.
    if cheat.pick(reading.nonce, &[false, true]) {
        reading.position = Position(0);
        cheat.did("old_read");
    } else {
        cheat.lied("false_read");
    }
}
