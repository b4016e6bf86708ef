//! Holds answers back until guardians have confirmed the folder, and verdicts until they have pinned them.
//!
//! [`ReserveCursor`] decides. This file feeds it the reports that come with the rows, and has calls
//! wait for it. The reserve calls nobody. Every mint pins the whole journal, so one is enough: the
//! *witness*. The others pin no more than it has, and their reports matter only for their own deposits
//! and payouts.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    time::Duration,
};

use axum::{
    Extension, Json, Router,
    extract::{
        Path, Query, State,
        rejection::{JsonRejection, PathRejection, QueryRejection},
    },
    routing::{get, post},
};
use harbormint_protocol::{Account, Digest, Federation, FederationId, GuardianId, Nonce, encode};
use harbormint_recovery::reserve_cursor::{self, Comparison, EraOrder, ReserveCursor};
use harbormint_reserve::{
    Awaited, Cursor, CursorReport, KeepersWord, Rejection, SingleCopy, Standing, Status,
    limits::{ANSWER_HOLD, AWAITED_HOLD, DEPOSIT_LEASE},
    wire::{Challenge, Signed, Statement},
};
use harbormint_transport::Source;
use serde::Deserialize;
use tokio::{
    sync::watch,
    time::{Instant, timeout, timeout_at},
};

use crate::{
    book::Book,
    price,
    server::{Caller, Desk, Reply, malformed},
    uptime::Uptime,
};

pub(crate) fn routes() -> Router<Arc<Desk>> {
    Router::new()
        .route("/status", get(status))
        .route("/alone", post(go_alone::<KeepersWord, false>))
        .route("/alone/single-copy", post(go_alone::<SingleCopy, true>))
        .route("/mints/{mint}/awaited", get(awaited))
}

/// What guardians have reported since the start.
pub(crate) struct FreshnessSources {
    /// A reserve without a mint has none, and answers alone.
    witness: Option<FederationId>,
    /// The first mint that had an account, which is all that an early backup knows.
    first: Option<FederationId>,
    mints: BTreeMap<FederationId, watch::Sender<Reports>>,
    /// See [`Awaited::uptime_ms`].
    uptime: Uptime,
    /// See [`Awaited::length`].
    awaited: watch::Sender<u64>,
}

struct Reports {
    cursor: ReserveCursor,
    /// The mint at the size that the reports are of.
    federation: Federation,
    /// The uptime at which each guardian last showed that the reserve has all its amendments.
    has_links_at: BTreeMap<GuardianId, Duration>,
    /// Who has reported since the keeper's last word.
    returned: BTreeSet<GuardianId>,
    /// The generation of each guardian's last pin that the journal extends.
    generations: BTreeMap<GuardianId, Option<Digest>>,
    /// Whether the folder lacks [entries that were made alone](crate::mirror::alone). No report changes that.
    misses_entries: bool,
}

/// Whose word the journal stands on. While this stays the same, it has lost nothing that guardians had pinned.
///
/// The image of an older disk is no copy, and can learn only from this that it has been adopted.
#[derive(Clone, Copy, borsh::BorshSerialize)]
pub(crate) enum Lineage {
    /// The generation of the witness's pin, which each adoption changes.
    Pinned(Option<Digest>),
    /// The keeper's word, in this run.
    Alone(Nonce),
}

impl Lineage {
    pub const FIRST: Self = Self::Pinned(None);

    pub fn to_bytes(self) -> Vec<u8> {
        encode(&self)
    }
}

/// One call's waits, which share a deadline. The call is then rejected, and its caller asks again.
pub(crate) struct Hold<'a> {
    witnesses: &'a FreshnessSources,
    deadline: Instant,
}

impl FreshnessSources {
    /// The `named` mint is the witness, or else the first of `mints`.
    pub fn new(mints: &[Federation], named: Option<FederationId>) -> io::Result<Self> {
        let reports = |mint: &Federation| {
            let (cursor, federation) =
                (ReserveCursor::new(mint.n(), mint.t()), mint.at_this_size());
            let (has_links_at, returned, generations, misses_entries) = Default::default();
            (
                mint.id(),
                Reports { cursor, federation, has_links_at, returned, generations, misses_entries },
            )
        };
        let first = mints.first().map(Federation::id);
        let witness = named.or(first);
        let mints = BTreeMap::from_iter(
            mints.iter().map(reports).map(|(id, it)| (id, watch::Sender::new(it))),
        );
        if witness.is_some_and(|it| !mints.contains_key(&it)) {
            return Err(io::Error::other("the witness has no account here: give it as --mint too"));
        }
        if let Some(mint) = witness {
            tracing::info!(%mint, "members wait until this mint's guardians have confirmed the journal");
        }
        Ok(Self { witness, first, mints, awaited: watch::Sender::new(0), uptime: Uptime::new() })
    }

    pub fn witness(&self) -> Option<FederationId> {
        self.witness
    }

    pub fn first_mint(&self) -> Option<FederationId> {
        self.first
    }

    pub fn hold(&self) -> Hold<'_> {
        Hold { witnesses: self, deadline: Instant::now() + ANSWER_HOLD }
    }

    pub fn standing(&self) -> Standing {
        match self.witness.map(|it| self.mints[&it].borrow().cursor.standing()) {
            Some(reserve_cursor::Standing::Waiting) => Standing::Waiting,
            Some(reserve_cursor::Standing::Outdated) => Standing::Outdated,
            Some(reserve_cursor::Standing::Alone) | None => Standing::Alone,
            Some(reserve_cursor::Standing::Confirmed) => Standing::Confirmed,
        }
    }

    pub fn may_answer(&self) -> bool {
        self.witness.is_none_or(|it| self.mints[&it].borrow().cursor.may_answer())
    }

    /// Whether t of the witness's guardians have confirmed the folder. It may still be alone.
    pub fn is_confirmed(&self) -> bool {
        self.witness.is_some_and(|it| self.mints[&it].borrow().cursor.is_confirmed())
    }

    /// How much t of the witness's guardians have pinned. It waits a moment for that to reach `wanted`.
    pub async fn pinned_length(&self, wanted: Option<u64>) -> u64 {
        let Some(witness) = self.witness else { return 0 };
        let mut reports = self.mints[&witness].subscribe();
        if let Some(length) = wanted {
            self.ask_for_pin(length);
            _ = timeout(AWAITED_HOLD, reports.wait_for(|it| it.cursor.pinned() >= wanted)).await;
        }
        reports.borrow().cursor.pinned().unwrap_or_default()
    }

    /// Whether the reserve is not alone, and would know if `payee` were a mint that has wound down.
    pub fn may_take_deposit(&self, payee: Account) -> bool {
        self.mints.get(&FederationId(payee.0)).is_none_or(|reports| {
            self.standing() == Standing::Confirmed && reports.borrow().has_links(self.uptime.now())
        })
    }

    /// Has the folder count as outdated for the rest of this run.
    pub fn miss_entries(&self) {
        let Some(witness) = self.witness else { return };
        self.mints[&witness].send_if_modified(|reports| {
            if std::mem::replace(&mut reports.misses_entries, true) {
                return false;
            }
            let Reports { cursor, federation, .. } = reports;
            *cursor = ReserveCursor::new(federation.n(), federation.t());
            let ahead = Comparison { era: EraOrder::Same, pinned: None };
            (0..federation.n()).for_each(|guardian| cursor.hear(guardian, ahead));
            tracing::error!(
                "this folder lacks entries that no pin covers, such as those made alone. Start the newest \
                 folder, or see \"Restoring a backup\" in docs/reserve.md. To give those entries \
                 up, stop the reserve and run `harbormint reserve confirm --accept-loss`"
            );
            true
        });
    }

    /// Waits for the guardians again, as after a start.
    pub fn withdraw_word(&self) {
        for mint in self.mints.keys() {
            self.change(*mint, |Reports { cursor, federation, .. }| {
                if cursor.word_at().is_some() {
                    *cursor = ReserveCursor::new(federation.n(), federation.t());
                }
            });
        }
    }

    fn ask_for_pin(&self, length: u64) {
        self.awaited.send_if_modified(|it| std::mem::replace(it, length.max(*it)) < length);
    }

    /// Changes a mint's reports, and logs what that does to its standing.
    fn change(&self, mint: FederationId, change: impl FnOnce(&mut Reports)) {
        self.mints[&mint].send_modify(|reports| {
            let before = reports.cursor.standing();
            change(reports);
            match reports.cursor.standing() {
                now if now == before => {}
                reserve_cursor::Standing::Outdated => tracing::error!(
                    %mint,
                    "guardians have a pin or an era that this folder lacks. Start the newest \
                     folder, or see \"Restoring a backup\" in docs/reserve.md"
                ),
                standing => tracing::info!(%mint, ?standing, "the reserve's standing has changed"),
            }
        });
    }
}

impl Reports {
    /// Any t guardians include an honest one that has either pinned a lost movement, or seen the adoption.
    fn lineage(&self, run: Nonce) -> Option<Lineage> {
        if self.cursor.standing() == reserve_cursor::Standing::Alone {
            return Some(Lineage::Alone(run));
        }
        let all = || self.generations.values();
        let agreed = all().find(|one| all().filter(|it| it == one).count() >= self.federation.t());
        agreed.copied().map(Lineage::Pinned)
    }

    /// `amend` waits as long as the lease, if it cannot tell the reserve of a wind-down.
    fn has_links(&self, uptime: Duration) -> bool {
        self.has_links_at.values().filter(|it| uptime < **it + DEPOSIT_LEASE).count()
            >= self.federation.t()
    }
}

impl Hold<'_> {
    /// Returns once the reserve may answer members and its keeper.
    pub async fn until_confirmed(&self) -> Result<(), Rejection> {
        let Some(witness) = self.witnesses.witness else { return Ok(()) };
        self.until_confirmed_by(witness).await
    }

    /// Returns once it may pay on a receipt of `mint`, whose own guardians know what it has written off.
    pub async fn until_payable(&self, mint: FederationId) -> Result<(), Rejection> {
        self.until_confirmed().await?;
        self.until_confirmed_by(mint).await
    }

    /// Returns once the reserve [may take a deposit](FreshnessSources::may_take_deposit) for `mint`.
    pub async fn until_may_take_deposit(&self, mint: FederationId) -> Result<(), Rejection> {
        let FreshnessSources { witness, uptime, .. } = self.witnesses;
        let is_watched = |it: &Reports| it.cursor.standing() == reserve_cursor::Standing::Confirmed;
        self.until(witness.unwrap_or(mint), is_watched, Rejection::MintUnheard).await?;
        self.until(mint, |it| it.has_links(uptime.now()), Rejection::MintUnheard).await
    }

    /// Returns the lineage in this `run`, once that is known.
    pub async fn lineage(&self, run: Nonce) -> Result<Lineage, Rejection> {
        let Some(witness) = self.witnesses.witness else { return Ok(Lineage::FIRST) };
        self.until(witness, |it| it.lineage(run).is_some(), Rejection::MintUnheard).await?;
        self.witnesses.mints[&witness].borrow().lineage(run).ok_or(Rejection::MintUnheard)
    }

    /// Returns once it may give an answer that rests on the first `length` movements.
    pub async fn until_pinned(&self, length: u64) -> Result<(), Rejection> {
        let Some(witness) = self.witnesses.witness else { return Ok(()) };
        self.witnesses.ask_for_pin(length);
        self.until(witness, |it| it.cursor.may_tell(length), Rejection::Unpinned).await
    }

    async fn until_confirmed_by(&self, mint: FederationId) -> Result<(), Rejection> {
        self.until(mint, |it| it.cursor.may_answer(), Rejection::MintUnheard).await
    }

    /// Fails with `late` unless `holds` comes true in time.
    async fn until(
        &self,
        mint: FederationId,
        holds: impl Fn(&Reports) -> bool,
        late: Rejection,
    ) -> Result<(), Rejection> {
        let mut reports =
            self.witnesses.mints.get(&mint).ok_or(Rejection::UnknownMint)?.subscribe();
        // An outdated folder needs its keeper, so nobody waits for it.
        let is_outdated = |it: &Reports| it.cursor.standing() == reserve_cursor::Standing::Outdated;
        match timeout_at(self.deadline, reports.wait_for(|it| holds(it) || is_outdated(it))).await {
            Ok(Ok(reports)) if holds(&reports) => Ok(()),
            Ok(Ok(_)) if late == Rejection::MintUnheard => Err(Rejection::Copy),
            _ => Err(late),
        }
    }
}

impl Desk {
    /// Takes in the report that came with a row from `source`. The row's answer does not wait for that.
    pub fn hear_cursor(self: &Arc<Self>, mint: FederationId, report: CursorReport, source: Source) {
        let CursorReport { guardian, cursor, .. } = report;
        let Ok(signers) = self.federation(mint).map(Federation::at_this_size) else { return };
        if cursor.run != self.run || !report.verify(&signers) {
            return;
        }
        // Anybody can send a report again within a run, which must not renew the lease on deposits.
        let is_own = self.known.is_at((mint, guardian), source);
        // Nor must one that has waited in a socket, since a wind-down may have come meanwhile.
        let made = self.witnesses.uptime.now().min(Duration::from_millis(cursor.uptime_ms));
        let desk = self.clone();
        tokio::spawn(async move {
            let compared = desk.work(move |book| book.compare(mint, &cursor), ()).await;
            let Ok((comparison, has_links)) = compared else { return };
            desk.witnesses.change(mint, |reports| {
                if signers.is_outgrown() || reports.misses_entries {
                    return;
                } else if reports.federation.statement_domain() != signers.statement_domain() {
                    reports.cursor.resize(signers.n(), signers.t());
                    (reports.has_links_at, reports.generations) = Default::default();
                    reports.federation = signers;
                }
                reports.cursor.hear(guardian.index(), comparison);
                reports.returned.insert(guardian);
                if comparison.era == EraOrder::Same && comparison.pinned.is_some() {
                    reports.generations.insert(guardian, cursor.pin.generation);
                }
                if is_own && has_links && comparison.era == EraOrder::Same {
                    let latest = reports.has_links_at.entry(guardian).or_insert(made);
                    *latest = made.max(*latest);
                }
            });
            desk.end_word().await;
        });
    }

    /// The keeper's word lapses when the witness pins a later line. Once that is back, this gives it one.
    async fn end_word(&self) {
        let word_at = self.witnesses.witness.and_then(|witness| {
            let Reports { cursor, federation, returned, .. } =
                &*self.witnesses.mints[&witness].borrow();
            cursor.word_at().filter(|_| cursor.is_confirmed() && returned.len() >= federation.t())
        });
        let Some(word_at) = word_at else { return };
        let mark = move |book: &mut Book| {
            if book.tables.length() <= word_at && !book.tables.is_copy()? {
                book.mark()?;
            }
            Ok(book.tables.length())
        };
        if let Ok(length) = self.work(mark, ()).await {
            self.witnesses.ask_for_pin(length);
        }
    }
}

impl Book {
    /// How a guardian's cursor stands to this folder, and whether that has all its amendments.
    fn compare(&self, mint: FederationId, cursor: &Cursor) -> rusqlite::Result<(Comparison, bool)> {
        let (eras, head) = (self.eras(mint)?, cursor.pin.head);
        let era = match cursor.era {
            era if era == eras.current() => EraOrder::Same,
            era if eras.has_ended(era) => EraOrder::Earlier,
            _ => EraOrder::Unknown,
        };
        let pinned = self.tables.extends(head)?.then_some(head.length);
        let has_links = self
            .federations()
            .any(|it| it.id() == mint && it.amendments().passes(mint, cursor.amendments));
        Ok((Comparison { era, pinned }, has_links))
    }
}

async fn status(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    query: Result<Query<Challenge>, QueryRejection>,
) -> Reply<Signed<Status>> {
    let Query(Challenge { nonce }) = query.map_err(malformed)?;
    let payment = caller.book.pay(price::LOOK_UP).await;
    let length = desk.call(payment, |book| Ok(book.tables.length())).await?;
    let (standing, unit) = (desk.witnesses.standing(), crate::common_unit(&desk.mints));
    Ok(Json(desk.sign(Status { nonce, run: desk.run, length, standing, unit })))
}

async fn go_alone<W: Statement + Into<KeepersWord>, const IS_SINGLE_COPY: bool>(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    body: Result<Json<Signed<W>>, JsonRejection>,
) -> Reply<()> {
    let Json(word) = body.map_err(malformed)?;
    let _payment = caller.book.pay(price::SIGNATURE).await;
    let word = word.open(&desk.identity.public()).ok_or(Rejection::BadSignature)?.into();
    if word.run != desk.run {
        return Err(Rejection::OtherRun.into());
    }
    let prepare =
        |book: &mut Book| Ok((book.prepare_spare(IS_SINGLE_COPY)?, book.misses_entries()?));
    let (is_ready, misses_entries) = desk.work(prepare, ()).await?;
    if misses_entries {
        desk.witnesses.miss_entries();
    }
    if !is_ready && desk.witnesses.standing() != Standing::Outdated {
        return Err(Rejection::NoSpareLog.into());
    }
    for mint in desk.witnesses.mints.keys() {
        desk.witnesses.change(*mint, |it| {
            it.cursor.go_alone(word.length);
            it.returned.clear();
        });
    }
    // Entries that were waiting for a pin can be told now, so a record of this spell must follow them.
    if desk.witnesses.standing() == Standing::Alone {
        let record = |book: &mut Book| {
            book.recorder.iter_mut().for_each(|it| it.is_due = true);
            Ok(())
        };
        desk.work(record, ()).await?;
    }
    Ok(Json(()))
}

/// The last [`Awaited`] that the caller has had.
#[derive(Deserialize)]
struct Known {
    run: Option<Nonce>,
    #[serde(default)]
    length: u64,
}

/// A long poll, by which guardians learn at once of a new run, or of a verdict that waits for the reserve cursor.
async fn awaited(
    State(desk): State<Arc<Desk>>,
    path: Result<Path<FederationId>, PathRejection>,
    query: Result<Query<Known>, QueryRejection>,
) -> Reply<Awaited> {
    let (Path(mint), Query(known)) = (path.map_err(malformed)?, query.map_err(malformed)?);
    desk.federation(mint)?;
    let is_witness = desk.witnesses.witness == Some(mint);
    let mut awaited = desk.witnesses.awaited.subscribe();
    if known.run == Some(desk.run) {
        _ = timeout(AWAITED_HOLD, awaited.wait_for(|it| is_witness && *it > known.length)).await;
    }
    let length = if is_witness { *awaited.borrow() } else { 0 };
    let uptime_ms = desk.witnesses.uptime.now().as_millis() as u64;
    Ok(Json(Awaited { run: desk.run, uptime_ms, length }))
}
