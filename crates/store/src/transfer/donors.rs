//! Gets one part from whichever donor will give it.
//!
//! Each donor has a window of asks. A prompt, right answer widens it by one, and a late, wrong or
//! missing answer narrows it by one. So work flows to the good donors, and a bad one soon holds a
//! single ask, which another donor is given too after a short while.
//!
//! All donors share our link, so one more window of the same kind bounds all their asks together.
//!
//! An ask that is overdue gives up its place in the window, but its answer is still taken. On a
//! slow link of our own every answer is late, and asking again would only make the next ones later.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use commonware_macros::select;
use commonware_p2p::Sender;
use commonware_runtime::Clock;
use commonware_utils::sync::Mutex;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, future};
use tokio::sync::{Semaphore, oneshot, watch};

use super::wire::{self, Message, Part};
use crate::chunk::{Chunk, majority};
use crate::limits::{
    ASK_AGAIN_AFTER, ASK_ANOTHER_AFTER, LINK_WINDOW_MIN, PATIENCE_MAX, PATIENCE_MIN, PROMPT_ANSWER,
    WINDOW_MAX,
};

pub(super) struct Donors<E, S: Sender> {
    clock: E,
    sender: S,
    donors: Vec<Donor<S::PublicKey>>,
    link: Window,
    /// When any donor last gave a right answer.
    answered_at: Mutex<SystemTime>,
}

/// How many asks may be under way.
struct Window {
    size: Mutex<usize>,
    sizes: RangeInclusive<usize>,
    /// The part that is not in use.
    free: Semaphore,
}

/// One place in a window. Dropping it resizes the window.
struct Place<'a> {
    window: &'a Window,
    resize: isize,
}

struct Donor<P> {
    key: P,
    window: Window,
    /// How long an ask gets at least. It follows the time that right answers have taken.
    patience: Mutex<Duration>,
    awaited: Mutex<BTreeMap<Part, oneshot::Sender<Option<Chunk>>>>,
}

/// Leave to ask a donor: a place in its window, and one in the link's.
struct Slot<'a, P> {
    donor: &'a Donor<P>,
    places: [Place<'a>; 2],
}

/// A part whose answers are taken. Dropping it forgets every ask for the part.
struct Wanted<'a, P> {
    donors: &'a [Donor<P>],
    part: Part,
}

/// Our own copy of the part that is wanted.
pub(super) struct CorruptCopy {
    pub bytes: Bytes,
    /// The donors' rotten copies, once half of them have had no sound one, which cheats alone are
    /// too few for. It may be empty, changes only when it grows, and each donor keeps its place.
    pub others: watch::Sender<Option<Vec<Bytes>>>,
}

enum Answer {
    Given(Bytes),
    /// With its rotten copy, if it has one.
    Lacking(Option<Bytes>),
    /// The answer to an ask of that time may still come.
    Overdue(SystemTime, oneshot::Receiver<Option<Chunk>>),
    Nothing,
}

impl<E: Clock, S: Sender> Donors<E, S> {
    pub fn new(clock: E, sender: S, peers: &[S::PublicKey]) -> Self {
        let donor = |key: &S::PublicKey| Donor {
            key: key.clone(),
            window: Window::new(1..=WINDOW_MAX),
            patience: Mutex::new(PATIENCE_MIN),
            awaited: Mutex::default(),
        };
        let link = Window::new(LINK_WINDOW_MIN..=LINK_WINDOW_MIN.max(peers.len() * WINDOW_MAX));
        let answered_at = Mutex::new(SystemTime::UNIX_EPOCH);
        Self { clock, sender, donors: peers.iter().map(donor).collect(), link, answered_at }
    }

    /// Hands over what peer `number` answered. What nobody waits for is dropped.
    pub fn deliver(&self, number: usize, part: Part, answer: Option<Chunk>) {
        if let Some(waiter) = self.donors[number].awaited.lock().remove(&part) {
            let _ = waiter.send(answer);
        }
    }

    /// Asks until some donor gives bytes that are right, or two give rotten copies that mend our
    /// `own`, however long that takes. Only one call at a time may want the same part.
    pub async fn get(
        &self,
        part: Part,
        own: Option<&CorruptCopy>,
        is_right: impl Fn(&[u8]) -> bool + Sync,
    ) -> Bytes {
        let (mut lacking, mut places) = (BTreeSet::new(), BTreeMap::new());
        let mut rotten = Vec::<Bytes>::new();
        let mut mend = |donor: &Donor<S::PublicKey>, copy: Option<Bytes>| {
            let own = own?;
            lacking.insert(donor.key.clone());
            if let Some(copy) = copy {
                let mut tries = rotten.iter().map(|other| majority([&own.bytes, other, &copy]));
                if let Some(mended) = tries.find(|bytes| is_right(bytes)) {
                    return Some(mended);
                }
                let place = *places.entry(donor.key.clone()).or_insert(rotten.len());
                match rotten.get_mut(place) {
                    Some(earlier) => *earlier = copy,
                    None => rotten.push(copy),
                }
            }
            let is_news = own.others.borrow().as_ref().is_none_or(|it| it.len() < rotten.len());
            if 2 * lacking.len() >= self.donors.len() && is_news {
                own.others.send_replace(Some(rotten.clone()));
            }
            None
        };
        let _wanted = Wanted { donors: &self.donors, part };
        // A donor that was asked goes to the back, or two liars could pass a part to and fro.
        let mut unasked: Vec<_> = self.donors.iter().collect();
        unasked.sort_by_key(|donor| Reverse(donor.window.free.available_permits()));
        let (mut asks, mut resting) = (FuturesUnordered::new(), FuturesUnordered::new());
        let mut overdue = FuturesUnordered::new();
        let mut next_ask = self.clock.current();
        let mut patience = PATIENCE_MIN;
        loop {
            select! {
                (donor, answer) = next_or_never(&mut asks) => {
                    match answer {
                        Answer::Given(bytes) => return bytes,
                        Answer::Lacking(copy) => match mend(donor, copy) {
                            Some(bytes) => return bytes,
                            None => next_ask = self.clock.current(),
                        },
                        Answer::Overdue(asked_at, answer) => {
                            overdue.push(async move { (donor, asked_at, answer.await) });
                            // While other answers come, a longer wait would only hold the window.
                            let is_silent = *self.answered_at.lock() <= asked_at;
                            patience =
                                if is_silent { PATIENCE_MAX.min(patience * 2) } else { PATIENCE_MIN };
                        }
                        Answer::Nothing => patience = PATIENCE_MAX.min(patience * 2),
                    }
                    resting.push(async move {
                        self.clock.sleep(ASK_AGAIN_AFTER).await;
                        donor
                    });
                },
                (donor, asked_at, answer) = next_or_never(&mut overdue) => {
                    let right = match answer {
                        Ok(Some(Chunk::Sound(bytes) | Chunk::Corrupt(bytes))) if is_right(&bytes) => Some(bytes),
                        Ok(Some(Chunk::Corrupt(copy))) => mend(donor, Some(copy)),
                        Ok(None) => mend(donor, None),
                        _ => None,
                    };
                    if let Some(bytes) = right {
                        self.answered(donor, asked_at);
                        return bytes;
                    }
                },
                donor = next_or_never(&mut resting) => unasked.push(donor),
                slot = self.free_slot(unasked.clone(), next_ask) => {
                    unasked.retain(|donor| donor.key != slot.donor.key);
                    next_ask = self.clock.current() + ASK_ANOTHER_AFTER;
                    let is_right = &is_right;
                    asks.push(async move {
                        (slot.donor, self.ask(slot, part, patience, is_right).await)
                    });
                },
            }
        }
    }

    /// The first slot that is free at one of `donors`, no sooner than `not_before`.
    async fn free_slot<'a>(
        &'a self,
        donors: Vec<&'a Donor<S::PublicKey>>,
        not_before: SystemTime,
    ) -> Slot<'a, S::PublicKey> {
        if donors.is_empty() {
            return future::pending().await;
        }
        if self.clock.current() < not_before {
            self.clock.sleep_until(not_before).await;
        }
        let free =
            |donor: &'a Donor<_>| Box::pin(async move { (donor, donor.window.take().await) });
        let (donor, own) = future::select_all(donors.into_iter().map(free)).await.0;
        Slot { donor, places: [own, self.link.take().await] }
    }

    async fn ask(
        &self,
        mut slot: Slot<'_, S::PublicKey>,
        part: Part,
        patience: Duration,
        is_right: impl Fn(&[u8]) -> bool,
    ) -> Answer {
        let donor = slot.donor;
        slot.resize(-1);
        let patience = patience.max(*donor.patience.lock());
        let (waiter, mut answer) = oneshot::channel();
        donor.awaited.lock().insert(part, waiter);
        wire::send(&self.clock, &mut self.sender.clone(), &donor.key, Message::Ask(part).encode())
            .await;

        let asked_at = self.clock.current();
        let answer = select! {
            answer = &mut answer => answer,
            () = self.clock.sleep(patience) => return Answer::Overdue(asked_at, answer),
        };
        match answer {
            // A donor whose list of hashes is damaged may take a sound chunk for rotten.
            Ok(Some(Chunk::Sound(bytes) | Chunk::Corrupt(bytes))) if is_right(&bytes) => {
                self.answered(donor, asked_at);
                if self.clock.current() <= asked_at + PROMPT_ANSWER {
                    slot.resize(1);
                }
                Answer::Given(bytes)
            }
            Ok(Some(Chunk::Sound(_))) => {
                let file = hex::encode(part.file);
                tracing::warn!(donor = %donor.key, file, chunk = part.chunk, "a donor gave wrong bytes");
                // Treated as silence. With its slot back at once, a fast liar would get most asks.
                self.clock.sleep_until(asked_at + patience).await;
                Answer::Nothing
            }
            Ok(Some(Chunk::Corrupt(copy))) => Answer::Lacking(Some(copy)),
            Ok(None) => {
                slot.resize(0);
                Answer::Lacking(None)
            }
            Err(_) => Answer::Nothing,
        }
    }

    /// Notes a right answer. A quick one only halves the patience, since it may have been short.
    fn answered(&self, donor: &Donor<S::PublicKey>, asked_at: SystemTime) {
        let now = self.clock.current();
        *self.answered_at.lock() = now;
        let round_trip = now.duration_since(asked_at).unwrap_or_default();
        let mut patience = donor.patience.lock();
        *patience = (round_trip * 2).max(*patience / 2).min(PATIENCE_MAX);
    }
}

impl<P> Drop for Wanted<'_, P> {
    fn drop(&mut self) {
        for donor in self.donors {
            donor.awaited.lock().remove(&self.part);
        }
    }
}

impl<P> Slot<'_, P> {
    fn resize(&mut self, by: isize) {
        self.places.iter_mut().for_each(|place| place.resize = by);
    }
}

impl Window {
    fn new(sizes: RangeInclusive<usize>) -> Self {
        Self { size: Mutex::new(*sizes.start()), free: Semaphore::new(*sizes.start()), sizes }
    }

    async fn take(&self) -> Place<'_> {
        self.free.acquire().await.expect("it is never closed").forget();
        Place { window: self, resize: 0 }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let Window { size, sizes, free } = self.window;
        let mut size = size.lock();
        let resized = size.saturating_add_signed(self.resize).clamp(*sizes.start(), *sizes.end());
        free.add_permits(resized + 1 - *size);
        *size = resized;
    }
}

async fn next_or_never<F: Future>(futures: &mut FuturesUnordered<F>) -> F::Output {
    match futures.next().await {
        Some(output) => output,
        None => future::pending().await,
    }
}
