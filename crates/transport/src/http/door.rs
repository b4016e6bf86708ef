//! The one line in which new work waits for a server's threads.
//!
//! Only so many have a *place* at a time, and each of those goes once to the back of the threads' own
//! queue. There are more places while that is quick, and fewer while it is slow. So work comes in as
//! fast as the threads finish what they have, whatever the machine, and all waiting is done here.
//! Once the line is too slow or too long, somebody is told to try later.
//!
//! The line is ordered by *debt*: how often a source has lately come without doing useful work. So a
//! flood waits behind a member, and is the first to be turned away.
//!
//! A source that keeps itself waiting for the budget must not keep all others waiting too. It does
//! that at a [side door](Door::step_aside) of its own, which has the same rules.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, Weak},
    time::Duration,
};

use commonware_utils::sync::Mutex;
use tokio::{sync::oneshot, time::Instant};

use crate::{
    admission::source::Source,
    limits::{
        DEBT_MEMORY, DEBT_PER_REWARD, LATE_CALLS_PER_ENTRY, LINE_MIN, PLACE_TIME, PLACES_GROWTH_MAX,
    },
};

/// One server's door. Clones share it.
#[derive(Clone)]
pub(super) struct Door {
    line: Arc<Mutex<Line>>,
    takes_calls: bool,
}

/// The right to come in. Keep it until the threads have had a turn, since the next waits for it.
pub(super) struct Place {
    /// `None` once it has been passed on.
    door: Option<Door>,
    given_at: Instant,
}

struct Line {
    places: usize,
    places_min: usize,
    places_taken: usize,
    length_max: usize,
    patience: Duration,
    /// By debt, and then by the number of their coming.
    waiting: BTreeMap<(u32, u64), Waiter>,
    /// When each of those numbers came.
    came: BTreeMap<u64, Instant>,
    next_number: u64,
    /// Useful work makes it negative.
    debts: HashMap<Source, i32>,
    debts_since: Instant,
    side_lines: HashMap<Source, Weak<Mutex<Line>>>,
    /// How many calls have come too late.
    late: u64,
    turned_away: u64,
}

struct Waiter {
    /// Whose debt it has added to.
    debtor: Option<Source>,
    place: oneshot::Sender<Place>,
}

impl Door {
    /// A door with at least so many `places`. Its line may be `length_max` long, and `patience` slow.
    pub fn new(places: usize, length_max: usize, patience: Option<Duration>) -> Self {
        let (waiting, came, debts, side_lines) = Default::default();
        let line = Line {
            places,
            places_min: places,
            places_taken: 0,
            length_max,
            patience: patience.unwrap_or(Duration::MAX),
            waiting,
            came,
            next_number: 0,
            debts,
            debts_since: Instant::now(),
            side_lines,
            late: 0,
            turned_away: 0,
        };
        Self { line: Arc::new(Mutex::new(line)), takes_calls: patience.is_some() }
    }

    /// Whether calls wait here too, and not only new connections.
    pub fn takes_calls(&self) -> bool {
        self.takes_calls
    }

    /// Joins the line at once, and adds to the debt of `debtor`. It gives `None` if it is turned away.
    pub fn enter(&self, debtor: Option<Source>) -> impl Future<Output = Option<Place>> + use<> {
        let (line, now) = (&mut *self.line.lock(), Instant::now());
        let debt = debtor.map_or(0, |source| line.owe(source, 1, now));
        let (place, given) = oneshot::channel();
        if line.places_taken < line.places && line.waiting.is_empty() {
            line.places_taken += 1;
            _ = place.send(Place { door: Some(self.clone()), given_at: now });
        } else {
            line.next_number += 1;
            line.waiting.insert((debt, line.next_number), Waiter { debtor, place });
            line.came.insert(line.next_number, now);
            line.shorten(now);
        }
        async { given.await.ok() }
    }

    /// Gives up `place`, and waits for one that only `source` competes for. That adds to the debt of `debtor` there.
    pub async fn step_aside(
        &self,
        place: Place,
        source: Source,
        debtor: Option<Source>,
    ) -> Option<Place> {
        drop(place);
        let side = {
            let Line { side_lines, length_max, patience, .. } = &mut *self.line.lock();
            let known = side_lines.entry(source).or_default();
            let new = || Self::new(1, *length_max, Some(*patience)).line;
            let line = known.upgrade().unwrap_or_else(new);
            *known = Arc::downgrade(&line);
            Self { line, ..*self }
        };
        let place = side.enter(debtor).await;
        self.line.lock().turned_away += u64::from(place.is_none());
        place
    }

    /// Whether work that has waited elsewhere since then is turned away before it joins the line.
    ///
    /// Some always goes on, or a server that cannot even refuse fast enough would do nothing else.
    pub fn is_too_late(&self, since: Instant) -> bool {
        let line = &mut *self.line.lock();
        let is_late = since.elapsed() > line.patience;
        line.late += u64::from(is_late);
        let is_too_late = is_late && !line.late.is_multiple_of(LATE_CALLS_PER_ENTRY);
        line.turned_away += u64::from(is_too_late);
        is_too_late
    }

    /// What `source` owes.
    pub fn debt(&self, source: Source) -> u32 {
        self.line.lock().owe(source, 0, Instant::now())
    }

    /// Notes that a connection from `source` has done useful work.
    pub fn reward(&self, source: Source) {
        self.line.lock().owe(source, -DEBT_PER_REWARD, Instant::now());
    }

    /// How long the oldest in the line has waited, and how many have ever been turned away.
    pub fn figures(&self) -> (Duration, u64) {
        let line = self.line.lock();
        (line.longest_wait(Instant::now()), line.turned_away)
    }
}

impl Line {
    /// Changes a source's debt, and returns what that was before.
    fn owe(&mut self, source: Source, more: i32, now: Instant) -> u32 {
        if now.duration_since(self.debts_since) > DEBT_MEMORY {
            self.debts.clear();
            // Those who are turned away will get theirs back.
            for debtor in self.waiting.values().filter_map(|it| it.debtor) {
                *self.debts.entry(debtor).or_default() += 1;
            }
            self.side_lines.retain(|_, line| line.strong_count() > 0);
            self.debts_since = now;
        }
        let before = self.debts.get(&source).copied().unwrap_or(0);
        match before + more {
            0 => self.debts.remove(&source),
            debt => self.debts.insert(source, debt),
        };
        before.try_into().unwrap_or(0)
    }

    fn longest_wait(&self, now: Instant) -> Duration {
        self.came.values().next().map_or(Duration::ZERO, |came| now.duration_since(*came))
    }

    /// Turns away those with the highest debt, and among them the oldest.
    ///
    /// A short line stays however slow it is, or a server that a flood slows would let nobody in.
    fn shorten(&mut self, now: Instant) {
        while self.waiting.len() > LINE_MIN
            && (self.waiting.len() > self.length_max || self.longest_wait(now) > self.patience)
            && let Some(&(highest, _)) = self.waiting.keys().next_back()
            && let Some((&key, _)) = self.waiting.range((highest, 0)..).next()
        {
            self.turned_away += 1;
            if let Some(source) = self.remove(key).and_then(|it| it.debtor) {
                self.owe(source, -1, now);
            }
        }
    }

    fn remove(&mut self, key: (u32, u64)) -> Option<Waiter> {
        self.came.remove(&key.1);
        self.waiting.remove(&key)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let Some(door) = self.door.take() else { return };
        let (line, now) = (&mut *door.line.lock(), Instant::now());
        line.places_taken -= 1;
        let is_quick = now.duration_since(self.given_at) < PLACE_TIME && !line.waiting.is_empty();
        let places = if is_quick { line.places + 1 } else { line.places - 1 };
        line.places = places.clamp(line.places_min, line.places_min * PLACES_GROWTH_MAX);
        while line.places_taken < line.places
            && let Some(&first) = line.waiting.keys().next()
            && let Some(next) = line.remove(first)
        {
            // A place that is sent and never taken is dropped by its receiver, and so not under this lock.
            match next.place.send(Self { door: Some(door.clone()), given_at: now }) {
                Ok(()) => line.places_taken += 1,
                // Its caller has left.
                Err(mut unused) => unused.door = None,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use futures::{FutureExt, future::BoxFuture};
    use tokio::{task::unconstrained, time::advance};

    use super::*;

    const PATIENCE: Duration = Duration::from_millis(100);

    type Waiting = BoxFuture<'static, Option<Place>>;

    fn source(number: usize) -> Source {
        IpAddr::from((number as u32).to_be_bytes()).into()
    }

    /// A door whose one place is taken.
    fn shut(length_max: usize) -> (Door, Place) {
        let door = Door::new(1, length_max, Some(PATIENCE));
        let place = door.enter(None).now_or_never().unwrap().unwrap();
        (door, place)
    }

    /// Tokio would say that they still wait, once the test has had 128 answers without yielding.
    fn join(door: &Door, sources: impl Iterator<Item = usize>) -> Vec<Waiting> {
        sources.map(|number| unconstrained(door.enter(Some(source(number)))).boxed()).collect()
    }

    /// Takes out those who have been turned away, and gives their indices.
    fn turned_away(line: &mut Vec<Waiting>) -> Vec<usize> {
        let (mut gone, mut indices) = (Vec::new(), 0..);
        line.retain_mut(|waiting| {
            let (index, end) = (indices.next().unwrap(), waiting.now_or_never());
            assert!(!matches!(end, Some(Some(_))), "{index} was let in");
            gone.extend(end.is_some().then_some(index));
            end.is_none()
        });
        gone
    }

    #[tokio::test(start_paused = true)]
    async fn a_line_is_cut_only_once_it_is_too_slow_and_then_from_its_front() {
        let (door, _place) = shut(usize::MAX);
        let mut line = join(&door, 0..100);
        advance(PATIENCE).await;
        line.extend(join(&door, 100..200));
        assert_eq!(turned_away(&mut line), [0; 0]);
        advance(PATIENCE / 2).await;
        line.extend(join(&door, 200..201));
        assert_eq!(turned_away(&mut line), Vec::from_iter(0..100));
        assert_eq!(door.figures(), (PATIENCE / 2, 100));
    }

    #[tokio::test(start_paused = true)]
    async fn a_member_outlasts_a_flood_from_many_addresses_and_is_the_next_to_come_in() {
        let (door, place) = shut(100);
        (1..=1_000).for_each(|number| _ = door.line.lock().owe(source(number), 1, Instant::now()));
        let mut flood = join(&door, 1..=1_000);
        let member = unconstrained(door.enter(Some(source(0))));
        for _ in 0..10 {
            advance(PATIENCE).await;
            flood.extend(join(&door, 1..=1_000));
            turned_away(&mut flood);
            assert!(flood.len() <= 100);
        }
        drop(place);
        assert!(member.now_or_never().unwrap().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn debt_is_for_being_let_in_and_ends_with_useful_work_or_with_time() {
        let door = Door::new(1, 0, Some(PATIENCE));
        let line = join(&door, [7; 1_000].into_iter());
        let debt = 1 + LINE_MIN as u32;
        assert_eq!(door.debt(source(7)), debt);
        door.reward(source(7));
        assert_eq!(door.debt(source(7)), debt - DEBT_PER_REWARD as u32);
        drop(line);
        advance(DEBT_MEMORY + PATIENCE).await;
        assert_eq!(door.debt(source(7)), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_gains_nothing_from_being_turned_away_after_debts_are_forgotten() {
        let (door, _place) = shut(usize::MAX);
        let _old = join(&door, [7; 500].into_iter());
        advance(DEBT_MEMORY + PATIENCE).await;
        let _new = join(&door, [7; 1].into_iter());
        assert_eq!(door.debt(source(7)), LINE_MIN as u32);
    }

    #[tokio::test(start_paused = true)]
    async fn most_but_not_all_who_have_waited_too_long_elsewhere_are_turned_away() {
        let (door, since) = (Door::new(1, 0, Some(PATIENCE)), Instant::now());
        let turned_away = || (0..800).filter(|_| door.is_too_late(since)).count();
        advance(PATIENCE).await;
        assert_eq!(turned_away(), 0);
        advance(PATIENCE).await;
        assert_eq!(turned_away(), 700);
    }

    #[tokio::test(start_paused = true)]
    async fn more_come_in_at_a_time_while_the_threads_are_quick_and_fewer_while_they_are_slow() {
        let door = Door::new(2, usize::MAX, None);
        let (mut line, mut at_a_time) = (join(&door, 0..1_000), Vec::new());
        for time in [[Duration::ZERO; 7], [PLACE_TIME; 7]].concat() {
            let mut places = Vec::new();
            line.retain_mut(|it| it.now_or_never().map(|place| places.push(place)).is_none());
            at_a_time.push(places.len());
            advance(time).await;
        }
        assert_eq!(at_a_time, [2, 4, 8, 16, 32, 64, 64, 64, 2, 2, 2, 2, 2, 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn callers_who_have_left_take_no_place_with_them() {
        let (door, place) = shut(usize::MAX);
        drop(join(&door, 0..100_000));
        drop(place);
        drop(door.enter(None));
        assert!(door.enter(None).now_or_never().unwrap().is_some());
    }
}
