//! Keeps a guardian's row at the reserve ahead of its answers.
//!
//! A row has a certificate, and the guardian's vote to finalize a later block. It leaves with that
//! vote, so the reserve stores it during the last hop of consensus. A hop earlier would be unsafe: a
//! vote to notarize binds nobody.
//!
//! No row waits for the one before. Each names the stored row and all that are still under way, and
//! the reserve takes it in place of any of those. So rows may overtake each other, while a process
//! that was resumed from a snapshot of its memory knows no row that the reserve still has.

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};

use harbormint_refs::vote::FinalizeVote;

/// How long the reserve may take over a row. A new connection then gets as long again.
pub const RECORD_TIMEOUT: Duration = Duration::from_millis(500);
/// Between two tries while the reserve fails, and before a certificate follows the vote for its block.
pub const RECORD_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// How often an unchanged row is sent again, in case the reserve has gone back to a backup. A
/// guardian that waits reads the rows as often.
pub const RECORD_REPEAT_INTERVAL: Duration = Duration::from_secs(2);
/// How many rows may be under way, and so how many one row may name.
pub const ROWS_NAMED_MAX: usize = 48;

/// Names a row, by a hash of its signature.
pub type RecordId = [u8; 16];

/// The reserve's rule: whether `row`, which names `replaces`, takes the place of the `stored` one.
pub fn is_successor(stored: Option<RecordId>, row: RecordId, replaces: &[RecordId]) -> bool {
    stored.is_none_or(|stored| stored == row || replaces.contains(&stored))
}

/// What a row says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tip {
    /// The height of its certificate.
    pub certified_height: u64,
    /// Its vote, which is for a higher block.
    pub vote: Option<FinalizeVote>,
}

/// What the guardian is to send now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Put {
    /// A new row, which it then shows to [`Recorder::signed`].
    New {
        /// What the row says. Its certificate is the one that was last sent, or else the newest.
        tip: Tip,
        /// The rows that it names.
        replaces: Vec<RecordId>,
    },
    /// The last row once more.
    Again,
}

/// One call to the reserve.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Call {
    /// The row that it carries.
    pub row: RecordId,
    began: SystemTime,
    is_retry: bool,
}

/// One run's dealings with the reserve about its row.
#[derive(Clone, Debug)]
pub struct Recorder {
    /// The certificate that the next row has, unless it needs a higher one.
    certified_height: u64,
    /// The height of the newest certificate.
    newest_height: u64,
    /// The guardian's last votes, oldest first, and whether each is in a certificate.
    votes: VecDeque<(FinalizeVote, bool)>,
    /// The block that the guardian is to answer from.
    wanted: u64,
    /// The row that the reserve last had, and what it says if this run has made it.
    stored: Option<(RecordId, Option<Tip>)>,
    /// The rows that have been sent since, oldest first.
    unconfirmed: VecDeque<(RecordId, Tip, SystemTime)>,
    covered: Option<u64>,
    /// Since when the reserve has owed an answer.
    owed_since: Option<SystemTime>,
    last_put: SystemTime,
    round_trip: Duration,
    /// When the connection was given up, unless a row has been prompt since.
    retrying_since: Option<SystemTime>,
    is_retry_under_way: bool,
    wants_connection: bool,
}

impl Recorder {
    /// Begins with the oldest certificate that there is, at `certified_height`.
    ///
    /// A row moves on only for a block that matters. Images that opened by mistake, and were halted
    /// before they changed the ledger, then leave no row that the true folders would conflict with.
    pub fn new(certified_height: u64) -> Self {
        Self {
            certified_height,
            newest_height: certified_height,
            votes: VecDeque::new(),
            wanted: 0,
            stored: None,
            unconfirmed: VecDeque::new(),
            covered: None,
            owed_since: None,
            last_put: SystemTime::UNIX_EPOCH,
            round_trip: Duration::ZERO,
            retrying_since: None,
            is_retry_under_way: false,
            wants_connection: false,
        }
    }

    /// The guardian has voted to finalize a block, and its journal has that vote.
    pub fn voted(&mut self, vote: FinalizeVote) {
        if self.votes.back().is_none_or(|(last, _)| last.view < vote.view) {
            self.votes.push_back((vote, false));
            if self.votes.len() > ROWS_NAMED_MAX {
                self.votes.pop_front();
            }
        }
    }

    /// The newest finalization is of `view`, and the newest certificate in the log at `height`.
    pub fn finalized(&mut self, view: u64, height: u64) {
        self.newest_height = height;
        self.votes.iter_mut().for_each(|(vote, is_final)| *is_final |= vote.view == view);
        self.cover();
    }

    /// The guardian is to answer from the block at `height`.
    pub fn want(&mut self, height: u64) {
        self.wanted = height;
    }

    /// The height up to which the stored row lets the guardian answer.
    pub fn covered_height(&self) -> Option<u64> {
        self.covered
    }

    /// Whether answers may leave without a row, since a new connection has had its time too.
    pub fn is_late(&self, now: SystemTime) -> bool {
        self.retrying_since.is_some_and(|since| now >= since + RECORD_TIMEOUT)
    }

    /// How long the reserve took over the last row, or has owed the next, whichever is longer.
    pub fn delay(&self, now: SystemTime) -> Duration {
        let owed = self.owed_since.and_then(|since| now.duration_since(since).ok());
        self.round_trip.max(owed.unwrap_or_default())
    }

    /// Whether later calls must not use the connections that there are. It says so once.
    pub fn take_reconnect(&mut self) -> bool {
        std::mem::take(&mut self.wants_connection)
    }

    /// What to send now, if anything. `is_asked` has the row repeated although that is not due.
    pub fn poll(&mut self, now: SystemTime, is_asked: bool) -> Option<Put> {
        if self.owed_since.is_some_and(|since| now >= since + RECORD_TIMEOUT) {
            self.give_up_connection(now);
        }
        let (last, next) = (self.last_tip(), self.next_tip());
        let has_room = self.unconfirmed.len() + 1 < ROWS_NAMED_MAX;
        let is_news = last != Some(next) && has_room;
        let is_due = if self.retrying_since.is_some() {
            !self.is_retry_under_way && now >= self.last_put + RECORD_RETRY_INTERVAL
        } else if is_news {
            is_asked
                || last.is_none_or(|last| {
                    next.vote.is_some_and(|vote| Some(vote) != last.vote)
                        || self.reach(last) < self.wanted
                        || now >= self.last_put + RECORD_RETRY_INTERVAL
                })
        } else {
            is_asked || self.unconfirmed.is_empty() && now >= self.last_put + RECORD_REPEAT_INTERVAL
        };
        let replaces = || {
            let sent = self.unconfirmed.iter().map(|(id, ..)| *id);
            let stored = self.stored.map(|(id, _)| id);
            stored.into_iter().chain(sent.filter(|id| Some(*id) != stored)).collect()
        };
        is_due.then(
            || if is_news { Put::New { tip: next, replaces: replaces() } } else { Put::Again },
        )
    }

    /// When [`Self::poll`] or [`Self::is_late`] may say otherwise with no further event.
    pub fn deadline(&self, now: SystemTime) -> SystemTime {
        let timeouts =
            self.owed_since.iter().chain(&self.retrying_since).map(|it| *it + RECORD_TIMEOUT);
        let has_more = self.retrying_since.is_some() || self.last_tip() != Some(self.next_tip());
        let gap = if has_more { RECORD_RETRY_INTERVAL } else { RECORD_REPEAT_INTERVAL };
        let deadlines = timeouts.chain([self.last_put + gap]).filter(|it| *it > now);
        deadlines.min().unwrap_or(now + gap)
    }

    /// The guardian has signed `row`, as [`Put::New`] asked.
    pub fn signed(&mut self, row: RecordId, tip: Tip, now: SystemTime) {
        self.certified_height = tip.certified_height;
        self.unconfirmed.push_back((row, tip, now));
    }

    /// Begins the call that [`Self::poll`] asked for, with the last row.
    pub fn call(&mut self, now: SystemTime) -> Call {
        if let (None, Some((row, Some(tip)))) = (self.unconfirmed.back(), self.stored) {
            self.unconfirmed.push_back((row, tip, now));
        }
        let (row, ..) = *self.unconfirmed.back().expect("a row has been signed");
        self.owed_since.get_or_insert(now);
        (self.last_put, self.is_retry_under_way) = (now, self.retrying_since.is_some());
        Call { row, began: now, is_retry: self.is_retry_under_way }
    }

    /// The reserve has stored the row of `call`.
    pub fn stored(&mut self, call: Call, now: SystemTime) {
        self.end(call);
        self.round_trip = now.duration_since(call.began).unwrap_or_default();
        self.confirm(call.row);
        if self.round_trip <= RECORD_TIMEOUT && self.retrying_since.take().is_some() {
            self.owed_since = self.owed_since.map(|_| now);
        }
    }

    /// The reserve has given `call` no answer.
    pub fn failed(&mut self, call: Call, now: SystemTime) {
        self.end(call);
        if self.is_unconfirmed(call.row) {
            self.give_up_connection(now);
        }
    }

    /// The reserve has rejected the row of `call`, and has `found` instead. Returns whether that is
    /// none of this run's, so that the guardian must [adopt](Self::adopt) it or return to the freshness check.
    pub fn rejected(&mut self, call: Call, found: Option<RecordId>) -> bool {
        self.end(call);
        self.is_unconfirmed(call.row) && !found.is_some_and(|row| self.confirm(row))
    }

    /// Whether the reserve has been known to have a row of this guardian in this run.
    pub fn has_named_a_row(&self) -> bool {
        self.stored.is_some()
    }

    /// The next row is to name `found`, which the folder holds.
    pub fn adopt(&mut self, found: Option<RecordId>) {
        (self.stored, self.covered) = (found.map(|row| (row, None)), None);
        self.unconfirmed.clear();
    }

    fn end(&mut self, call: Call) {
        self.is_retry_under_way &= !call.is_retry;
    }

    fn is_unconfirmed(&self, row: RecordId) -> bool {
        self.unconfirmed.iter().any(|(id, ..)| *id == row)
    }

    /// Returns whether `row` was under way.
    fn confirm(&mut self, row: RecordId) -> bool {
        let Some(at) = self.unconfirmed.iter().position(|(id, ..)| *id == row) else {
            return false;
        };
        self.stored = Some((row, Some(self.unconfirmed[at].1)));
        self.unconfirmed.drain(..=at);
        self.owed_since = self.unconfirmed.front().map(|(.., since)| *since);
        self.cover();
        true
    }

    fn cover(&mut self) {
        if let Some((_, Some(tip))) = self.stored {
            self.covered = self.covered.max(Some(self.reach(tip)));
        }
    }

    /// How far a row with `tip` would let the guardian answer. A folder that holds a vote holds the
    /// earlier ones too. But only a vote that is in its block's certificate's view counts: any other
    /// leaves its guardian free to vote against that block.
    fn reach(&self, tip: Tip) -> u64 {
        let view = tip.vote.map_or(0, |vote| vote.view);
        let held = self.votes.iter().filter(|(vote, is_final)| *is_final && vote.view <= view);
        held.map(|(vote, _)| vote.block.height).fold(tip.certified_height, u64::max)
    }

    fn last_tip(&self) -> Option<Tip> {
        self.unconfirmed.back().map(|(_, tip, _)| *tip).or(self.stored.and_then(|(_, tip)| tip))
    }

    fn next_tip(&self) -> Tip {
        let vote = self.votes.back().map(|(vote, _)| *vote);
        let is_new = |vote: FinalizeVote| {
            vote.block.height > self.certified_height
                && self.last_tip().is_none_or(|last| last.vote != Some(vote))
        };
        let moves_on = self.wanted > self.certified_height || vote.is_some_and(is_new);
        let certified_height = if moves_on { self.newest_height } else { self.certified_height };
        Tip { certified_height, vote: vote.filter(|it| it.block.height > certified_height) }
    }

    fn give_up_connection(&mut self, now: SystemTime) {
        if self.retrying_since.is_none() {
            (self.retrying_since, self.wants_connection) = (Some(now), true);
            (self.last_put, self.is_retry_under_way) = (SystemTime::UNIX_EPOCH, false);
        }
    }
}

#[cfg(test)]
mod tests;
