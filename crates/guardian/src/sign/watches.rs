//! Which sessions wait for which request.

use std::{
    collections::HashMap,
    mem,
    time::{Duration, SystemTime},
};

use harbormint_protocol::{RequestId, ShareForm, Topic, limits::WATCH_LIFE_MS};
use harbormint_transport::fair::Reservation;
use smallvec::SmallVec;

use crate::{
    clients::reply::Outbox,
    limits::{WATCH_BYTES, WATCHERS_MAX},
};

/// Two generations, so that forgetting costs nothing.
pub(crate) struct Watches {
    young: HashMap<RequestId, Watch>,
    old: HashMap<RequestId, Watch>,
    young_since: SystemTime,
    generation_max: usize,
}

/// There is nearly always just one.
pub(crate) type Watchers = SmallVec<[Watcher; 1]>;

/// A session that waits for a request.
pub(crate) struct Watcher {
    pub outbox: Outbox,
    pub wanted: Wanted,
}

/// When a session wants this guardian's shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Wanted {
    Always,
    /// Only if they come from verifying the request. The other verifiers' are enough otherwise.
    IfVerifier,
}

#[derive(Default)]
pub(crate) struct Watch {
    /// In the order of their coming.
    watchers: Watchers,
    /// When a sound copy last went into this guardian's lane, and what is reserved for it.
    admitted: Option<Box<(SystemTime, Reservation)>>,
}

/// A generation that has been forgotten. Dropping it takes long, so keep it until the lock is free.
pub(crate) struct Expired {
    watches: HashMap<RequestId, Watch>,
    /// A flood has pushed it out before its time.
    is_early: bool,
}

const LIFE: Duration = Duration::from_millis(WATCH_LIFE_MS);

impl Watches {
    /// They take about `bytes_max` at most.
    pub fn new(now: SystemTime, bytes_max: usize) -> Self {
        let generation_max = bytes_max / WATCH_BYTES / 2;
        Self { young: HashMap::new(), old: HashMap::new(), young_since: now, generation_max }
    }

    /// Begins a new generation if it is time to, and returns the watches that have expired.
    pub fn age(&mut self, now: SystemTime) -> Option<Expired> {
        let is_early = now < self.young_since + LIFE;
        (self.young.len() >= self.generation_max || !is_early).then(|| {
            self.young_since = now;
            Expired { watches: mem::replace(&mut self.old, mem::take(&mut self.young)), is_early }
        })
    }

    /// A session for which there is no place is told so. Its latest question counts.
    pub fn add(&mut self, id: RequestId, outbox: &Outbox, wanted: Wanted) {
        let watch =
            self.young.entry(id).or_insert_with(|| self.old.remove(&id).unwrap_or_default());
        watch.watchers.retain(|it| it.outbox.is_open());
        if let Some(earlier) = watch.watchers.iter_mut().find(|it| it.outbox == *outbox) {
            earlier.wanted = wanted;
        } else if watch.watchers.len() < WATCHERS_MAX {
            watch.watchers.push(Watcher { outbox: outbox.clone(), wanted });
        } else {
            outbox.ask_again(Topic::Request(id));
        }
    }

    /// Ends the watch of a session that has been answered.
    pub fn remove(&mut self, id: RequestId, watcher: &Outbox) {
        let Some(watch) = self.get(id) else { return };
        watch.watchers.retain(|other| other.outbox != *watcher);
        if watch.watchers.is_empty() {
            self.take(id);
        }
    }

    /// Ends every watch on a request that has been decided.
    pub fn take(&mut self, id: RequestId) -> Watch {
        self.young.remove(&id).or_else(|| self.old.remove(&id)).unwrap_or_default()
    }

    /// The form to sign a request in, if anyone waits for it.
    pub fn share_form(&self, id: RequestId) -> Option<ShareForm> {
        share_form(self.watchers(id))
    }

    /// The same for a request that we have not verified.
    pub fn share_form_of_spare(&self, id: RequestId) -> Option<ShareForm> {
        share_form(self.watchers(id).iter().filter(|it| it.wanted == Wanted::Always))
    }

    fn watchers(&self, id: RequestId) -> &[Watcher] {
        self.young.get(&id).or_else(|| self.old.get(&id)).map_or(&[], |it| &it.watchers)
    }

    /// Whether the request is on its way through this guardian's lane, so that a copy adds nothing.
    pub fn is_admitted(&mut self, id: RequestId, now: SystemTime) -> bool {
        self.get(id).and_then(|watch| watch.admitted.as_ref()).is_some_and(|it| now < it.0 + LIFE)
    }

    pub fn mark_admitted(&mut self, id: RequestId, reservation: Reservation, now: SystemTime) {
        if let Some(watch) = self.get(id) {
            watch.admitted = Some(Box::new((now, reservation)));
        }
    }

    fn get(&mut self, id: RequestId) -> Option<&mut Watch> {
        self.young.get_mut(&id).or_else(|| self.old.get_mut(&id))
    }
}

/// Gateways ask for divided shares, so no stranger's watch makes them wait for a second signing.
pub(super) fn share_form<'a>(watchers: impl IntoIterator<Item = &'a Watcher>) -> Option<ShareForm> {
    watchers.into_iter().map(|it| it.outbox.share_form()).max()
}

impl Watch {
    /// Whom to tell of an acceptance. The reservation goes back, and the first watcher gets `reward`:
    /// whoever brought the request knew its id before anybody else.
    pub fn accepted(self, reward: Duration) -> Watchers {
        if let Some(admitted) = self.admitted {
            admitted.1.refund();
        }
        if let Some(first) = self.watchers.first() {
            first.outbox.resources().earn(reward);
        }
        self.watchers
    }

    /// Whom to tell of a refusal. The reservation is forfeit.
    pub fn refused(self) -> Watchers {
        self.watchers
    }
}

impl Drop for Expired {
    fn drop(&mut self) {
        // The map's order is random, and a simulation must repeat from its seed.
        let mut watches = Vec::from_iter(self.watches.drain());
        watches.sort_unstable_by_key(|(id, _)| *id);
        if self.is_early {
            for (id, watch) in &watches {
                watch.watchers.iter().for_each(|it| it.outbox.ask_again(Topic::Request(*id)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clients::resources::Resources;

    const START: SystemTime = SystemTime::UNIX_EPOCH;
    const WATCHES_MAX: usize = 1_000;

    #[test]
    fn a_watch_lasts_at_least_its_life_and_not_for_ever() {
        let (mut watches, (outbox, _replies)) =
            (Watches::new(START, 2 * WATCHES_MAX * WATCH_BYTES), Outbox::new(Resources::plenty()));
        let [kept, forgotten] = [1, 2].map(|byte| RequestId([byte; 32]));
        let just_before = START + LIFE - Duration::from_millis(1);
        watches.age(just_before);
        watches.add(kept, &outbox, Wanted::Always);
        watches.add(forgotten, &outbox, Wanted::Always);

        watches.age(just_before + LIFE);
        assert_eq!(watches.take(kept).watchers.len(), 1);
        watches.age(just_before + 2 * LIFE);
        assert!(watches.take(forgotten).watchers.is_empty());
    }

    #[test]
    fn a_session_is_told_once_and_closed_sessions_make_room() {
        let (mut watches, id) =
            (Watches::new(START, 2 * WATCHES_MAX * WATCH_BYTES), RequestId([1; 32]));
        for _ in 0..2 * WATCHERS_MAX {
            let (gone, _replies) = Outbox::new(Resources::plenty());
            watches.add(id, &gone, Wanted::Always);
        }
        let (outbox, _replies) = Outbox::new(Resources::plenty());
        watches.add(id, &outbox, Wanted::Always);
        watches.add(id, &outbox, Wanted::Always);
        assert!(watches.take(id).watchers.iter().map(|it| &it.outbox).eq([&outbox]));
        assert!(watches.take(id).watchers.is_empty());
    }

    #[test]
    fn a_spare_signs_only_while_some_sessions_latest_question_asks_for_that() {
        let (mut watches, id) =
            (Watches::new(START, 2 * WATCHES_MAX * WATCH_BYTES), RequestId([1; 32]));
        let sessions = [(); 2].map(|()| Outbox::new(Resources::plenty()));
        let mut spare_signs = |session: usize, wanted| {
            watches.add(id, &sessions[session].0, wanted);
            assert!(watches.share_form(id).is_some());
            watches.share_form_of_spare(id).is_some()
        };
        assert!(!spare_signs(0, Wanted::IfVerifier) && spare_signs(1, Wanted::Always));
        assert!(spare_signs(0, Wanted::IfVerifier) && !spare_signs(1, Wanted::IfVerifier));
    }

    #[test]
    fn a_session_is_told_when_its_watch_finds_no_place_or_is_pushed_out() {
        let (mut watches, id) =
            (Watches::new(START, 2 * WATCHES_MAX * WATCH_BYTES), RequestId([1; 32]));
        let sessions = [(); WATCHERS_MAX + 1].map(|()| Outbox::new(Resources::plenty()));
        let told = || sessions.iter().filter(|(_, it)| it.holds(Topic::Request(id))).count();
        sessions.iter().for_each(|(outbox, _)| watches.add(id, outbox, Wanted::Always));
        assert_eq!(told(), 1);

        let (flood, _) = Outbox::new(Resources::plenty());
        for number in 0..=2 * WATCHES_MAX {
            watches.age(START);
            watches.add(
                RequestId(harbormint_protocol::hash("id", &number).0),
                &flood,
                Wanted::Always,
            );
        }
        assert_eq!((watches.share_form(id), told()), (None, sessions.len()));
    }

    #[test]
    fn a_flood_pushes_watches_out_in_the_same_order_in_every_run() {
        let run = || {
            let mut watches = Watches::new(START, 2 * WATCHES_MAX * WATCH_BYTES);
            let (flood, replies) = Outbox::new(Resources::plenty());
            for number in 0..=2 * WATCHES_MAX {
                watches.age(START);
                watches.add(
                    RequestId(harbormint_protocol::hash("id", &number).0),
                    &flood,
                    Wanted::Always,
                );
            }
            replies.notices()
        };
        assert_eq!(run().len(), WATCHES_MAX);
        assert!(run() == run());
    }

    #[test]
    fn only_an_acceptance_returns_the_stake_and_only_the_first_watcher_earns() {
        let (reservation, reward) = (Duration::from_millis(7), Duration::from_millis(1));
        let sessions = [(); 2].map(|()| Outbox::new(Resources::plenty()));
        let balances = || sessions.each_ref().map(|(it, _)| it.resources().requests.balance());
        let (mut watches, id) =
            (Watches::new(START, 2 * WATCHES_MAX * WATCH_BYTES), RequestId([1; 32]));
        let mut watch = || {
            [0, 1, 0]
                .into_iter()
                .for_each(|number| watches.add(id, &sessions[number].0, Wanted::Always));
            let requests = &sessions[1].0.resources().requests;
            requests.earn(reservation);
            watches.mark_admitted(
                id,
                requests.pay_leaving(reservation, Duration::ZERO).expect("earned"),
                START,
            );
            watches.take(id)
        };
        watch().refused();
        assert_eq!(balances(), [Duration::ZERO; 2]);
        watch().accepted(reward);
        assert_eq!(balances(), [reward, reservation]);
    }
}
