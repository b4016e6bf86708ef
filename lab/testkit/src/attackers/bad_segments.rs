//! Serves wrong, slow or endless data to a guardian that catches up, and lies about how far it is.

use std::time::Duration;

use harbormint_guardian::checkpoint::{Endorsement, Heading, wire as checkpoints};
use harbormint_protocol::GuardianId;
use harbormint_store::{
    limits::CHUNK_BYTES,
    transfer::{Message, Part},
};

use super::rig::{Attacker, Channel, Cheat, Letter};

/// Just under the time after which a fetcher asks someone else.
const SLOWNESS: Duration = Duration::from_millis(1900);
/// How many ticks an endless answer outlasts the last ask.
const ENDLESS_TICKS: u32 = 100;

#[derive(Default)]
pub struct BadSegments {
    /// Who is sent chunk after chunk, the last of those, and for how many ticks more.
    endless: Option<(Vec<GuardianId>, Part, u32)>,
    turn: usize,
    /// Its last news, with a quorum's signatures passed off as those of the next epoch.
    forged: Option<checkpoints::Message>,
}

impl Attacker for BadSegments {
    fn sending(&mut self, cheat: &mut Cheat, letter: &mut Letter) {
        match letter.read(Channel::Transfer) {
            Some(Message::Give(part, bytes)) if cheat.strikes(part) => {
                self.spoil(cheat, letter, part, bytes);
            }
            Some(Message::Lack(part)) if cheat.strikes(part) => {
                self.spoil(cheat, letter, part, vec![0; CHUNK_BYTES]);
            }
            _ => {}
        }
        match letter.read(Channel::Checkpoints) {
            Some(checkpoints::Message::Part { digest, offset, mut bytes })
                if cheat.strikes((digest, offset)) =>
            {
                bytes.iter_mut().for_each(|byte| *byte ^= 1);
                letter.rewrite(&checkpoints::Message::Part { digest, offset, bytes });
                cheat.did("wrong_checkpoint");
            }
            Some(checkpoints::Message::News(mut news)) if cheat.strikes(news.height) => {
                // Unasked, so that it is there before any true answer can be.
                if let Some(Endorsement { heading: Heading { digest, .. }, .. }) = news.newest {
                    let part = checkpoints::Message::Part { digest, offset: 0, bytes: vec![0; 64] };
                    cheat.post(Letter::new(Channel::Checkpoints, letter.peers.clone(), &part));
                    cheat.did("wrong_checkpoint");
                }
                news.height = u64::MAX;
                let mut forged = news.clone();
                forged.newest.iter_mut().for_each(|newest| newest.heading.epoch += 1);
                self.forged = Some(checkpoints::Message::News(forged));
                letter.rewrite(&checkpoints::Message::News(news));
                cheat.did("false_news");
            }
            _ => {}
        }
    }

    fn tick(&mut self, cheat: &mut Cheat) {
        let Some((victims, part, ticks @ 1..)) = &mut self.endless else { return };
        *ticks -= 1;
        part.chunk = Some(part.chunk.map_or(0, |chunk| chunk.wrapping_add(1)));
        let more = Message::Give(*part, vec![0; CHUNK_BYTES]);
        cheat.post(Letter::new(Channel::Transfer, victims.clone(), &more));
        cheat.did("endless_chunk");
    }
}

impl BadSegments {
    fn spoil(&mut self, cheat: &mut Cheat, letter: &mut Letter, part: Part, mut bytes: Vec<u8>) {
        // Only now, since it gets this one muted, and its wrong checkpoints would go unread.
        if let Some(forged) = &self.forged {
            cheat.post(Letter::new(Channel::Checkpoints, letter.peers.clone(), forged));
            cheat.did("forged_endorsement");
        }
        self.turn += 1;
        match self.turn % 3 {
            1 => {
                bytes.iter_mut().rev().take(1).for_each(|byte| *byte ^= 1);
                letter.rewrite(&Message::Give(part, bytes));
                cheat.did("wrong_chunk");
            }
            2 => self.endless = Some((std::mem::take(&mut letter.peers), part, ENDLESS_TICKS)),
            _ => {
                cheat.post_after(SLOWNESS, letter.clone());
                letter.peers.clear();
                cheat.did("slow_chunk");
            }
        }
    }
}
