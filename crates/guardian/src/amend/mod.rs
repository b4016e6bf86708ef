//! A guardian's part in amendments: it orders the operators' ballots, endorses what the ledger has
//! carried, and takes its steps in rotating keys. The rules are `amendments.rs` in the ledger.

mod inspection;
mod keyring;
mod lost;
mod replacement;
mod rotator;
mod staging;

#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use commonware_macros::select;
use harbormint_ledger::{Amendments, Rotations};
use harbormint_protocol::{
    Act, AmendmentStep, Ballot, Chain, Endorsement, GuardianId, Petition, Plea, Proposal,
};
use harbormint_reserve::{Board, LinkReport, TipKeeper};
use rotator::{Due, Rotator};
use tokio::sync::{mpsc, watch};

use crate::{
    Error, Misconduct, Monitor, Runtime,
    cpu_pool::CpuPool,
    evidence::EvidencePool,
    lane::spread::Admitted,
    limits::{ENTRY_ORDERING_TIMEOUT, RESERVE_REMINDER_INTERVAL, RESERVE_RETRY_INTERVAL},
    metrics::Stage,
    recovery_io::reserve_cursor::CursorWatch,
    reserve::ask_reserve,
    seat::Seat,
};

pub(crate) use keyring::Keyring;
pub use replacement::{inherit, judge};
pub(crate) use staging::Staging;

/// Takes this guardian's steps in amendments.
pub(crate) struct Amender<E> {
    pub context: E,
    pub seat: Arc<Seat>,
    pub keyring: Arc<Keyring>,
    pub ballots: Ballots,
    pub staging: Staging,
    pub lane: mpsc::Sender<Admitted>,
    pub pool: Arc<CpuPool<E>>,
    pub evidence: Arc<EvidencePool<E>>,
    pub cursor: Arc<CursorWatch<E>>,
    pub monitor: Monitor,
}

/// What operators have handed in at this guardian's pages.
#[derive(Clone, Default)]
pub(crate) struct Ballots {
    /// Each operator's newest that was handed in here, verified.
    pub handed_in: watch::Sender<BTreeMap<GuardianId, Ballot>>,
    /// The newcomer's newest that was handed in here, verified.
    pub petition: watch::Sender<Option<Petition>>,
}

impl Ballots {
    /// `petition` must be verified.
    pub fn hear(&self, petition: Petition, ledger: &Amendments) {
        let is_wanted = ledger.replacements.current.as_ref().is_some_and(|it| it.wants(&petition));
        let rank = |it: &Petition| (it.order == petition.order, it.number, it.plea == Plea::Ready);
        self.petition.send_if_modified(|held| {
            let is_news = is_wanted && held.as_ref().is_none_or(|it| rank(it) < rank(&petition));
            is_news.then(|| *held = Some(petition.clone())).is_some()
        });
    }

    /// `ballot` must be verified. To hand it in again costs the lane nothing.
    pub fn hand_in(&self, ballot: Ballot) {
        self.handed_in.send_if_modified(|all| {
            let is_news = all.get(&ballot.guardian).is_none_or(|it| it.number < ballot.number);
            if is_news {
                all.insert(ballot.guardian, ballot);
            }
            is_news
        });
    }
}

/// Puts each step that is due into the lane, again and again until the ledger has it.
pub(crate) async fn run<E: Runtime>(
    amender: Arc<Amender<E>>,
    reserve: impl Board + TipKeeper,
) -> Result<Infallible, Error> {
    // Any other step could make a rival of a lost link. What is carried already only needs endorsing.
    select! {
        taken_in = lost::take_in(&amender, &reserve) => taken_in?,
        never = take_steps(&amender, &reserve, Steps::Endorsements) => return never,
    }
    take_steps(&amender, &reserve, Steps::All).await
}

#[derive(Clone, Copy, PartialEq)]
enum Steps {
    Endorsements,
    All,
}

async fn take_steps<E: Runtime>(
    amender: &Amender<E>,
    reserve: &impl TipKeeper,
    steps: Steps,
) -> Result<Infallible, Error> {
    let (clock, ballots) = (&amender.context, &amender.ballots);
    let ledger = amender.monitor.shown_amendments();
    let mut handed_in = ballots.handed_in.subscribe();
    let (mut under_way, mut retry_at) = (Vec::new(), clock.current());
    let mut staged = amender.staging.0.subscribe();
    let mut petition = ballots.petition.subscribe();
    let mut rotator = Rotator::new(amender.keyring.clone());
    let mut has_heard_reserve = false;
    loop {
        // An endorsement is an answer: a ledger that may have gone back must give none.
        let may_answer = amender.monitor.lifecycle().may_answer();
        let amendments = ledger.get();
        let has_rotations = amendments.rotations != Rotations::default();
        let mut rotating = Due::default();
        if may_answer && has_rotations {
            let now_s = clock.current().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
            let amendments = amendments.clone();
            let decide =
                move |rng: &mut _| (rotator.due(&amendments.rotations, now_s, rng), rotator);
            (rotating, rotator) = amender.pool.run(Stage::Background, decide).await;
        }
        for proof in rotating.proofs {
            amender.evidence.try_case(Misconduct::Dealing(proof)).await;
        }
        // One that came before the guardian knew its era was checked against another roster.
        ballots.handed_in.send_if_modified(|all| {
            all.retain(|_, it| !amendments.is_news(it) || it.verify(&amender.seat.federation));
            false
        });
        let cast = handed_in.borrow_and_update().clone().into_values();
        let cast = cast.filter(|ballot| amendments.is_news(ballot)).map(AmendmentStep::Ballot);
        let mut due = Vec::from_iter(cast.chain(endorsement(amender, &amendments)));
        due.extend(rotating.steps.into_iter().map(AmendmentStep::Rotation));
        due.extend(succession(amender, &amendments));
        let has_staged = staged.borrow_and_update().is_some()
            || amendments.programs.staged.contains_key(&amender.seat.me);
        if may_answer {
            due.extend(amender.staging.step(amender.seat.me, &amendments.programs));
        }
        let heard = petition.borrow_and_update().clone();
        if let Some(current) = &amendments.replacements.current {
            due.extend(heard.filter(|it| current.wants(it)).map(AmendmentStep::Petition));
            due.extend(replacement::help(&amender.keyring, current));
            let pledge = AmendmentStep::Pledge(current.order);
            due.extend(
                current.wants_pledge(&amender.seat.keys.identity.public()).then_some(pledge),
            );
        }
        due.retain(|step| steps == Steps::All || matches!(step, AmendmentStep::Endorsement(..)));

        if clock.current() >= retry_at {
            under_way.clear();
            retry_at = clock.current() + ENTRY_ORDERING_TIMEOUT;
        }
        let is_waiting = !due.is_empty() || (has_rotations || has_staged) && !may_answer;
        let timer =
            rotating.again_at_s.and_then(|it| UNIX_EPOCH.checked_add(Duration::from_secs(it)));
        let wake_at = timer.into_iter().chain(is_waiting.then_some(retry_at)).min();
        due.retain(|step| may_answer && !under_way.contains(step));
        // The last resharing makes a change of size ready. From then on payments need the reserve.
        let due_count = due.len();
        if !std::mem::take(&mut has_heard_reserve) {
            due.retain(|step| !accepts_resharing(step, &amendments.rotations));
        }
        let awaits_reserve = due.len() < due_count;
        let reserve_is_up = async {
            if !awaits_reserve {
                std::future::pending::<()>().await;
            }
            while !ask_reserve(clock, reserve.rows()).await.is_ok_and(|it| !it.is_copy) {
                clock.sleep(RESERVE_RETRY_INTERVAL).await;
            }
        };
        for step in due {
            under_way.push(step.clone());
            let Some(entry) = Admitted::amendment(step, &amender.seat.federation) else { continue };
            amender.lane.send(entry).await.map_err(|_| Error::Stopped)?;
        }
        let retry = async {
            match wake_at {
                Some(at) => clock.sleep_until(at).await,
                None => std::future::pending().await,
            }
        };
        select! {
            _ = ledger.until(|it| !Arc::ptr_eq(it, &amendments)) => {},
            _ = handed_in.changed() => {},
            _ = staged.changed() => {},
            _ = petition.changed() => {},
            () = retry => {},
            () = reserve_is_up => has_heard_reserve = true,
        }
    }
}

fn accepts_resharing(step: &AmendmentStep, rotations: &Rotations) -> bool {
    let AmendmentStep::Rotation(step) = step else { return false };
    matches!(step.act, Act::Vote(Proposal::Announce(_), _))
        && rotations.current.as_ref().is_some_and(|it| it.sharing.reshares.is_some())
}

/// Shows the reserve each new link, and all of them again if it has gone back to a backup.
pub(crate) async fn remind_reserve<E: Runtime>(
    amender: Arc<Amender<E>>,
    reserve: impl Board,
) -> Result<Infallible, Error> {
    let ledger = amender.monitor.shown_amendments();
    loop {
        let amendments = ledger.until(|it| !it.chain.0.is_empty()).await;
        let length = amendments.chain.0.len();
        // A reserve that has yet to hear of a restart will drop the links after it when it does.
        let minutes = ask_reserve(&amender.context, reserve.minutes()).await;
        let is_in_our_era =
            minutes.is_ok_and(|it| it.eras.current() == amender.seat.eras.current());
        let shown = show_links(&amender, &reserve, &amendments.chain).await;
        let knows_all = is_in_our_era && shown == Some(true);
        let gap = if knows_all { RESERVE_REMINDER_INTERVAL } else { RESERVE_RETRY_INTERVAL };
        select! {
            _ = ledger.until(|it| it.chain.0.len() > length) => {},
            () = amender.cursor.reserve_restarted() => {},
            () = amender.context.sleep(gap) => {},
        }
    }
}

/// Returns whether the reserve says that it has the whole chain, or nothing if a call fails.
async fn show_links<E: Runtime>(
    amender: &Amender<E>,
    reserve: &impl Board,
    chain: &Chain,
) -> Option<bool> {
    let (mut next, seat) = (chain.0.last(), &amender.seat);
    let (author, era) = ((seat.federation.id(), seat.me), seat.eras.current());
    for _ in 0..=chain.0.len() {
        let Some(link) = next else { break };
        let report = Some(LinkReport::sign(&seat.keys.identity, author, era, link));
        let known =
            ask_reserve(&amender.context, reserve.amend(link.clone(), report)).await.ok()?;
        next = chain.link(known.saturating_add(1));
    }
    Some(next.is_none())
}

/// The operators' decision for a new reserve that the ledger has yet to carry.
fn succession<E: Runtime>(amender: &Amender<E>, amendments: &Amendments) -> Option<AmendmentStep> {
    let is_next = |it| amendments.is_next_succession(&amender.seat.federation, it);
    let next = amender.seat.eras.successions().find(|step| step.succession().is_some_and(is_next));
    next.cloned().map(AmendmentStep::Succession)
}

/// This guardian's endorsement of what the ledger has carried, if the ledger lacks it.
fn endorsement<E: Runtime>(amender: &Amender<E>, amendments: &Amendments) -> Option<AmendmentStep> {
    let Seat { keys, federation, me, .. } = &*amender.seat;
    let carried = amendments.carried.as_ref();
    let id =
        carried.filter(|it| it.endorsements.iter().all(|it| it.guardian != *me))?.amendment.id();
    Some(AmendmentStep::Endorsement(
        id,
        Endorsement::sign(&keys.identity, federation.id(), *me, id),
    ))
}
