//! Which sessions wait for which request.

use std::{
    collections::HashMap,
    mem,
    time::{Duration, SystemTime},
};

use harbormint_protocol::{RequestId, limits::WATCH_LIFE_MS};

use crate::{
    limits::{WATCHERS_MAX, WATCHES_MAX},
    reply::Outbox,
};

/// Two generations, so that forgetting costs nothing. They are never iterated.
pub(crate) struct Watches {
    young: HashMap<RequestId, Watch>,
    old: HashMap<RequestId, Watch>,
    young_since: SystemTime,
}

#[derive(Default)]
struct Watch {
    watchers: Vec<Outbox>,
    /// When a sound copy last went into this guardian's lane.
    admitted: Option<SystemTime>,
}

const LIFE: Duration = Duration::from_millis(WATCH_LIFE_MS);

impl Watches {
    pub fn new(now: SystemTime) -> Self {
        Self { young: HashMap::new(), old: HashMap::new(), young_since: now }
    }

    pub fn add(&mut self, id: RequestId, watcher: &Outbox, now: SystemTime) {
        if self.young.len() >= WATCHES_MAX || now >= self.young_since + LIFE {
            self.old = mem::take(&mut self.young);
            self.young_since = now;
        }
        let watch =
            self.young.entry(id).or_insert_with(|| self.old.remove(&id).unwrap_or_default());
        watch.watchers.retain(|other| other != watcher && other.is_open());
        if watch.watchers.len() < WATCHERS_MAX {
            watch.watchers.push(watcher.clone());
        }
    }

    /// Ends the watch of a session that has been answered.
    pub fn remove(&mut self, id: RequestId, watcher: &Outbox) {
        let Some(watch) = self.get(id) else { return };
        watch.watchers.retain(|other| other != watcher);
        if watch.watchers.is_empty() {
            self.take(id);
        }
    }

    /// Ends every watch on a request that has been decided, and returns whom to tell.
    pub fn take(&mut self, id: RequestId) -> Vec<Outbox> {
        let watch = self.young.remove(&id).or_else(|| self.old.remove(&id));
        watch.map(|watch| watch.watchers).unwrap_or_default()
    }

    pub fn contains(&self, id: RequestId) -> bool {
        self.young.contains_key(&id) || self.old.contains_key(&id)
    }

    /// Whether the request is on its way through this guardian's lane, so that a copy adds nothing.
    pub fn is_admitted(&mut self, id: RequestId, now: SystemTime) -> bool {
        self.get(id).and_then(|watch| watch.admitted).is_some_and(|at| now < at + LIFE)
    }

    pub fn mark_admitted(&mut self, id: RequestId, now: SystemTime) {
        if let Some(watch) = self.get(id) {
            watch.admitted = Some(now);
        }
    }

    fn get(&mut self, id: RequestId) -> Option<&mut Watch> {
        self.young.get_mut(&id).or_else(|| self.old.get_mut(&id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory::Memory;

    const START: SystemTime = SystemTime::UNIX_EPOCH;

    #[test]
    fn a_watch_lasts_at_least_its_life_and_not_for_ever() {
        let (mut watches, (outbox, _replies)) =
            (Watches::new(START), Outbox::new(Memory::plenty()));
        let [kept, forgotten, other] = [1, 2, 3].map(|byte| RequestId([byte; 32]));
        let just_before = START + LIFE - Duration::from_millis(1);
        watches.add(kept, &outbox, just_before);
        watches.add(forgotten, &outbox, just_before);

        watches.add(other, &outbox, just_before + LIFE);
        assert_eq!(watches.take(kept).len(), 1);
        watches.add(other, &outbox, just_before + 2 * LIFE);
        assert!(watches.take(forgotten).is_empty());
    }

    #[test]
    fn a_session_is_told_once_and_closed_sessions_make_room() {
        let (mut watches, id) = (Watches::new(START), RequestId([1; 32]));
        for _ in 0..2 * WATCHERS_MAX {
            let (gone, _replies) = Outbox::new(Memory::plenty());
            watches.add(id, &gone, START);
        }
        let (outbox, _replies) = Outbox::new(Memory::plenty());
        watches.add(id, &outbox, START);
        watches.add(id, &outbox, START);
        assert!(watches.take(id) == [outbox]);
        assert!(watches.take(id).is_empty());
    }
}
