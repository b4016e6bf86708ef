//! The HTTP API. One thread keeps the book, and the calls that are waiting share one fsync.

use std::{io, net::SocketAddr, path::PathBuf, sync::Arc};

use axum::{
    Json, Router,
    extract::{
        DefaultBodyLimit, Path, Query, State,
        rejection::{JsonRejection, PathRejection, QueryRejection},
    },
    http::StatusCode,
    response::{IntoResponse, Response},
    routing::{get, post},
};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{Account, Federation, FederationId, Paid, TransferId};
use harbormint_transport::{descriptors_max, http};
use serde::Deserialize;
use tokio::{
    net::TcpListener,
    sync::{mpsc, oneshot},
};
use tower_http::cors::CorsLayer;

use crate::{
    Error, Page, Rejection, SignedTransfer,
    book::Book,
    folder,
    limits::{
        BODY_BYTES_MAX, CALLS_PER_COMMIT_MAX, CALLS_WAITING_MAX, CONNECTIONS_MAX, HELD_BYTES_MAX,
        RECEIPTS_MAX,
    },
    wire::{Balance, Deposited, Endorsement, Problem, Signed, Statement, Transfers, Verdict},
};

/// The server's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// Holds its key and database. It is made if it is missing.
    pub folder: PathBuf,
    /// Where it listens.
    pub listen: SocketAddr,
    /// The mints to open accounts for. Those of earlier runs keep theirs.
    pub mints: Vec<Federation>,
}

/// Runs the reserve until its disk fails. It is safe to kill at any moment.
pub fn serve(config: Config) -> io::Result<()> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
    runtime?.block_on(async {
        serve_on(http::listen(config.listen)?, config.folder, config.mints).await
    })
}

/// [`serve`], for a caller that has a Tokio runtime and a socket already.
pub async fn serve_on(
    listener: TcpListener,
    folder: PathBuf,
    mints: Vec<Federation>,
) -> io::Result<()> {
    let identity = folder::identity(&folder)?;
    let (mut book, lock) = folder::open(&folder, identity.clone())?;
    mints.into_iter().try_for_each(|mint| book.register(mint))?;
    tracing::info!(address = %listener.local_addr()?, identity = %identity.public(), "reserve ready");

    let (calls, waiting) = mpsc::channel(CALLS_WAITING_MAX);
    let keeper = tokio::task::spawn_blocking(move || {
        let _lock = lock;
        keep(book, waiting)
    });
    let routes = Router::new()
        .route("/ready", get(async || "ready\n"))
        .route("/mints/{mint}/deposits/{transfer}", get(deposit))
        .route("/mints/{mint}/payouts", post(endorse))
        .route("/transfers", post(transfer))
        .route("/accounts/{account}", get(balance))
        .route("/accounts/{account}/transfers", get(transfers))
        .route("/journal", get(journal))
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
        // Nothing here depends on who asks, so any web page may.
        .layer(CorsLayer::permissive().vary([]))
        .with_state(Arc::new(Desk { identity, calls }));
    let connections = CONNECTIONS_MAX.min(descriptors_max() / 4 * 3);
    let capacity = http::Capacity { connections, bytes: HELD_BYTES_MAX };
    tokio::select! {
        never = http::serve(listener, routes, capacity, drop) => match never {},
        kept = keeper => kept?.map_err(io::Error::other),
    }
}

/// What the handlers share.
struct Desk {
    identity: SigningKey,
    calls: mpsc::Sender<Call>,
}

/// Does its work in the book, and returns the way to tell its caller once that is on disk.
type Call = Box<dyn FnOnce(&mut Book) -> rusqlite::Result<Tell> + Send>;
type Tell = Box<dyn FnOnce()>;

type Reply<T> = Result<Json<T>, Error>;

fn keep(mut book: Book, mut waiting: mpsc::Receiver<Call>) -> rusqlite::Result<()> {
    let mut calls = Vec::new();
    while waiting.blocking_recv_many(&mut calls, CALLS_PER_COMMIT_MAX) > 0 {
        let tells: Vec<_> =
            book.transact(|book| calls.drain(..).map(|call| call(book)).collect())?;
        tells.into_iter().for_each(|tell| tell());
    }
    Ok(())
}

impl Desk {
    /// Reads wait for the commit too, or a guardian could attest a deposit that a crash undoes.
    async fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Book) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        let (caller, answered) = oneshot::channel();
        let call: Call = Box::new(|book| {
            let answer = work(book)?;
            Ok(Box::new(|| _ = caller.send(answer)))
        });
        self.calls.try_send(call).map_err(|_| Rejection::Busy)?;
        answered.await.map_err(|_| Error::Unknown("its disk has failed".into()))
    }

    fn sign<S: Statement>(&self, statement: S) -> Signed<S> {
        Signed::new(&self.identity, statement)
    }
}

async fn deposit(
    State(desk): State<Arc<Desk>>,
    path: Result<Path<(FederationId, TransferId)>, PathRejection>,
) -> Reply<Option<Signed<Deposited>>> {
    let Path((mint, transfer)) = path.map_err(malformed)?;
    let deposit = desk.call(move |book| book.deposit(mint, transfer)).await?;
    Ok(Json(deposit.map(|deposit| desk.sign(Deposited { mint, deposit }))))
}

async fn endorse(
    State(desk): State<Arc<Desk>>,
    path: Result<Path<FederationId>, PathRejection>,
    body: Result<Json<Vec<Endorsement>>, JsonRejection>,
) -> Reply<Vec<Paid>> {
    let (Path(mint), Json(endorsements)) = (path.map_err(malformed)?, body.map_err(malformed)?);
    if endorsements.len() > RECEIPTS_MAX {
        return Err(Rejection::Malformed.into());
    }
    let receipts = endorsements.into_iter().map(|Endorsement(receipt)| receipt).collect();
    Ok(Json(desk.call(move |book| book.endorse(mint, receipts)).await??))
}

async fn transfer(
    State(desk): State<Arc<Desk>>,
    body: Result<Json<SignedTransfer>, JsonRejection>,
) -> Reply<Signed<Verdict>> {
    let Json(transfer) = body.map_err(malformed)?;
    Ok(Json(desk.sign(desk.call(move |book| book.transfer(transfer)).await??)))
}

async fn balance(
    State(desk): State<Arc<Desk>>,
    path: Result<Path<Account>, PathRejection>,
) -> Reply<Signed<Balance>> {
    let Path(account) = path.map_err(malformed)?;
    Ok(Json(desk.sign(desk.call(move |book| book.balance(account)).await?)))
}

#[derive(Deserialize)]
struct Bookmark {
    #[serde(default)]
    after: u64,
}

async fn transfers(
    State(desk): State<Arc<Desk>>,
    path: Result<Path<Account>, PathRejection>,
    query: Result<Query<Bookmark>, QueryRejection>,
) -> Reply<Signed<Transfers>> {
    let (Path(account), Query(Bookmark { after })) =
        (path.map_err(malformed)?, query.map_err(malformed)?);
    Ok(Json(desk.sign(desk.call(move |book| book.transfers(account, after)).await?)))
}

async fn journal(
    State(desk): State<Arc<Desk>>,
    query: Result<Query<Bookmark>, QueryRejection>,
) -> Reply<Signed<Page>> {
    let Query(Bookmark { after }) = query.map_err(malformed)?;
    Ok(Json(desk.sign(desk.call(move |book| book.journal(after)).await?)))
}

fn malformed<E>(_: E) -> Rejection {
    Rejection::Malformed
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let (status, rejection) = match self {
            Self::Rejected(busy @ Rejection::Busy) => (StatusCode::SERVICE_UNAVAILABLE, Some(busy)),
            Self::Rejected(rejection) => (StatusCode::BAD_REQUEST, Some(rejection)),
            Self::Refused(_) | Self::Unknown(_) => (StatusCode::INTERNAL_SERVER_ERROR, None),
        };
        let problem = Problem { code: self.code(), rejection, message: self.to_string() };
        (status, Json(problem)).into_response()
    }
}
