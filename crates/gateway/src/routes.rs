//! From HTTP to a [`Quorum`] and back.

use std::{io, sync::Arc, time::Instant};

use axum::{
    Extension, Json, Router,
    body::Body,
    extract::{Path, RawQuery, Request, State},
    http::{
        HeaderMap, StatusCode,
        header::{ACCESS_CONTROL_ALLOW_ORIGIN, CONTENT_TYPE, RETRY_AFTER},
    },
    response::{IntoResponse, Response},
    routing::{get, post},
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_runtime::{
    Metrics,
    telemetry::metrics::{Counter, CounterFamily, EncodeLabelSet, Histogram, MetricsExt},
};
use futures::StreamExt;
use harbormint_client::{
    Answer, Attempt, Error, Mint, Quorum, Route,
    amendments::{head_reports, quorum_eras},
    gateway::{
        Endpoint, GUARDIAN_HEADER, Hints, Problem, PublishedProof, RETRY_HEADER, VERSION_HEADER,
    },
};
use harbormint_protocol::{
    GuardianId, Nonce, Rejection, Summary, decode, encode,
    limits::{FRAME_BYTES_MAX, REQUEST_BYTES_MAX},
    price,
};
use harbormint_transport::{
    fair::Rewarded,
    http::{CallProgress, Site, proxy::Proxy, tls::Tls},
    version::VERSION,
};
use tokio::time::timeout;
use tower_http::cors::CorsLayer;

use crate::{
    amendments::CatchUp,
    backlog::Backlog,
    limits::{self, BODY_TIMEOUT},
    payer::{Kind, Payer, price_of_reading},
    rate::Limiter,
    screen::Screen,
};

const LATENCY_BUCKETS_S: [f64; 12] =
    [0.01, 0.025, 0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.75, 1.0, 2.0, 10.0];

struct Desk {
    quorum: Quorum,
    screen: Screen,
    catch_up: CatchUp,
    backlog: Backlog,
    rewarded: Rewarded,
    limiter: Option<Limiter>,
    tls: Option<Tls>,
    rate_limited: Counter,
    calls: CounterFamily<Call>,
    submit_seconds: Histogram,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct Call {
    path: &'static str,
    code: u16,
}

pub fn site(
    registry: impl Metrics,
    quorum: Quorum,
    screen: Screen,
    limiter: Option<Limiter>,
    tls: Option<Tls>,
    more_metrics: impl Fn() -> String + Send + Sync + 'static,
) -> io::Result<Site> {
    let federation = Bytes::from(serde_json::to_vec_pretty(quorum.federation().as_ref())?);
    let desk = Arc::new(Desk {
        catch_up: CatchUp::start(quorum.federation().clone()),
        quorum,
        screen,
        backlog: Backlog::new(),
        rewarded: Rewarded::default(),
        limiter,
        tls,
        rate_limited: registry.counter("rate_limited", "Calls over their address's limit"),
        calls: registry.family("calls", "Members' calls, by path and by error code or 0"),
        submit_seconds: registry.histogram(
            "submit_seconds",
            "From a request's headers to its answer",
            LATENCY_BUCKETS_S,
        ),
    });
    let is_ready = registry.gauge("mint_ready", "1 while /ready answers 200");
    let shown = desk.clone();
    let metrics = move || {
        is_ready.set(shown.check_ready().is_ok().into());
        more_metrics() + &registry.encode()
    };
    let mut router = Router::new()
        .route("/federation", get(async || ([(CONTENT_TYPE, "application/json")], federation)))
        .route("/amendments/{number}", get(amendment))
        .route("/head/{nonce}", get(head))
        .route("/eras", get(eras))
        .route("/proofs", get(proofs))
        .route("/ready", get(ready));
    use Endpoint::{Accuse, AttestDeposit, Check, Collect, Find, List, Recall, Submit};
    for endpoint in [Submit, Collect, Check, Find, List, Recall, AttestDeposit, Accuse] {
        let handler = async move |State(desk): State<Arc<Desk>>,
                                  Extension(payer): Extension<Arc<Payer>>,
                                  request: Request| {
            desk.respond(endpoint, &payer, request).await
        };
        router = router.route(endpoint.path(), post(handler));
    }
    // Nothing here depends on who asks, so any web page may.
    let router = router
        .layer(CorsLayer::permissive().vary([]).max_age(limits::PREFLIGHT_LIFE))
        .with_state(desk);
    Ok(Site::new(router, turned_out).with_metrics(metrics).with_patience(limits::PATIENCE))
}

fn turned_out(effect: CallProgress) -> Response {
    let error = match effect {
        CallProgress::None => limits::BUSY,
        CallProgress::Unknown => Error::Unknown("the gateway is full, and gave up the call".into()),
    };
    ([(ACCESS_CONTROL_ALLOW_ORIGIN, "*")], problem(&error)).into_response()
}

async fn amendment(State(desk): State<Arc<Desk>>, Path(number): Path<u64>) -> Response {
    let link = desk.quorum.federation().amendments().link(number).map(encode);
    link.ok_or(StatusCode::NOT_FOUND).into_response()
}

/// It costs a call to each guardian, so it is paid for like a question.
async fn head(
    State(desk): State<Arc<Desk>>,
    Extension(payer): Extension<Arc<Payer>>,
    Path(nonce): Path<Nonce>,
    RawQuery(query): RawQuery,
) -> Response {
    let over = query.and_then(|it| it.strip_prefix("over=")?.parse().ok()).unwrap_or(0);
    let federation = desk.quorum.federation();
    let reports = async { Ok(head_reports(federation, nonce, over, &Proxy::default()).await) };
    let reports = payer.ask(Kind::Other, price::PAGE * federation.n() as u32, reports).await;
    encoded(reports).map_or_else(|error| problem(&error), IntoResponse::into_response)
}

/// It is paid for as [`head`] is, unless it asks only for the handovers that this gateway has.
async fn eras(
    State(desk): State<Arc<Desk>>,
    Extension(payer): Extension<Arc<Payer>>,
    RawQuery(query): RawQuery,
) -> Response {
    let federation = desk.quorum.federation();
    let roster = query.and_then(|it| it.strip_prefix("roster=")?.parse().ok());
    if roster.is_some_and(|it: u32| it <= federation.handovers().roster_number()) {
        return encode(&*federation.handovers()).into_response();
    }
    let eras = async { Ok(quorum_eras(federation, &Proxy::default()).await) };
    let eras = payer.ask(Kind::Other, price::PAGE * federation.n() as u32, eras).await;
    encoded(eras).map_or_else(|error| problem(&error), IntoResponse::into_response)
}

async fn proofs(State(desk): State<Arc<Desk>>) -> Json<Vec<PublishedProof>> {
    Json(desk.quorum.convictions().iter().map(PublishedProof::from).collect())
}

async fn ready(State(desk): State<Arc<Desk>>) -> Response {
    let Err(message) = desk.check_ready() else { return "ready\n".into_response() };
    let busy = Error::Busy { retry_after: limits::RETRY_AFTER };
    (problem(&busy).into_parts().0, Json(Problem { message, ..Problem::from(&busy) }))
        .into_response()
}

impl Desk {
    fn check_ready(&self) -> Result<(), String> {
        let (quorum, t) = (&self.quorum, self.quorum.federation().t());
        let (connected, ready) = (quorum.connected(), quorum.ready());
        self.tls.as_ref().map_or(Ok(()), Tls::check_expiry)?;
        // One of the claims of room must be an honest guardian's.
        if ready >= t && quorum.federation().committee().includes_honest(quorum.admitting()) {
            Ok(())
        } else if ready >= t {
            Err("the mint does not serve: it turns requests away, since too few guardians have room".into())
        } else if connected < t {
            Err(format!("this gateway reaches {connected} guardians, and it takes {t}"))
        } else {
            Err(format!("the mint does not serve: {ready} guardians are ready, and it takes {t}"))
        }
    }

    async fn respond(&self, endpoint: Endpoint, payer: &Payer, request: Request) -> Response {
        let began = Instant::now();
        let result = self.call(endpoint, payer, request).await;
        let code = result.as_ref().map_or_else(Error::code, |_| 0);
        self.calls.get_or_create(&Call { path: endpoint.path(), code }).inc();
        if endpoint == Endpoint::Submit && result.is_ok() {
            self.submit_seconds.observe(began.elapsed().as_secs_f64());
        }
        result.map_or_else(|error| problem(&error), IntoResponse::into_response)
    }

    async fn call(
        &self,
        endpoint: Endpoint,
        payer: &Payer,
        request: Request,
    ) -> Result<Vec<u8>, Error> {
        let (quorum, Hints { first, attempt }) = (&self.quorum, hints(request.headers()));
        let version = check_version(request.headers());
        let bytes_max =
            if endpoint == Endpoint::Accuse { FRAME_BYTES_MAX } else { REQUEST_BYTES_MAX };
        // Also of a call that is turned away, so that its connection can carry the next.
        let body = read(request.into_body(), bytes_max).await?;
        version?;
        self.charge(payer, body.len())?;
        match endpoint {
            Endpoint::Submit => {
                quorum.admit(attempt)?;
                let request: Arc<harbormint_protocol::Request> = parse(body)?;
                self.catch_up.unless(|| request.has_known_keysets(quorum.federation())).await?;
                request.check_shape(quorum.federation())?;
                let redeems = request.terms.payout.is_some();
                let submit = self.submit(payer, request, first.map_or(Route::Any, Route::Prefer));
                encoded(if redeems { self.backlog.redeem(submit).await } else { submit.await })
            }
            Endpoint::Collect => {
                quorum.admit(attempt)?;
                let summary: Summary = parse(body)?;
                let is_known = || quorum.federation().keyset(summary.terms.keyset).is_some();
                self.catch_up.unless(is_known).await?;
                let price = price::PAGE + price::shares(&summary.terms);
                encoded(payer.ask(Kind::Collect, price, quorum.collect(summary)).await)
            }
            Endpoint::Check => {
                let (nonce, serials): (_, Vec<_>) = parse(body)?;
                encoded(payer.look_up(serials.len(), quorum.check(nonce, serials)).await)
            }
            Endpoint::Find => {
                let (nonce, tags): (_, Vec<_>) = parse(body)?;
                encoded(payer.look_up(tags.len(), quorum.find(nonce, tags)).await)
            }
            Endpoint::Recall => {
                let (nonce, tags): (_, Vec<_>) = parse(body)?;
                let price = price_of_reading(tags.len())?;
                encoded(payer.ask(Kind::Other, price, quorum.recall(nonce, tags)).await)
            }
            Endpoint::List => {
                let (nonce, page) = parse(body)?;
                encoded(payer.short_read(price::LIST, quorum.list(nonce, page)).await)
            }
            Endpoint::AttestDeposit => {
                let attest = quorum.attest_deposit(parse(body)?);
                encoded(payer.ask(Kind::Deposit, price::DEPOSIT, attest).await)
            }
            Endpoint::Accuse => {
                let price = price::PROOF + harbormint_transport::price::bytes(body.len());
                let accuse = async { quorum.accuse(parse(body)?).await };
                encoded(payer.ask(Kind::Other, price, accuse).await)
            }
        }
    }

    async fn submit(
        &self,
        payer: &Payer,
        request: Arc<harbormint_protocol::Request>,
        route: Route,
    ) -> Result<Answer, Error> {
        let (Self { quorum, screen, rewarded, .. }, n) = (self, self.quorum.federation().n());
        let submit = quorum.submit_via(request.clone(), route);
        if screen.is_up() {
            let screened = payer.screen(&request, screen.verify(request.clone())).await?;
            payer.submit(&request, n, rewarded, Some(screened), submit).await
        } else {
            payer.submit(&request, n, rewarded, None, screen.watch(request.clone(), submit)).await
        }
    }

    fn charge(&self, payer: &Payer, bytes: usize) -> Result<(), Error> {
        let Some(limiter) = &self.limiter else { return Ok(()) };
        limiter.charge(payer.address, bytes, Instant::now()).map_err(|wait| {
            self.rate_limited.inc();
            Error::Busy { retry_after: wait.max(limits::RETRY_AFTER) }
        })
    }
}

async fn read(body: Body, bytes_max: usize) -> Result<Vec<u8>, Error> {
    // A slow or broken connection says nothing about the bytes that it was to carry.
    let incomplete = || Error::Unknown("the body did not arrive in time".into());
    let read = async {
        let (mut chunks, mut bytes) = (body.into_data_stream(), Vec::new());
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(|_| incomplete())?;
            if bytes.len() + chunk.len() > bytes_max {
                // Hanging up on a member who is still sending would lose the answer.
                drop(bytes);
                while let Some(Ok(_)) = chunks.next().await {}
                return Err(Rejection::TooLarge.into());
            }
            bytes.extend_from_slice(&chunk);
        }
        Ok(bytes)
    };
    timeout(BODY_TIMEOUT, read).await.map_err(|_| incomplete())?
}

/// Takes the body, so that it is not kept while the call waits.
fn parse<T: BorshDeserialize>(body: Vec<u8>) -> Result<T, Rejection> {
    decode(&body)
}

/// It is no rejection: the bytes may be sound, and another gateway may take them.
fn check_version(headers: &HeaderMap) -> Result<(), Error> {
    let given = headers.get(VERSION_HEADER).map(|value| value.to_str().ok()?.parse().ok());
    match given.unwrap_or(Some(1)).ok_or(Rejection::Malformed)? {
        VERSION => Ok(()),
        theirs => Err(Error::Unknown(format!(
            "this gateway speaks protocol version {VERSION}, and its caller version {theirs}: \
             upgrade the older one"
        ))),
    }
}

fn hints(headers: &HeaderMap) -> Hints {
    let first = headers.get(GUARDIAN_HEADER).and_then(|value| value.to_str().ok()?.parse().ok());
    let attempt = if headers.contains_key(RETRY_HEADER) { Attempt::Later } else { Attempt::First };
    Hints { first: first.map(GuardianId), attempt }
}

fn encoded(result: Result<impl BorshSerialize, Error>) -> Result<Vec<u8>, Error> {
    result.map(|value| encode(&value))
}

fn problem(error: &Error) -> Response {
    let body = Json(Problem::from(error));
    match error {
        Error::Rejected(Rejection::TooLarge) => {
            (StatusCode::PAYLOAD_TOO_LARGE, body).into_response()
        }
        Error::Rejected(_) => (StatusCode::BAD_REQUEST, body).into_response(),
        Error::Busy { .. } | Error::PayoutsBacklogged | Error::Paused => {
            let seconds =
                error.retry_after().unwrap_or_default().as_millis().div_ceil(1_000).to_string();
            (StatusCode::SERVICE_UNAVAILABLE, [(RETRY_AFTER, seconds)], body).into_response()
        }
        Error::Unknown(_) => (StatusCode::GATEWAY_TIMEOUT, body).into_response(),
    }
}

#[cfg(test)]
mod fuzz {
    use axum::http::HeaderValue;
    use harbormint_fuzz::Target;

    use super::*;

    #[test]
    fn headers() {
        let decode = |bytes: &[u8]| {
            let (value, mut headers) = (HeaderValue::from_bytes(bytes).ok()?, HeaderMap::new());
            headers.insert(VERSION_HEADER, value.clone());
            headers.insert(GUARDIAN_HEADER, value);
            (check_version(&headers).is_ok() | hints(&headers).first.is_some()).then_some(())
        };
        Target::new("gateway's headers", ["1", "255"]).text().run(decode, drop);
    }
}
