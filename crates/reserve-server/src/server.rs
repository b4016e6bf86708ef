//! The HTTP API. One thread keeps the book, and the calls that are waiting share one fsync.
//!
//! The book serves its calls in order, so they pay before they join its line, and few are let in.

use std::{future::ready, io, net::SocketAddr, path::PathBuf, sync::Arc};

use axum::{
    Extension, Json, Router,
    extract::{
        DefaultBodyLimit, Path, Query, Request, State,
        rejection::{JsonRejection, PathRejection, QueryRejection},
    },
    http::{HeaderMap, StatusCode, header::ACCESS_CONTROL_ALLOW_ORIGIN},
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use harbormint_anchor::Watermark;
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{
    Account, Bulletin, Federation, FederationId, Nonce, Paid, Receipt, TransferId,
};
use harbormint_reserve::{
    Adjustment, Error, Holdings, Inquiry, Page, Pass, Rejection, SignedTransfer, Standing, Terms,
    limits::{
        BODY_BYTES_MAX, BOOK_TIME_PER_SECOND, CALLS_PER_COMMIT_MAX, CALLS_WAITING_MAX,
        CONNECTIONS_MAX, HELD_BYTES_MAX, HTTP_THREADS, HTTP_TIME_PER_SECOND, INQUIRY_TRANSFERS_MAX,
        PAGE_MOVEMENTS_MAX, SHOWN_PAYOUTS_MAX,
    },
    wire::{
        Balance, Challenge, Deposited, Folder, Hex, Problem, Signed, Statement, Transfers, Verdict,
    },
};
use harbormint_transport::{
    Source, descriptors_max,
    fair::{Allowance, Budget, Payment, Size},
    http::{self, CallProgress, Entrance, Site},
};
use serde::Deserialize;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep},
};
use tower_http::cors::CorsLayer;

use crate::{
    backup,
    book::{Answer, Book, Genuine},
    copies::{Anchorage, COPY_ADVICE},
    endorsements::Delivery,
    excerpts::excerpt,
    folder,
    freshness::{FreshnessSources, Hold},
    merit::Known,
    metrics::Metrics,
    mirror::server::Mirror,
    price,
    verdicts::Authorized,
};

/// The server's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// Holds its key and database. It is made if it is missing.
    pub folder: PathBuf,
    /// Where it listens.
    pub listen: SocketAddr,
    /// TLS, proxies and metrics.
    pub http: http::Options,
    /// The mints to open accounts for. Those of earlier runs keep theirs.
    pub mints: Vec<Federation>,
    /// Whether those may name another reserve, whose key is lost.
    pub takes_over: bool,
    /// The mint whose guardians confirm the journal. By default it is the first that had an account.
    pub witness: Option<FederationId>,
    /// What transfers cost, and whether there is a faucet.
    pub terms: Terms,
}

/// Runs the reserve until its disk fails. It is safe to kill at any moment.
pub fn serve(config: Config) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(HTTP_THREADS)
        .enable_all()
        .build();
    runtime?.block_on(async {
        let Config { folder, listen, http, mints, takes_over, witness, terms } = config;
        run(http.open(listen)?, folder, (mints, takes_over), witness, terms).await
    })
}

/// [`serve`] with the default witness, for a caller that has a Tokio runtime and a socket already.
pub async fn serve_on(
    entrance: impl Into<Entrance>,
    folder: PathBuf,
    mints: Vec<Federation>,
    terms: Terms,
) -> io::Result<()> {
    run(entrance.into(), folder, (mints, false), None, terms).await
}

async fn run(
    entrance: Entrance,
    folder: PathBuf,
    (mints, takes_over): (Vec<Federation>, bool),
    witness: Option<FederationId>,
    terms: Terms,
) -> io::Result<()> {
    let identity = folder::identity(&folder)?;
    let (mut book, anchorage, watermark, lock) = folder::open(&folder, identity.clone(), terms)?;
    let register =
        |book: &mut Book| Ok(mints.into_iter().try_for_each(|it| book.register(it, takes_over)));
    anchorage.transact(&mut book, register)??;
    tracing::info!(address = %entrance.listener.local_addr()?, identity = %identity.public(), "reserve ready");
    if book.tables.is_copy().map_err(io::Error::other)? {
        tracing::error!(
            "{} is a copy or a backup, and may lack what the original has answered. {COPY_ADVICE}",
            folder.display()
        );
    }
    for debit in book.waiting_debits().map_err(io::Error::other)? {
        tracing::error!("{debit}");
    }

    let mints = book.tables.mints().map_err(io::Error::other)?;
    let witnesses = Arc::new(FreshnessSources::new(&mints, witness)?);
    let compare = |book: &mut Book| book.unread_spare().and(book.misses_entries());
    if anchorage.transact(&mut book, compare)? {
        witnesses.miss_entries();
    }
    let mints = book.federations().map(Federation::share).collect();
    let (calls, waiting) = mpsc::channel(CALLS_WAITING_MAX);
    let metrics = Arc::new(Metrics::new());
    let (commits, answers) = (metrics.clone(), metrics.clone());
    let count = move |response: Response| {
        answers.count_call(response.status());
        ready(response)
    };
    let mirror = Arc::new(Mirror::new(&folder, &book)?);
    let (written, standing) = (mirror.clone(), witnesses.clone());
    let keeper = tokio::task::spawn_blocking(move || {
        let _lock = lock;
        keep(book, &anchorage, watermark, waiting, &commits, &written, &standing)
    });
    let (run, key) = (Nonce(rand::random()), identity.public());
    let desk =
        Arc::new(Desk { identity, run, mints, witnesses, mirror, calls, known: Known::default() });
    let router = Router::new()
        .route("/ready", get(async || "ready\n"))
        .route("/mints/{mint}/deposits/{transfer}", get(deposit))
        .route("/mints/{mint}/deposits/excerpts", post(excerpt))
        .route("/mints/{mint}/endorsements", post(endorse))
        .route("/mints/{mint}/excerpts", post(excerpt))
        .route("/mints/{mint}/holdings", post(holdings))
        .route("/mints/{mint}/payouts", post(present).get(latest_payouts))
        .route("/identity", get(async move || Json(key)))
        .route("/terms", get(async move || Json(terms)))
        .route("/folder", get(show_folder))
        .route("/adjustments", post(adjust::<false>))
        .route("/adjustments/replayed", post(adjust::<true>))
        .route("/transfers", post(transfer))
        .route("/accounts/{account}", get(balance))
        .route("/accounts/{account}/transfers", get(transfers))
        .route("/journal", get(journal))
        .merge(crate::recorded_tips::routes())
        .merge(crate::bank::routes())
        .merge(crate::board::routes())
        .merge(crate::hints::routes())
        .merge(crate::freshness::routes())
        .merge(crate::mirror::server::routes())
        .merge(crate::mirror::alone::routes())
        .layer(middleware::from_fn_with_state(desk.clone(), recognise))
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
        .layer(middleware::map_response(count))
        // Nothing here depends on who asks, so any web page may.
        .layer(CorsLayer::permissive().vary([]))
        .with_state(desk.clone());
    let connections = CONNECTIONS_MAX.min(descriptors_max() / 4 * 3);
    let capacity = http::Capacity {
        connections,
        bytes: HELD_BYTES_MAX,
        time_per_second: HTTP_TIME_PER_SECOND,
    };
    let (start, time) = (Instant::now(), BOOK_TIME_PER_SECOND);
    let budget = Budget::new(Size { per_second: time, burst: time }, move || start.elapsed());
    let shown = desk.clone();
    let encode_metrics = move || {
        metrics.encode(shown.witnesses.standing(), backup::age(&folder), shown.mirror.progress())
    };
    let (shared, site) =
        (budget.clone(), Site::new(router, turned_out).with_metrics(encode_metrics));
    let greet = move |address: SocketAddr, http: &Allowance| Caller {
        source: address.ip().into(),
        http: http.clone(),
        book: shared.allowance(address.ip()),
    };
    tokio::select! {
        never = http::serve(entrance, site, capacity, greet) => match never {},
        never = budget.run(sleep) => match never {},
        kept = keeper => kept?,
    }
}

/// What the handlers share.
pub(crate) struct Desk {
    pub identity: SigningKey,
    /// See [`Holdings::run`].
    pub run: Nonce,
    /// Guardians' signatures are checked here, to spare the book's one thread.
    pub mints: Vec<Federation>,
    pub witnesses: Arc<FreshnessSources>,
    pub mirror: Arc<Mirror>,
    calls: mpsc::Sender<Call>,
    pub known: Known,
}

/// One connection's means of paying.
#[derive(Clone)]
pub(crate) struct Caller {
    pub source: Source,
    http: Allowance,
    pub book: Allowance,
}

/// Does its work in the book, and returns the way to tell its caller once that is on disk.
type Call = Box<dyn FnOnce(&mut Book) -> rusqlite::Result<Tell> + Send>;
type Tell = Box<dyn FnOnce()>;

pub(crate) type Reply<T> = Result<Json<T>, Failure>;

/// An error, on its way to the caller.
pub(crate) struct Failure(Error);

fn keep(
    mut book: Book,
    anchorage: &Anchorage,
    mut watermark: Watermark,
    mut waiting: mpsc::Receiver<Call>,
    metrics: &Metrics,
    mirror: &Mirror,
    witnesses: &FreshnessSources,
) -> io::Result<()> {
    let (mut calls, mut last, mut dating) = (Vec::new(), Instant::now(), None);
    while waiting.blocking_recv_many(&mut calls, CALLS_PER_COMMIT_MAX) > 0 {
        let began = Instant::now();
        book.rations.grow(began - std::mem::replace(&mut last, began));
        let work = |book: &mut Book| {
            let length = book.tables.length();
            let tells = calls.drain(..).map(|call| call(book)).collect::<rusqlite::Result<_>>()?;
            if book.follow_backup()? {
                witnesses.miss_entries();
            }
            if book.tables.length() > length {
                book.tables.date_new_lines(&mut dating)?;
                book.name_spare()?;
            }
            if let Some(recorder) = &mut book.recorder {
                recorder.set_alone(witnesses.standing() == Standing::Alone);
            }
            Ok(tells)
        };
        let tells: Vec<Tell> = anchorage.transact(&mut book, work)?;
        watermark.raise(anchorage.anchored_commits())?;
        mirror.note_commit(&book)?;
        if !book.copy_to_spare() {
            witnesses.withdraw_word();
        }
        metrics.count_commit(began.elapsed());
        tells.into_iter().for_each(|tell| tell());
    }
    Ok(())
}

impl Desk {
    /// Reads wait for the commit too, or a guardian could attest a deposit that a crash undoes.
    ///
    /// The payment goes with the work, which stays in line even if its caller hangs up.
    pub async fn call<T: Send + 'static>(
        &self,
        payment: Payment,
        work: impl FnOnce(&mut Book) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        self.work(work, payment).await
    }

    /// [`Self::call`], for which the reserve itself need not pay.
    pub async fn work<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Book) -> rusqlite::Result<T> + Send + 'static,
        payment: impl Send + 'static,
    ) -> Result<T, Error> {
        let (caller, answered) = oneshot::channel();
        let call: Call = Box::new(|book| {
            let answer = work(book)?;
            Ok(Box::new(|| {
                _ = caller.send(answer);
                drop(payment);
            }))
        });
        self.calls.try_send(call).map_err(|_| Rejection::Busy)?;
        answered.await.map_err(|_| Error::Unknown("its disk has failed".into()))
    }

    /// Has the book give a verdict, and signs it once guardians have pinned what it rests on.
    async fn judge(
        &self,
        caller: &Caller,
        hold: Option<&Hold<'_>>,
        decide: impl FnOnce(&mut Book) -> Answer<Verdict> + Send + 'static,
    ) -> Result<Signed<Verdict>, Error> {
        let work = |book: &mut Book| match decide(book)? {
            Ok(verdict) => Ok(Ok((book.basis_of(verdict.transfer)?, verdict))),
            Err(rejection) => Ok(Err(rejection)),
        };
        let (basis, verdict) = self.call(caller.book.pay(price::TRANSFER).await, work).await??;
        if let Some(hold) = hold {
            hold.until_pinned(basis).await?;
        }
        Ok(self.sign(verdict))
    }

    /// Returns once guardians have confirmed the folder, with the hold under which they must pin the answer.
    ///
    /// They pin no folder that has gone back until it is mended, so a repair of one cannot wait for them.
    pub async fn hold_unless_repairing(
        &self,
        payment: Payment,
        is_repair: impl FnOnce(&Book) -> bool + Send + 'static,
    ) -> Result<Option<Hold<'_>>, Error> {
        let is_unconfirmed = !self.witnesses.may_answer();
        let is_repairing = move |book: &mut Book| {
            Ok(is_repair(book) && (is_unconfirmed || book.tables.is_copy()?))
        };
        let hold = (!self.call(payment, is_repairing).await?).then(|| self.witnesses.hold());
        if let Some(hold) = &hold {
            hold.until_confirmed().await?;
        }
        Ok(hold)
    }

    /// Signs what `read` finds of `account`, once guardians have pinned all that has changed it.
    ///
    /// A mint's account does not wait, since an audit must read it in any folder.
    async fn show<S: Statement + Send + 'static>(
        &self,
        account: Account,
        payment: impl Future<Output = Payment>,
        read: impl FnOnce(&Book) -> rusqlite::Result<S> + Send + 'static,
    ) -> Result<Signed<S>, Error> {
        let hold = self.federation(FederationId(account.0)).is_err().then(|| self.witnesses.hold());
        if let Some(hold) = &hold {
            hold.until_confirmed().await?;
        }
        let work = move |book: &mut Book| Ok((read(book)?, book.bases.of(account)));
        let (statement, basis) = self.call(payment.await, work).await?;
        if let Some(hold) = hold {
            hold.until_pinned(basis).await?;
        }
        Ok(self.sign(statement))
    }

    pub fn federation(&self, mint: FederationId) -> Result<&Federation, Rejection> {
        self.mints.iter().find(|federation| federation.id() == mint).ok_or(Rejection::UnknownMint)
    }

    /// How many signatures the largest movement has.
    fn signatures_max(&self) -> usize {
        self.mints.iter().map(Federation::t).max().unwrap_or(1)
    }

    pub fn sign<S: Statement>(&self, statement: S) -> Signed<S> {
        Signed::new(&self.identity, statement)
    }
}

/// Gives a guardian its [merit](crate::merit). A call with a bad pass is a stranger's.
async fn recognise(
    State(desk): State<Arc<Desk>>,
    Extension(Caller { source, http, book }): Extension<Caller>,
    request: Request,
    next: Next,
) -> Response {
    let pass = Pass::shown(request.headers()).filter(|it| !desk.known.is_at(it.holder, source));
    if let Some(pass @ Pass { holder: (mint, _), .. }) = pass {
        let _payment = book.pay(price::SIGNATURE).await;
        if desk.federation(mint).is_ok_and(|federation| pass.verify(federation)) {
            desk.known.move_to(pass.holder, source, [http.standing(), book.standing()]);
        }
    }
    next.run(request).await
}

async fn deposit(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    path: Result<Path<(FederationId, TransferId)>, PathRejection>,
) -> Reply<Option<Signed<Deposited>>> {
    let Path((mint, transfer)) = path.map_err(malformed)?;
    let payment = caller.book.pay(price::LOOK_UP).await;
    let pass = Pass::shown(&headers);
    let deposit = desk.call(payment, move |book| book.show_deposit(mint, transfer, pass)).await?;
    Ok(Json(deposit.map(|deposit| desk.sign(Deposited { mint, deposit }))))
}

async fn endorse(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    path: Result<Path<FederationId>, PathRejection>,
    body: Result<Json<Vec<Hex<Bulletin>>>, JsonRejection>,
) -> Reply<Paid> {
    let (Path(mint), Json(bulletins)) = (path.map_err(malformed)?, body.map_err(malformed)?);
    let bulletins: Vec<_> = bulletins.into_iter().map(|Hex(bulletin)| bulletin).collect();
    let federation = desk.federation(mint)?;
    desk.witnesses.hold().until_payable(mint).await?;
    let payment = caller.book.pay(price::delivery(&bulletins)).await;
    let delivery = Delivery::open(federation, bulletins)?;
    Ok(Json(desk.call(payment, move |book| book.endorse(mint, &delivery)).await?))
}

async fn holdings(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    path: Result<Path<FederationId>, PathRejection>,
    body: Result<Json<Inquiry>, JsonRejection>,
) -> Reply<Signed<Holdings>> {
    let (Path(mint), Json(inquiry)) = (path.map_err(malformed)?, body.map_err(malformed)?);
    if inquiry.transfers.len() > INQUIRY_TRANSFERS_MAX {
        return Err(Rejection::Malformed.into());
    }
    let (payment, run) = (caller.book.pay(price::page(inquiry.transfers.len(), 1)).await, desk.run);
    Ok(Json(desk.sign(desk.call(payment, move |book| book.holdings(mint, &inquiry, run)).await??)))
}

async fn present(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    path: Result<Path<FederationId>, PathRejection>,
    body: Result<Json<Hex<Receipt>>, JsonRejection>,
) -> Reply<Paid> {
    let (Path(mint), Json(Hex(receipt))) = (path.map_err(malformed)?, body.map_err(malformed)?);
    let federation = desk.federation(mint)?;
    desk.witnesses.hold().until_payable(mint).await?;
    let payment = caller.book.pay(price::receipt(receipt.attestations.len())).await;
    let receipt = Genuine::verify(federation, receipt)?;
    Ok(Json(desk.call(payment, move |book| book.present(mint, receipt)).await?))
}

async fn latest_payouts(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    path: Result<Path<FederationId>, PathRejection>,
) -> Reply<Vec<Hex<Receipt>>> {
    let Path(mint) = path.map_err(malformed)?;
    let payment = caller.book.pay(price::page(SHOWN_PAYOUTS_MAX, desk.signatures_max())).await;
    let receipts = desk.call(payment, move |book| book.latest_payouts(mint)).await?;
    Ok(Json(receipts.into_iter().map(Hex).collect()))
}

async fn transfer(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    body: Result<Json<SignedTransfer>, JsonRejection>,
) -> Reply<Signed<Verdict>> {
    let Json(transfer) = body.map_err(malformed)?;
    let (payee, hold) = (transfer.transfer.to, desk.witnesses.hold());
    hold.until_confirmed().await?;
    let payment = caller.book.pay(price::SIGNATURE).await;
    let transfer = Authorized::verify(&desk.identity.public(), transfer)?;
    drop(payment);
    loop {
        let is_heard = desk.witnesses.may_take_deposit(payee);
        match desk
            .judge(&caller, Some(&hold), move |book| book.judge_transfer(transfer, is_heard))
            .await
        {
            Err(Error::Rejected(Rejection::MintUnheard)) => {
                hold.until_may_take_deposit(FederationId(payee.0)).await?;
            }
            verdict => return Ok(Json(verdict?)),
        }
    }
}

async fn adjust<const IS_REPLAY: bool>(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    body: Result<Json<Signed<Adjustment>>, JsonRejection>,
) -> Reply<Signed<Verdict>> {
    let Json(order) = body.map_err(malformed)?;
    let (payment, key) = (caller.book.pay(price::SIGNATURE).await, desk.identity.public());
    let adjustment = order.open(&key).ok_or(Rejection::BadSignature)?;
    let is_repair = move |book: &Book| book.is_repair(&adjustment, IS_REPLAY);
    let hold = desk.hold_unless_repairing(payment, is_repair).await?;
    let decide = move |book: &mut Book| book.adjust(adjustment, IS_REPLAY);
    Ok(Json(desk.judge(&caller, hold.as_ref(), decide).await?))
}

async fn balance(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    path: Result<Path<Account>, PathRejection>,
) -> Reply<Signed<Balance>> {
    let Path(account) = path.map_err(malformed)?;
    let payment = async { caller.book.pay(price::LOOK_UP).await };
    Ok(Json(desk.show(account, payment, move |book| book.balance(account)).await?))
}

async fn show_folder(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    query: Result<Query<Challenge>, QueryRejection>,
) -> Reply<Signed<Folder>> {
    let Query(Challenge { nonce }) = query.map_err(malformed)?;
    let payment = caller.book.pay(price::LOOK_UP).await;
    let is_copy = desk.call(payment, |book| book.tables.is_copy()).await?;
    Ok(Json(desk.sign(Folder { nonce, is_copy })))
}

#[derive(Deserialize)]
pub(crate) struct Bookmark {
    #[serde(default)]
    pub after: u64,
}

async fn transfers(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    path: Result<Path<Account>, PathRejection>,
    query: Result<Query<Bookmark>, QueryRejection>,
) -> Reply<Signed<Transfers>> {
    let (Path(account), Query(Bookmark { after })) =
        (path.map_err(malformed)?, query.map_err(malformed)?);
    let payment = async { caller.book.pay(price::page(PAGE_MOVEMENTS_MAX, 1)).await };
    Ok(Json(desk.show(account, payment, move |book| book.transfers(account, after)).await?))
}

async fn journal(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    query: Result<Query<Bookmark>, QueryRejection>,
) -> Reply<Signed<Page>> {
    let Query(Bookmark { after }) = query.map_err(malformed)?;
    let payment = caller.book.pay(price::page(PAGE_MOVEMENTS_MAX, desk.signatures_max())).await;
    Ok(Json(desk.sign(desk.call(payment, move |book| book.journal(after)).await?)))
}

fn turned_out(effect: CallProgress) -> Response {
    let error = match effect {
        CallProgress::None => Rejection::Busy.into(),
        CallProgress::Unknown => Error::Unknown("it is full, and gave up the call".into()),
    };
    ([(ACCESS_CONTROL_ALLOW_ORIGIN, "*")], Failure(error)).into_response()
}

pub(crate) fn malformed<E>(_: E) -> Rejection {
    Rejection::Malformed
}

impl<E: Into<Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let Self(error) = self;
        let (status, rejection) = match error {
            Error::Rejected(
                passing @ (Rejection::Busy
                | Rejection::Copy
                | Rejection::Arrears
                | Rejection::MintUnheard
                | Rejection::Unpinned),
            ) => (StatusCode::SERVICE_UNAVAILABLE, Some(passing)),
            Error::Rejected(rejection) => (StatusCode::BAD_REQUEST, Some(rejection)),
            Error::Refused(_) | Error::Unknown(_) => (StatusCode::INTERNAL_SERVER_ERROR, None),
        };
        let problem = Problem { code: error.code(), rejection, message: error.to_string() };
        (status, Json(problem)).into_response()
    }
}
