//! Fills its lane with copies of other people's requests.
//!
//! Each is valid, so this proves nothing, and peers must verify, store and order them all. It is
//! the one flood that reaches their disks and their cores, and it costs the cheat nothing.

use std::collections::VecDeque;

use harbormint_ordering::PAYLOAD_BYTES_MAX;
use harbormint_protocol::{Entry, encode};

use super::rig::{Attacker, Cheat, Letter};

/// Requests that it keeps for copying.
const SEEN_MAX: usize = 1024;

#[derive(Default)]
pub struct Replay {
    seen: VecDeque<Entry>,
}

impl Attacker for Replay {
    /// It copies only what its own guardian has verified, so no other cheat can get it convicted.
    fn sending(&mut self, _: &mut Cheat, letter: &mut Letter) {
        letter.entries().into_iter().for_each(|entry| self.seen.push_front(entry));
        self.seen.truncate(SEEN_MAX);
    }

    fn tick(&mut self, cheat: &mut Cheat) {
        // The list of entries starts with four bytes of length.
        let mut room = ((PAYLOAD_BYTES_MAX - 4) as f64 * cheat.share) as usize;
        let fits = |entry: &&Entry| {
            let len = borsh::object_length(entry).expect("it encodes");
            room.checked_sub(len).map(|left| room = left).is_some()
        };
        let copies: Vec<_> = self.seen.iter().cycle().take_while(fits).collect();
        if !copies.is_empty() {
            cheat.push_next(encode(&copies).into());
            cheat.did("replayed_batch");
        }
    }
}
