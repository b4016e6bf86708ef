//! Keeps its signature from true checkpoints, puts it on false ones, and claims to be behind.
//!
//! While an honest guardian is away, only this cheat can complete an endorsement. It keeps those to
//! itself, and greets the guardian that returns with one which its peers have long passed.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, SystemTime},
};

use harbormint_guardian::checkpoint::{
    Endorsement, Heading,
    wire::{Message, News},
};
use harbormint_protocol::{Digest, GuardianId};
use rand::RngExt;

use super::rig::{Attacker, Channel, Cheat, Letter};

/// Endorsements that it keeps. It shows the oldest.
const HOARD_MAX: usize = 8;
/// A peer that was silent for this long has been away.
const ABSENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct BadCheckpoints {
    hoard: VecDeque<Endorsement>,
    heard: BTreeMap<GuardianId, SystemTime>,
}

impl Attacker for BadCheckpoints {
    fn sending(&mut self, cheat: &mut Cheat, letter: &mut Letter) {
        let Some(Message::News(news)) = letter.read(Channel::Checkpoints) else { return };
        if !cheat.strikes(news.height) {
            return;
        }
        let newest = news.newest.filter(|it| self.hoard.back() != Some(it));
        let latest = newest.as_ref().or(self.hoard.back()).map(|it| it.heading);
        let headings = news.computed.iter().copied().chain(latest);
        let forge = |heading| {
            let heading = Heading { digest: Digest(cheat.rng.random()), ..heading };
            cheat.did("false_heading");
            (heading, cheat.keys.identity.sign(&heading.message(&cheat.federation)))
        };
        let votes = headings.map(forge).collect();
        // Its word helps honest guardians to sign, so it gives that only to get an endorsement of
        // its own. When all are present, they must do without.
        let computed = if self.is_anyone_away(cheat) { news.computed } else { Vec::new() };
        letter.rewrite(&Message::News(News { height: 0, newest: None, computed, votes }));

        self.hoard.extend(newest.filter(|it| it.verify(&cheat.federation)));
        self.hoard.drain(..self.hoard.len().saturating_sub(HOARD_MAX));
    }

    fn receiving(&mut self, cheat: &mut Cheat, letter: &Letter) -> bool {
        if let (Channel::Checkpoints, &[peer]) = (letter.channel, &letter.peers[..])
            && self.heard.insert(peer, cheat.now()).is_some_and(|at| at + ABSENCE < cheat.now())
            && let Some(old) = self.hoard.front()
        {
            let (computed, votes) = Default::default();
            let news = News { height: 0, newest: Some(old.clone()), computed, votes };
            cheat.post(Letter::new(Channel::Checkpoints, vec![peer], &Message::News(news)));
            cheat.did("late_endorsement");
        }
        true
    }
}

impl BadCheckpoints {
    fn is_anyone_away(&self, cheat: &Cheat) -> bool {
        let is_away = |peer| self.heard.get(peer).is_none_or(|at| *at + ABSENCE < cheat.now());
        cheat.others().iter().any(is_away)
    }
}
