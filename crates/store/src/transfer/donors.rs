//! Gets one part from whichever donor will give it.
//!
//! Each donor has a window of asks. A prompt, right answer widens it by one, and a late, wrong or
//! missing answer narrows it by one. So work flows to the good donors, and a bad one soon holds a
//! single ask, which another donor is given too after a short while.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use commonware_cryptography::PublicKey;
use commonware_macros::select;
use commonware_p2p::Sender;
use commonware_runtime::Clock;
use commonware_utils::sync::Mutex;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, future};
use tokio::sync::{Semaphore, oneshot};

use super::wire::{self, Message, Part};
use crate::limits::{
    ASK_AGAIN_AFTER, ASK_ANOTHER_AFTER, PATIENCE_MAX, PATIENCE_MIN, PROMPT_ANSWER, WINDOW_MAX,
};

pub(super) struct Donors<E, S: Sender> {
    clock: E,
    sender: S,
    donors: Vec<Donor<S::PublicKey>>,
}

struct Donor<P> {
    key: P,
    window: Mutex<usize>,
    /// The part of the window that is not in use.
    free: Semaphore,
    awaited: Mutex<BTreeMap<Part, oneshot::Sender<Option<Vec<u8>>>>>,
}

/// One place in a donor's window. Dropping it resizes the window.
struct Slot<'a, P> {
    donor: &'a Donor<P>,
    part: Part,
    resize: isize,
}

enum Answer {
    Given(Vec<u8>),
    Lacking,
    Nothing,
}

impl<E: Clock, S: Sender> Donors<E, S> {
    pub fn new(clock: E, sender: S, peers: &[S::PublicKey]) -> Self {
        let donor = |key: &S::PublicKey| Donor {
            key: key.clone(),
            window: Mutex::new(1),
            free: Semaphore::new(1),
            awaited: Mutex::default(),
        };
        Self { clock, sender, donors: peers.iter().map(donor).collect() }
    }

    /// Hands over what peer `number` answered. What nobody waits for is dropped.
    pub fn deliver(&self, number: usize, part: Part, answer: Option<Vec<u8>>) {
        if let Some(waiter) = self.donors[number].awaited.lock().remove(&part) {
            let _ = waiter.send(answer);
        }
    }

    /// Asks until some donor gives bytes that are right, however long that takes. Only one call
    /// at a time may want the same part.
    pub async fn get(&self, part: Part, is_right: impl Fn(&[u8]) -> bool + Sync) -> Vec<u8> {
        // A donor that was asked goes to the back, or two liars could pass a part to and fro.
        let mut unasked: Vec<_> = self.donors.iter().collect();
        unasked.sort_by_key(|donor| Reverse(donor.free.available_permits()));
        let (mut asks, mut resting) = (FuturesUnordered::new(), FuturesUnordered::new());
        let mut next_ask = self.clock.current();
        let mut patience = PATIENCE_MIN;
        loop {
            select! {
                (donor, answer) = next_or_never(&mut asks) => {
                    match answer {
                        Answer::Given(bytes) => return bytes,
                        Answer::Lacking => next_ask = self.clock.current(),
                        Answer::Nothing => patience = PATIENCE_MAX.min(patience * 2),
                    }
                    resting.push(async move {
                        self.clock.sleep(ASK_AGAIN_AFTER).await;
                        donor
                    });
                },
                donor = next_or_never(&mut resting) => unasked.push(donor),
                slot = self.free_slot(unasked.clone(), part, next_ask) => {
                    unasked.retain(|donor| donor.key != slot.donor.key);
                    next_ask = self.clock.current() + ASK_ANOTHER_AFTER;
                    let is_right = &is_right;
                    asks.push(async move { (slot.donor, self.ask(slot, patience, is_right).await) });
                },
            }
        }
    }

    /// The first slot that is free at one of `donors`, no sooner than `not_before`.
    async fn free_slot<'a>(
        &self,
        donors: Vec<&'a Donor<S::PublicKey>>,
        part: Part,
        not_before: SystemTime,
    ) -> Slot<'a, S::PublicKey> {
        if donors.is_empty() {
            return future::pending().await;
        }
        if self.clock.current() < not_before {
            self.clock.sleep_until(not_before).await;
        }
        future::select_all(donors.into_iter().map(|donor| Box::pin(donor.slot(part)))).await.0
    }

    async fn ask(
        &self,
        mut slot: Slot<'_, S::PublicKey>,
        patience: Duration,
        is_right: impl Fn(&[u8]) -> bool,
    ) -> Answer {
        let (donor, part) = (slot.donor, slot.part);
        let (waiter, answer) = oneshot::channel();
        donor.awaited.lock().insert(part, waiter);
        wire::send(&self.clock, &mut self.sender.clone(), &donor.key, &Message::Ask(part)).await;

        let asked_at = self.clock.current();
        match self.clock.timeout(patience, answer).await {
            Ok(Ok(Some(bytes))) if is_right(&bytes) => {
                if self.clock.current() <= asked_at + PROMPT_ANSWER {
                    slot.resize = 1;
                }
                Answer::Given(bytes)
            }
            Ok(Ok(Some(_))) => {
                let file = hex::encode(part.file);
                tracing::warn!(donor = %donor.key, file, chunk = part.chunk, "a donor gave wrong bytes");
                // Treated as silence. With its slot back at once, a fast liar would get most asks.
                self.clock.sleep_until(asked_at + patience).await;
                Answer::Nothing
            }
            Ok(Ok(None)) => {
                slot.resize = 0;
                Answer::Lacking
            }
            Ok(Err(_)) | Err(_) => Answer::Nothing,
        }
    }
}

impl<P: PublicKey> Donor<P> {
    async fn slot(&self, part: Part) -> Slot<'_, P> {
        self.free.acquire().await.expect("it is never closed").forget();
        Slot { donor: self, part, resize: -1 }
    }
}

impl<P> Drop for Slot<'_, P> {
    fn drop(&mut self) {
        self.donor.awaited.lock().remove(&self.part);
        let mut window = self.donor.window.lock();
        let resized = window.saturating_add_signed(self.resize).clamp(1, WINDOW_MAX);
        self.donor.free.add_permits(resized + 1 - *window);
        *window = resized;
    }
}

async fn next_or_never<F: Future>(futures: &mut FuturesUnordered<F>) -> F::Output {
    match futures.next().await {
        Some(output) => output,
        None => future::pending().await,
    }
}
