//! Holds the reserve's journal against the ledger's reserve cursor, and moves the reserve cursor as the journal grows.
//!
//! The pause is each guardian's own finding, from the reserve's signed answer to a fresh question. No
//! entry can cause it. The reserve cursor moves at once to cover what a verdict, a deposit or a payout waits
//! for, and for all else with the next check. The ledger's side is `reserve_cursor.rs` in its crate.

pub(crate) mod claims;

pub(crate) mod report;

use std::{
    convert::Infallible,
    mem,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_macros::select;
use commonware_utils::sync::Mutex;
use harbormint_protocol::{AdoptionStep, Digest, Excerpt, Finding, Nonce, ReserveCursor};
use harbormint_reserve::{Board, Reserve, Subject, limits::EXCERPT_HASHES_MAX};
use tokio::sync::{Notify, Semaphore, mpsc};

use crate::{
    Error, Pause, Runtime,
    lane::spread::Admitted,
    limits::{CURSOR_CHECK_INTERVAL, CURSOR_MOVE_GAP, ENTRY_ORDERING_TIMEOUT},
    metrics::{Metrics, show},
    reserve::ask_reserve,
    seat::Seat,
    status::Publisher,
};

/// Asks the reserve about its journal for every stage, and so notices when that has gone back.
pub(crate) struct CursorWatch<E> {
    pub context: E,
    pub seat: Arc<Seat>,
    pub monitor: Publisher,
    pub metrics: Arc<Metrics>,
    /// Calls to the reserve on behalf of clients, each of which takes a connection.
    pub calls: Semaphore,
    pub signals: Signals,
}

/// What the tasks that wait for the reserve cursor share with the one that moves it.
#[derive(Default)]
pub(crate) struct Signals {
    /// The longest pin that has been asked for since the mover last looked.
    wanted: Mutex<u64>,
    is_wanted: Notify,
    /// For each change of the reserve cursor.
    moved: Notify,
    /// The reserve's run and its uptime in ms, as it last told them.
    reserve_run: Mutex<Option<(Nonce, u64)>>,
    is_report_due: Notify,
    /// For the one task that shows the reserve the amendments, which it may have lost at its start.
    has_new_run: Notify,
}

impl Signals {
    /// Asks for a reserve cursor of at least `length`.
    fn want(&self, length: u64) {
        let mut wanted = self.wanted.lock();
        *wanted = length.max(*wanted);
        self.is_wanted.notify_one();
    }
}

/// The last move or adoption that this guardian has put in its lane.
struct UnderWay {
    generation: Option<Digest>,
    /// It has counted, or never will, once the reserve cursor is this long.
    ends_at: u64,
    /// How much of the journal it pins.
    length: u64,
    since: SystemTime,
    /// How long the reserve cursor was then.
    pinned: u64,
    /// How long the next waits unless the reserve cursor moves. It doubles, or a guardian that is cut off would
    /// fill its lane with ever longer moves.
    gap: Duration,
}

/// Checks the journal at intervals, and orders moves and adoptions.
///
/// A move does not wait for the one before, or a deposit in a busy mint would wait for two rounds.
pub(crate) async fn run<E: Runtime>(
    cursor: Arc<CursorWatch<E>>,
    lane: mpsc::Sender<Admitted>,
    reserve: impl Reserve + Board,
) -> Result<Infallible, Error> {
    let (clock, signals) = (&cursor.context, &cursor.signals);
    let (mut wanted, mut under_way, mut next_check) = (0, None::<UnderWay>, clock.current());
    // How long the journal was at the last check.
    let mut seen = 0;
    loop {
        let (moved, now) = (signals.moved.notified(), clock.current());
        let pin = cursor.monitor.read(|status| status.pin);
        let (generation, pinned) = (pin.generation, pin.head.length);
        under_way.take_if(|it| it.generation != generation || it.ends_at <= pinned);
        if under_way.take_if(|it| now >= it.since + ENTRY_ORDERING_TIMEOUT).is_some() {
            // Whoever still waits will ask again.
            wanted = 0;
        }
        wanted = mem::take(&mut *signals.wanted.lock()).max(wanted);

        let stuck = under_way.as_ref().filter(|it| it.pinned == pinned);
        let (next_move, gap) =
            stuck.map_or((now, CURSOR_MOVE_GAP), |it| (it.since + it.gap, it.gap * 2));
        let is_wanted = wanted > under_way.as_ref().map_or(0, |it| it.length).max(pinned);
        let must_move = is_wanted && now >= next_move;
        if must_move || now >= next_check {
            next_check = now + CURSOR_CHECK_INTERVAL;
            // Other moves may come first. Ours still counts if they end at one of these hashes.
            let goal: u64 = if must_move { wanted } else { seen };
            let hashes = goal.saturating_sub(pinned + 1).min(EXCERPT_HASHES_MAX.into());
            let subject = Subject::Extension { hashes: hashes as u32 };
            let excerpt = cursor.excerpt(&reserve, subject).await.filter(|_| cursor.may_order());
            seen = excerpt.as_ref().map_or(0, |it| it.head.length);
            let (entry, ends_at, length) = match excerpt {
                Some(it @ Excerpt { finding: Finding::Extends(_), head, .. })
                    if (must_move || under_way.is_none()) && head.length > pinned =>
                {
                    let ends_at = head.length.min(pinned + hashes + 1);
                    (Admitted::excerpt(it, &cursor.seat.federation), ends_at, head.length)
                }
                Some(Excerpt { finding: Finding::Diverged, .. }) if under_way.is_none() => {
                    (adoption(&cursor, &reserve, pin).await, u64::MAX, 0)
                }
                _ => (None, 0, under_way.as_ref().map_or(0, |it| it.length)),
            };
            if must_move {
                wanted = wanted.min(length);
            }
            if let Some(entry) = entry {
                lane.send(entry).await.map_err(|_| Error::Stopped)?;
                under_way = Some(UnderWay { generation, ends_at, length, since: now, pinned, gap });
                clock.sleep_until(now + CURSOR_MOVE_GAP).await;
            }
        }
        let wake_at = if is_wanted && !must_move { next_move.min(next_check) } else { next_check };
        select! {
            () = signals.is_wanted.notified() => {},
            () = moved => {},
            () = clock.sleep_until(wake_at) => {},
        }
    }
}

/// The adoption that ends the generation of `pin`, if t operators have approved one.
async fn adoption<E: Runtime>(
    cursor: &CursorWatch<E>,
    board: &impl Board,
    pin: ReserveCursor,
) -> Option<Admitted> {
    let minutes = ask_reserve(&cursor.context, board.minutes()).await.ok()?;
    let step = AdoptionStep::Carried(minutes.carried(&cursor.seat.federation)?);
    step.adoption().filter(|(adoption, _)| adoption.generation == pin.generation)?;
    Admitted::adoption(step, &cursor.seat.federation)
}

impl<E: Runtime> CursorWatch<E> {
    /// Whether deposits and redemptions wait.
    pub fn is_paused(&self) -> bool {
        self.monitor.read(|status| status.pause.is_some())
    }

    /// Whether the operators have adopted a journal that had gone back.
    pub fn is_adopted(&self) -> bool {
        self.monitor.read(|status| status.pin.generation.is_some())
    }

    /// The ledger has moved the cursor.
    pub fn note_move(&self) {
        self.signals.moved.notify_waiters();
        self.signals.is_report_due.notify_one();
    }

    /// Returns when the reserve has started again, and so may have lost something. It is for one task.
    pub async fn reserve_restarted(&self) {
        self.signals.has_new_run.notified().await;
    }

    /// Asks the reserve about the present cursor. An answer may begin or end the pause.
    pub async fn excerpt(&self, reserve: &impl Reserve, subject: Subject) -> Option<Excerpt> {
        let pin = self.monitor.read(|status| status.pin);
        let excerpt = ask_reserve(&self.context, reserve.excerpt(pin, subject)).await.ok()?;
        let needed = match &excerpt.finding {
            Finding::Unpinned(length) => Some(*length),
            Finding::Deposits(found) => found.iter().flatten().map(|(_, number)| *number).max(),
            _ => None,
        };
        if let Some(length) = needed.filter(|length| *length > pin.head.length) {
            self.signals.want(length);
        }
        self.note_pause(&excerpt);
        Some(excerpt)
    }

    /// Like [`Self::excerpt`], but for a subject that is not pinned yet it waits and asks again.
    pub async fn pinned_excerpt(
        &self,
        reserve: &impl Reserve,
        subject: Subject,
    ) -> Option<Excerpt> {
        let excerpt = self.excerpt(reserve, subject.clone()).await?;
        let Finding::Unpinned(length) = excerpt.finding else { return Some(excerpt) };
        self.reaches(excerpt.pin, length).await.then_some(())?;
        self.excerpt(reserve, subject).await
    }

    /// Waits until the reserve cursor has `length`, or the generation of `from` is over. Returns whether that was in time.
    pub async fn reaches(&self, from: ReserveCursor, length: u64) -> bool {
        let deadline = self.context.current() + ENTRY_ORDERING_TIMEOUT;
        loop {
            let moved = self.signals.moved.notified();
            if self
                .monitor
                .read(|it| it.pin.generation != from.generation || it.pin.head.length >= length)
            {
                return true;
            }
            select! {
                () = moved => {},
                () = self.context.sleep_until(deadline) => return false,
            }
        }
    }

    /// Whether it may act on what the reserve says.
    pub fn may_order(&self) -> bool {
        self.monitor.lifecycle().may_pay()
    }

    fn note_pause(&self, excerpt: &Excerpt) {
        let journal_length = excerpt.head.length;
        let pause = (excerpt.finding == Finding::Diverged).then_some(Pause { journal_length });
        self.monitor.update(|status| {
            if status.pin != excerpt.pin {
                return;
            }
            match (mem::replace(&mut status.pause, pause), pause) {
                (None, Some(_)) => tracing::error!(
                    pinned = status.pin.head.length,
                    journal_length,
                    "the reserve has gone back: deposits and redemptions wait. \
                     See \"A reserve that went back\" in docs/recovering.md"
                ),
                (Some(_), None) => tracing::warn!("deposits and redemptions go on"),
                _ => {}
            }
            show(&self.metrics.paused, usize::from(pause.is_some()));
        });
    }
}
