//! Something scarce that strangers share, such as connections or memory.
//!
//! To refuse newcomers when it is full would hand it to whoever came first and stays. So a permit
//! is taken from the source that holds the most, and it is the one that has been held the longest.
//! An honest client's permits are short-lived.
//!
//! A permit that is taken away is free only once its holder has noticed. Whoever lets in more should
//! wait while the quota is [overfull](Quota::is_overfull), or a burst outruns the evictions.

#[cfg(test)]
mod tests;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    sync::Arc,
};

use commonware_utils::sync::Mutex;
use tokio::sync::Notify;

use super::source::Source;
use crate::limits::{EXCUSED_PARTS, EXCUSED_WEAR_PARTS, LEAVING_PARTS};

/// A budget. Clones share it.
#[derive(Clone)]
pub struct Quota(Arc<Mutex<Permits>>);

/// One connection, which must end when it is [`evicted`](Self::evicted). Clones are the same holder.
#[derive(Clone)]
pub struct Holder(Source, Arc<Notify>);

/// A part of a [`Quota`], given back when dropped.
pub struct Permit {
    quota: Quota,
    source: Source,
    number: u64,
}

#[derive(Default)]
struct Permits {
    capacity: usize,
    modest: usize,
    used: usize,
    /// For each [`Ground`].
    excuses: [Excuses; 2],
    next_number: u64,
    holdings: BTreeMap<Source, Holding>,
    /// The last is the next to lose a permit.
    ranking: BTreeSet<(Rank, Source)>,
    /// The sizes of the permits that have been taken away and are not yet dropped, and their sum.
    leaving: BTreeMap<u64, usize>,
    leaving_sum: usize,
    cleared: Arc<Notify>,
}

/// One source's permits.
#[derive(Default)]
struct Holding {
    used: usize,
    /// How much of that it has asked to be [excused](Permit::excuse) on each [`Ground`],
    claimed: [usize; 2],
    /// and how much is.
    excused: [usize; 2],
    /// Oldest first.
    taken: BTreeMap<u64, Taken>,
}

struct Taken {
    holder: Holder,
    size: usize,
    claimed: [usize; 2],
}

/// Why a permit is not held against its source.
#[derive(Clone, Copy)]
enum Ground {
    UsefulWork,
    Wear,
}

/// All that is excused on one [`Ground`].
#[derive(Default)]
struct Excuses {
    sum: usize,
    /// The last is the next to lose some.
    ranking: BTreeSet<(usize, Source)>,
}

/// How much a source holds, and the number of its oldest permit.
type Rank = (usize, Reverse<u64>);

impl Quota {
    /// An empty quota.
    pub fn new(capacity: usize) -> Self {
        Self::with_modest(capacity, 0)
    }

    /// An empty quota in which all sources that hold no more than `modest` rank alike.
    ///
    /// For a quota that honest holders fill and then idle in. A newcomer who needs a little more than
    /// each of them would otherwise be the one to go.
    pub fn with_modest(capacity: usize, modest: usize) -> Self {
        Self(Arc::new(Mutex::new(Permits { capacity, modest, ..Permits::default() })))
    }

    /// Gives `holder` a permit of this size, at the cost of other permits if need be.
    pub fn take(&self, holder: &Holder, size: usize) -> Permit {
        let number = self.0.lock().add(Taken { holder: holder.clone(), size, claimed: [0; 2] });
        Permit { quota: self.clone(), source: holder.0, number }
    }

    /// Whether much is still held by holders that have been evicted.
    pub fn is_overfull(&self) -> bool {
        self.0.lock().is_overfull()
    }

    /// Returns once it is not [overfull](Self::is_overfull).
    pub async fn cleared(&self) {
        let cleared = self.0.lock().cleared.clone();
        loop {
            let notified = cleared.notified();
            if !self.is_overfull() {
                return;
            }
            notified.await;
        }
    }
}

impl Holder {
    /// A connection from `address`.
    pub fn new(address: IpAddr) -> Self {
        Self(address.into(), Arc::default())
    }

    /// Another holder from the same source, which is evicted apart from this one.
    pub(crate) fn companion(&self) -> Self {
        Self(self.0, Arc::default())
    }

    /// The same holder, counted only with its source's others of this `kind`. So a crowd of one kind
    /// throws out its own.
    pub fn of_kind(&self, kind: u8) -> Self {
        Self(self.0.apart(kind), self.1.clone())
    }

    /// Whom it is counted against.
    pub fn source(&self) -> Source {
        self.0
    }

    /// Returns once any of this holder's permits has been taken from it. Only one task may wait.
    pub async fn evicted(&self) {
        self.1.notified().await;
    }
}

impl Permit {
    /// Makes the permit larger, and no younger.
    pub fn grow(&self, more: usize) {
        let mut permits = self.quota.0.lock();
        permits.grow(self.source, self.number, more);
        permits.evict();
    }

    /// The same, but it is [excused](Self::excuse) before anybody is chosen to make way.
    pub fn grow_excused(&self, more: usize) {
        let mut permits = self.quota.0.lock();
        permits.grow(self.source, self.number, more);
        permits.excuse(self.source, self.number, Ground::UsefulWork);
        permits.evict();
    }

    /// Holds its present size against its source no longer, for the useful work that it does. It
    /// still counts against the quota.
    ///
    /// At most half of the quota is excused so, and those who ask for more share that half.
    pub fn excuse(&self) {
        self.quota.0.lock().excuse(self.source, self.number, Ground::UsefulWork);
    }

    /// The same for what a connection has grown by, which it cannot give back. Anybody can claim
    /// that, so it has a quarter of the quota to itself.
    pub(crate) fn excuse_as_wear(&self) {
        self.quota.0.lock().excuse(self.source, self.number, Ground::Wear);
    }

    /// Makes this the youngest permit.
    pub fn renew(&mut self) {
        let mut permits = self.quota.0.lock();
        permits.next_number += 1;
        let youngest = permits.next_number;
        permits.change(self.source, |holding| {
            if let Some(taken) = holding.taken.remove(&self.number) {
                holding.taken.insert(youngest, taken);
                self.number = youngest;
            }
        });
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut permits = self.quota.0.lock();
        match permits.leaving.remove(&self.number) {
            Some(size) => permits.has_left(size),
            None => _ = permits.remove(self.source, self.number),
        }
    }
}

impl Permits {
    fn add(&mut self, taken: Taken) -> u64 {
        self.next_number += 1;
        let number = self.next_number;
        self.change(taken.holder.0, |holding| {
            holding.used += taken.size;
            holding.taken.insert(number, taken);
        });
        self.evict();
        number
    }

    fn grow(&mut self, source: Source, number: u64, more: usize) {
        if let Some(size) = self.leaving.get_mut(&number) {
            *size += more;
            self.leaving_sum += more;
            return;
        }
        self.change(source, |holding| {
            if let Some(taken) = holding.taken.get_mut(&number) {
                taken.size += more;
                holding.used += more;
            }
        });
    }

    fn remove(&mut self, source: Source, number: u64) -> Option<Taken> {
        self.change(source, |holding| {
            holding.taken.remove(&number).inspect(|taken| {
                holding.used -= taken.size;
                for (ground, claimed) in taken.claimed.into_iter().enumerate() {
                    holding.claimed[ground] -= claimed;
                    holding.excused[ground] = holding.excused[ground].min(holding.claimed[ground]);
                }
            })
        })
    }

    fn evict(&mut self) {
        while self.used > self.capacity
            && let Some(&((_, Reverse(oldest)), source)) = self.ranking.last()
            && let Some(Taken { holder, size, .. }) = self.remove(source, oldest)
        {
            self.leaving.insert(oldest, size);
            self.leaving_sum += size;
            holder.1.notify_one();
        }
    }

    /// Excuses a permit. If that makes too much, the source that is excused most loses some of it.
    fn excuse(&mut self, source: Source, number: u64, ground: Ground) {
        let parts = match ground {
            Ground::UsefulWork => EXCUSED_PARTS,
            Ground::Wear => EXCUSED_WEAR_PARTS,
        };
        let ground = ground as usize;
        self.change(source, |holding| {
            if let Some(taken) = holding.taken.get_mut(&number) {
                holding.claimed[ground] += taken.size - taken.claimed[ground];
                taken.claimed[ground] = taken.size;
                holding.excused[ground] = holding.claimed[ground];
            }
        });
        while let Excuses { sum, ranking } = &self.excuses[ground]
            && let excess @ 1.. = sum.saturating_sub(self.capacity / parts)
            && let Some(&(most, source)) = ranking.last()
        {
            self.change(source, |holding| holding.excused[ground] -= excess.min(most.div_ceil(2)));
        }
    }

    fn is_overfull(&self) -> bool {
        self.leaving_sum > self.capacity / LEAVING_PARTS
    }

    fn has_left(&mut self, size: usize) {
        let was_overfull = self.is_overfull();
        self.leaving_sum -= size;
        if was_overfull && !self.is_overfull() {
            self.cleared.notify_waiters();
        }
    }

    /// Changes a source's holding, and keeps the sums and the ranking true of it.
    fn change<T>(&mut self, source: Source, change: impl FnOnce(&mut Holding) -> T) -> T {
        let holding = self.holdings.entry(source).or_default();
        if let Some(rank) = holding.rank(self.modest) {
            self.ranking.remove(&(rank, source));
        }
        self.used -= holding.used;
        let excused = holding.excused;
        let result = change(holding);
        self.used += holding.used;
        for (ground, excuses) in self.excuses.iter_mut().enumerate() {
            excuses.change(source, excused[ground], holding.excused[ground]);
        }
        match holding.rank(self.modest) {
            Some(rank) => _ = self.ranking.insert((rank, source)),
            None => _ = self.holdings.remove(&source),
        }
        result
    }
}

impl Excuses {
    fn change(&mut self, source: Source, from: usize, to: usize) {
        if from != to {
            self.sum = self.sum - from + to;
            self.ranking.remove(&(from, source));
            self.ranking.extend((to > 0).then_some((to, source)));
        }
    }
}

impl Holding {
    fn rank(&self, modest: usize) -> Option<Rank> {
        let held_against = self.used.saturating_sub(self.excused.iter().sum());
        Some((held_against.max(modest), Reverse(*self.taken.keys().next()?)))
    }
}
