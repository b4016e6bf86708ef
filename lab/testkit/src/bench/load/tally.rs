//! What one generator counts. Tallies add up, so generators never need to talk to each other.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};

use super::{Contacts, Waits};
use crate::bench::workload::{Kind, Workload};

/// The counts of a run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// Of the requests that were due in measured phases.
    pub kinds: BTreeMap<Kind, Count>,
    /// Of the reissues that were due in measured phases.
    pub waits: Waits,
    /// The same of deposits, redemptions and checks, each kind by itself.
    pub other_waits: BTreeMap<Kind, Waits>,
    /// Of the reissues that were completed in measured phases, whenever they were due.
    pub flow: Flow,
    /// The same of requests of any kind that got their final answer.
    pub served: u64,
    /// How late each request was sent.
    pub lag: Waits,
    pub seconds: Vec<Second>,
    /// One bit for each millisecond in which a reissue was completed.
    #[serde(with = "hex")]
    pulse: Vec<u8>,
}

/// The requests of one kind.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Count {
    /// How many were due.
    pub sent: u64,
    /// How many got the answer that they should.
    pub answered: u64,
    /// How many were told to try later, while more than f guardians were away.
    pub excused: u64,
}

impl Count {
    /// Counts `other`'s requests too.
    pub fn add(&mut self, other: Self) {
        self.sent += other.sent;
        self.answered += other.answered;
        self.excused += other.excused;
    }
}

/// Completed reissues, and their notes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Flow {
    pub reissues: u64,
    pub notes_in: u64,
    pub notes_out: u64,
}

/// One second of the run, measured or not.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Second {
    /// Requests of all kinds that were due in it.
    pub sent: u64,
    /// Reissues that were completed in it.
    pub reissued: u64,
    /// Of the reissues that were due in it.
    pub waits: Waits,
    /// Of the tries that were made in it and answered,
    pub answers: Waits,
    /// and of those that were told to try later.
    pub turned_away: Waits,
    /// Of the real wallets that were due in it.
    pub contacts: Contacts,
}

/// What a tally needs to know of a request.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub kind: Kind,
    pub at_s: f64,
}

/// How a request ended. One that has no ending stays infinitely slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// With the answer that it should have, checked.
    Answered { notes_in: usize, notes_out: usize },
    /// With "try later", while more than f guardians were away.
    Excused,
}

impl Tally {
    /// Has every second of the phases, even if nothing happens in the last ones.
    pub fn new(workload: &Workload) -> Self {
        let mut tally = Self::default();
        tally.second(workload.seconds().ceil() - 1.0);
        tally
    }

    /// Counts a request that is due. Its [`Self::lag`] is open until the caller ends it.
    pub fn begin(&mut self, workload: &Workload, arrival: Arrival) {
        self.lag.begin();
        self.second(arrival.at_s).sent += 1;
        self.update(workload, arrival, |count| count.sent += 1, Waits::begin);
    }

    pub fn end(&mut self, workload: &Workload, arrival: Arrival, ending: Ending, now_s: f64) {
        let Ending::Answered { notes_in, notes_out } = ending else {
            return self.update(workload, arrival, |count| count.excused += 1, Waits::excuse);
        };
        let waited = |waits: &mut Waits| waits.end(now_s - arrival.at_s);
        self.update(workload, arrival, |count| count.answered += 1, waited);
        self.served += u64::from(workload.is_measured(now_s));
        if arrival.kind == Kind::Reissue {
            self.second(now_s).reissued += 1;
            let ms = (now_s * 1000.0) as usize;
            *grown(&mut self.pulse, ms / 8, u8::default) |= 1 << (ms % 8);
            if workload.is_measured(now_s) {
                let (notes_in, notes_out) = (notes_in as u64, notes_out as u64);
                self.flow.add(Flow { reissues: 1, notes_in, notes_out });
            }
        }
    }

    pub fn tried(&mut self, asked_s: f64, took_s: f64, is_turned_away: bool) {
        let Second { answers, turned_away, .. } = self.second(asked_s);
        let waits = if is_turned_away { turned_away } else { answers };
        waits.begin();
        waits.end(took_s);
    }

    pub fn contacts(&mut self, at_s: f64) -> &mut Contacts {
        &mut self.second(at_s).contacts
    }

    pub fn merge(&mut self, other: &Self) {
        for (kind, theirs) in &other.kinds {
            self.kinds.entry(*kind).or_default().add(*theirs);
        }
        self.waits.merge(&other.waits);
        for (kind, theirs) in &other.other_waits {
            self.other_waits.entry(*kind).or_default().merge(theirs);
        }
        self.flow.add(other.flow);
        self.served += other.served;
        self.lag.merge(&other.lag);
        for (index, theirs) in other.seconds.iter().enumerate() {
            let ours = self.second(index as f64);
            ours.sent += theirs.sent;
            ours.reissued += theirs.reissued;
            ours.waits.merge(&theirs.waits);
            ours.answers.merge(&theirs.answers);
            ours.turned_away.merge(&theirs.turned_away);
            ours.contacts.add(&theirs.contacts);
        }
        for (index, bits) in other.pulse.iter().enumerate() {
            *grown(&mut self.pulse, index, u8::default) |= bits;
        }
    }

    /// The longest time within `seconds` in which no reissue was completed.
    pub fn longest_stall_ms(&self, seconds: Range<f64>) -> usize {
        let (start, end) = ((seconds.start * 1000.0) as usize, (seconds.end * 1000.0) as usize);
        let beats =
            |ms: &usize| self.pulse.get(ms / 8).is_some_and(|bits| bits >> (ms % 8) & 1 == 1);
        let mut last = start;
        let gap = |ms| ms - std::mem::replace(&mut last, ms);
        (start..end).filter(beats).chain([end]).map(gap).max().unwrap_or(0)
    }

    fn update(
        &mut self,
        workload: &Workload,
        Arrival { kind, at_s }: Arrival,
        count: impl FnOnce(&mut Count),
        wait: impl Fn(&mut Waits),
    ) {
        if kind == Kind::Reissue {
            wait(&mut self.second(at_s).waits);
        }
        if workload.is_measured(at_s) {
            count(self.kinds.entry(kind).or_default());
            match kind {
                Kind::Reissue => wait(&mut self.waits),
                Kind::Deposit | Kind::Redeem | Kind::Check => {
                    wait(self.other_waits.entry(kind).or_default());
                }
                _ => {}
            }
        }
    }

    fn second(&mut self, at_s: f64) -> &mut Second {
        let empty = || Second {
            sent: 0,
            reissued: 0,
            waits: Waits::coarse(),
            answers: Waits::coarse(),
            turned_away: Waits::coarse(),
            contacts: Contacts::default(),
        };
        grown(&mut self.seconds, at_s as usize, empty)
    }
}

impl Ending {
    /// The right answer to anything but a reissue, whose notes are counted.
    pub const ANSWERED: Self = Self::Answered { notes_in: 0, notes_out: 0 };
}

impl Flow {
    fn add(&mut self, other: Self) {
        self.reissues += other.reissues;
        self.notes_in += other.notes_in;
        self.notes_out += other.notes_out;
    }
}

fn grown<T>(list: &mut Vec<T>, index: usize, empty: impl FnMut() -> T) -> &mut T {
    list.resize_with(list.len().max(index + 1), empty);
    &mut list[index]
}
