//! A guardian's part in amendments: it orders the operators' ballots, endorses what the ledger has
//! carried, and follows the chain. The rules are `amendments.rs` in the ledger.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc};

use commonware_macros::select;
use harbormint_ledger::Amendments;
use harbormint_protocol::{AmendmentStep, Ballot, Chain, Endorsement, Eras, GuardianId};
use harbormint_reserve::Board;
use tokio::sync::watch;

use crate::{
    Error, Runtime,
    guardian::Guardian,
    limits::{ENTRY_ORDERING_PATIENCE, RESERVE_REMINDER_INTERVAL, RESERVE_RETRY_INTERVAL},
    spread::Admitted,
};

/// What passes between a guardian and the pages at which operators decide.
#[derive(Clone, Default)]
pub(crate) struct Ballots {
    /// As the ledger has them.
    pub ledger: watch::Sender<Arc<Amendments>>,
    /// Each operator's newest that was handed in here, verified.
    pub handed_in: watch::Sender<BTreeMap<GuardianId, Ballot>>,
    /// The longest list of eras that was handed in here, verified.
    pub eras: watch::Sender<Eras>,
}

impl Ballots {
    /// Shows the ledger's amendments, and wakes nobody unless they have changed.
    pub fn show(&self, amendments: &Arc<Amendments>) {
        self.ledger.send_if_modified(|shown| {
            !Arc::ptr_eq(&std::mem::replace(shown, amendments.clone()), amendments)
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
pub(crate) async fn run<E: Runtime>(guardian: Arc<Guardian<E>>) -> Result<Infallible, Error> {
    let (clock, ballots) = (&guardian.context, &guardian.monitor.ballots);
    let (mut ledger, mut handed_in) = (ballots.ledger.subscribe(), ballots.handed_in.subscribe());
    let (mut under_way, mut retry_at) = (Vec::new(), clock.current());
    loop {
        let amendments = ledger.borrow_and_update().clone();
        guardian.federation.follow(&amendments.chain.0);
        let cast = handed_in.borrow_and_update().clone().into_values();
        let cast = cast.filter(|ballot| amendments.is_news(ballot)).map(AmendmentStep::Ballot);
        let mut due = Vec::from_iter(cast.chain(endorsement(&guardian, &amendments)));

        if clock.current() >= retry_at {
            under_way.clear();
            retry_at = clock.current() + ENTRY_ORDERING_PATIENCE;
        }
        let is_idle = due.is_empty();
        // An endorsement is an answer: a ledger that may have gone back must give none.
        let may_answer = guardian.monitor.lifecycle().may_answer();
        due.retain(|step| may_answer && !under_way.contains(step));
        for step in due {
            under_way.push(step.clone());
            let entry = Admitted::amendment(step, &guardian.federation).expect("it is verified");
            guardian.lane.send(entry).await.map_err(|_| Error::Stopped)?;
        }
        let retry = async {
            if is_idle { std::future::pending().await } else { clock.sleep_until(retry_at).await }
        };
        select! {
            _ = ledger.changed() => {},
            _ = handed_in.changed() => {},
            () = retry => {},
        }
    }
}

/// Shows the reserve each new link, and all of them again if it has gone back to a backup.
pub(crate) async fn remind_reserve<E: Runtime>(
    guardian: Arc<Guardian<E>>,
    reserve: impl Board,
) -> Result<Infallible, Error> {
    let mut ledger = guardian.monitor.ballots.ledger.subscribe();
    loop {
        let shown = ledger.wait_for(|it| !it.chain.0.is_empty()).await;
        let amendments = shown.map_err(|_| Error::Stopped)?.clone();
        let length = amendments.chain.0.len();
        let knows_all = show_links(&guardian, &reserve, &amendments.chain).await == Some(true);
        let gap = if knows_all { RESERVE_REMINDER_INTERVAL } else { RESERVE_RETRY_INTERVAL };
        select! {
            _ = async { ledger.wait_for(|it| it.chain.0.len() > length).await.map(drop) } => {},
            () = guardian.context.sleep(gap) => {},
        }
    }
}

/// Returns whether the reserve says that it has the whole chain, or nothing if a call fails.
pub(crate) async fn show_links<E: Runtime>(
    guardian: &Guardian<E>,
    reserve: &impl Board,
    chain: &Chain,
) -> Option<bool> {
    let mut next = chain.0.last();
    for _ in 0..=chain.0.len() {
        let Some(link) = next else { break };
        let known = guardian.ask_reserve(reserve.amend(link.clone())).await.ok()?;
        next = chain.link(known.saturating_add(1));
    }
    Some(next.is_none())
}

/// This guardian's endorsement of what the ledger has carried, if the ledger lacks it.
fn endorsement<E: Runtime>(
    guardian: &Guardian<E>,
    amendments: &Amendments,
) -> Option<AmendmentStep> {
    let Guardian { keys, federation, me, .. } = guardian;
    let carried = amendments.carried.as_ref();
    let id =
        carried.filter(|it| it.endorsements.iter().all(|it| it.guardian != *me))?.amendment.id();
    Some(AmendmentStep::Endorsement(
        id,
        Endorsement::sign(&keys.identity, federation.id(), *me, id),
    ))
}
