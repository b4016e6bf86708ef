//! The HTTP interface, as `openapi.json` describes it.

use std::{fmt::Display, sync::Arc, time::Duration};

use axum::{
    Extension, Json, Router,
    body::{Body, Bytes, to_bytes},
    extract::{Query, Request, State},
    http::{
        HeaderMap, HeaderValue, Method, Uri,
        header::{AUTHORIZATION, CACHE_CONTROL, CONTENT_TYPE},
    },
    middleware::{Next, from_fn_with_state},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use harbormint_wallet::{now_s, quote_large_numbers};
use jiff::tz::TimeZone;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Deserializer, Map, Value, json};
use tokio::{
    task::spawn_blocking,
    time::{Instant, timeout_at},
};
use tower_http::cors::{Any, CorsLayer};

use crate::{
    Role, api_keys,
    codes::{self, Code},
    delivery,
    error::Error,
    events, filing,
    idempotency::IdempotencyKey,
    ledger::Entries,
    limits::{BODY_BYTES_MAX, PATIENCE, TILL_MEMORY_S, WAIT_S_MAX},
    orders::{self, NewOrder, Order, Status},
    page::Page,
    path::Path,
    recall, revocations,
    sales::{self, Days, Sale},
    shop::{Asked, Shop, Stage},
    till,
    transfers::{self, Transfer},
};

type Shared = State<Arc<Shop>>;
type Answer<T = Value> = Result<Json<T>, Error>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Wait {
    #[serde(default)]
    wait: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OrderFilter {
    status: Option<Status>,
    #[serde(default)]
    after: i64,
    limit: Option<u32>,
}

/// A refund has an order in its path, and a payout has none.
#[derive(Deserialize)]
struct TransferPath {
    order: Option<String>,
    #[serde(default)]
    id: String,
}

pub fn router(shop: Arc<Shop>) -> Router {
    let needing = |role| from_fn_with_state((shop.clone(), role), authorize);
    let for_tills = Router::new()
        .route("/v1/mint", get(mint))
        .route("/v1/orders", post(create_order))
        .route("/v1/orders/{order}", get(read_order))
        .route("/v1/orders/{order}/cancel", post(cancel_order))
        .route("/v1/orders/{order}/qr.svg", get(qr_code))
        .route("/v1/sales", get(sum_up_sales))
        .route("/v1/sales.csv", get(export_sales))
        .route("/v1/codes", post(create_code).get(list_codes))
        .route("/v1/codes/{code}/qr.svg", get(draw_code))
        .route("/v1/codes/{code}/remove", post(remove_code))
        .route_layer(needing(Role::Till));
    let for_owners = Router::new()
        .route("/v1/balance", get(balance))
        .route("/v1/orders", get(list_orders))
        .route("/v1/orders/{order}/refunds", post(create_transfer).get(list_transfers))
        .route("/v1/orders/{order}/refunds/{id}", get(read_transfer))
        .route("/v1/payouts", post(create_transfer).get(list_transfers))
        .route("/v1/payouts/{id}", get(read_transfer))
        .route("/v1/ledger.csv", get(export_ledger))
        .route("/v1/events", get(list_events))
        .route_layer(needing(Role::Owner));
    let cors = CorsLayer::new()
        .allow_origin(Any)
        .allow_methods([Method::POST])
        .allow_headers([CONTENT_TYPE]);
    let openapi = ([(CONTENT_TYPE, "application/json")], include_str!("../openapi.json"));
    (till::router().merge(for_tills).merge(for_owners))
        .route("/pay", post(pay).layer(cors))
        .route("/pay/{code}", get(read_code).post(request_for_code))
        .route("/ready", get("ready"))
        .route("/openapi.json", get(openapi))
        .fallback(async || Error::NotFound("page"))
        .with_state(shop)
}

async fn authorize(
    State((shop, needed)): State<(Arc<Shop>, Role)>,
    call: Request,
    next: Next,
) -> Result<Response, Error> {
    // A refusal that left the body unread would close a connection that its caller means to use again.
    let (head, body) = call.into_parts();
    let mut call = Request::from_parts(head, read_body(body).await?.into());
    let header = call.headers().get(AUTHORIZATION).and_then(|it| it.to_str().ok()?.split_once(' '));
    let bearer = header.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    let key = bearer.ok_or(Error::NoKey)?.1.trim().to_owned();
    let look_up = || {
        let key = key.clone();
        shop.books.run(move |books| api_keys::role_of(books, &key))
    };
    // The folder may yet prove to be an old image, whose keys are void. What the mint is called is no secret.
    let may_be_void = !shop.has_reached(Stage::Asking);
    let mut role = look_up().await?;
    if may_be_void && call.uri().path() != "/v1/mint" {
        shop.reach(Stage::Asking).await?;
        role = look_up().await?;
    }
    if role != needed && role != Role::Owner {
        return Err(Error::TillKey);
    }
    if call.method() == Method::POST && call.uri().query().is_some_and(|it| !it.is_empty()) {
        return Err(Error::BadCall(
            "a POST takes its fields as JSON in the body, and no query".into(),
        ));
    }
    call.extensions_mut().insert(role);
    let mut response = next.run(call).await;
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    Ok(response)
}

async fn pay(State(shop): Shared, body: Body) -> Answer {
    let body = to_bytes(body, BODY_BYTES_MAX).await.unwrap_or_default();
    let answer = delivery::answer(shop.clone(), &body).await?;
    let status = answer["status"].as_str().unwrap_or_default().to_owned();
    shop.metrics.deliveries.get_or_create(&[("status", status)]).inc();
    Ok(Json(answer))
}

async fn mint(State(shop): Shared) -> Json<Value> {
    let (federation, fee) = (shop.wallet.federation(), shop.wallet.fee());
    let charter = federation.charter();
    Json(
        json!({ "id": federation.id(), "name": charter.name, "unit": charter.unit, "note_fee": fee }),
    )
}

async fn balance(State(shop): Shared) -> Answer {
    shop.reach(Stage::Current).await?;
    let held = spawn_blocking(move || shop.wallet.balance()).await.or(Err(Error::Stopping))??;
    let mut json = json!({ "spendable": held.spendable, "pending": held.pending, "unconfirmed": held.unconfirmed });
    quote_large_numbers(&mut json);
    Ok(Json(json))
}

async fn create_order(
    State(shop): Shared,
    Extension(role): Extension<Role>,
    headers: HeaderMap,
    body: Body,
) -> Answer<Order> {
    let (key, asked): (_, NewOrder) = (IdempotencyKey::of(&headers)?, read_json(body).await?);
    let (draft, once) = (asked.draft(&shop, &key)?, key.clone());
    let (payee, draft) =
        shop.books.run(move |books| Ok((draft.new_payee(books, &once)?, draft))).await?;
    let paid = match payee {
        Some(payee) => recall::payment(&shop, Asked { payee, is_old: false }).await?,
        None => None,
    };
    let made = shop.with_books(move |shop, books| orders::create(shop, books, key, (draft, paid)));
    let made = made.await?;
    let is_known = payee.is_some() || shop.has_reached(Stage::Current);
    let order = if is_known { made } else { recall::order(&shop, &made.id).await? };
    shown_to(role, order).map(Json)
}

/// A till's key sees only the orders of its last two days.
fn shown_to(role: Role, order: Order) -> Result<Order, Error> {
    let ended = order.paid_at.unwrap_or(order.expires);
    let is_old = ended < now_s().saturating_sub(TILL_MEMORY_S) && order.status != Status::Pending;
    if role == Role::Till && is_old { Err(Error::TillKey) } else { Ok(order) }
}

async fn read_order(
    State(shop): Shared,
    Extension(role): Extension<Role>,
    Path(id): Path<String>,
    uri: Uri,
) -> Answer<Order> {
    let deadline = deadline(&uri)?;
    loop {
        let change = shop.changes.next(&id);
        let order = shown_to(role, recall::order(&shop, &id).await?)?;
        let life_s = match order.status {
            _ if Instant::now() >= deadline => return Ok(Json(order)),
            Status::Open => order.expires.saturating_sub(now_s()).min(WAIT_S_MAX),
            Status::Pending => WAIT_S_MAX,
            Status::Paid | Status::Expired | Status::Cancelled => return Ok(Json(order)),
        };
        let _ =
            timeout_at(deadline.min(Instant::now() + Duration::from_secs(life_s)), change).await;
    }
}

async fn cancel_order(
    State(shop): Shared,
    Extension(role): Extension<Role>,
    Path(id): Path<String>,
) -> Answer<Order> {
    shown_to(role, recall::order(&shop, &id).await?)?;
    let order = shop.with_books(move |shop, books| orders::cancel(shop, books, &id, role)).await?;
    for subject_of in [revocations::of_order, revocations::of_cancelled] {
        filing::until_filed(&shop, subject_of(&order.id)).await?;
    }
    Ok(Json(order))
}

async fn qr_code(
    State(shop): Shared,
    Extension(role): Extension<Role>,
    Path(id): Path<String>,
) -> Result<Response, Error> {
    let order = shop.with_books(move |shop, books| orders::get(shop, books, &id)).await?;
    let order = shown_to(role, order)?;
    draw(order.link.unwrap_or(order.request)).await
}

async fn draw(text: String) -> Result<Response, Error> {
    let svg = spawn_blocking(move || till::qr_svg(&text));
    Ok(([(CONTENT_TYPE, "image/svg+xml")], svg.await.or(Err(Error::Stopping))?).into_response())
}

async fn create_code(State(shop): Shared, body: Body) -> Answer<Code> {
    let asked = read_json(body).await?;
    shop.with_books(|shop, books| codes::create(shop, books, asked)).await.map(Json)
}

async fn list_codes(State(shop): Shared) -> Answer {
    Ok(Json(json!({ "data": shop.with_books(codes::list).await? })))
}

async fn read_code(State(shop): Shared, Path(id): Path<String>) -> Answer<Code> {
    shop.with_books(move |shop, books| codes::get(shop, books, &id)).await.map(Json)
}

async fn draw_code(shop: Shared, id: Path<String>) -> Result<Response, Error> {
    draw(read_code(shop, id).await?.0.link).await
}

async fn remove_code(
    State(shop): Shared,
    Extension(role): Extension<Role>,
    Path(id): Path<String>,
) -> Answer {
    let subject = revocations::of_code(&id);
    shop.with_books(move |shop, books| codes::remove(shop, books, &id, role)).await?;
    filing::until_filed(&shop, subject).await.map(|()| Json(json!({})))
}

async fn request_for_code(shop: Shared, id: Path<String>, body: Body) -> Answer {
    let purchase = read_json(body).await?;
    read_code(shop.clone(), id).await?.request(&shop, purchase).map(Json)
}

async fn sum_up_sales(State(shop): Shared, Extension(role): Extension<Role>, uri: Uri) -> Answer {
    with_sales(&shop, role, &uri, |sales, _| sales::summary(sales)).await?.map(Json)
}

async fn export_sales(
    State(shop): Shared,
    Extension(role): Extension<Role>,
    uri: Uri,
) -> Result<Response, Error> {
    with_sales(&shop, role, &uri, sales::csv).await.map(as_csv)
}

/// The books' one thread only reads them. Searching and writing many would hold payments up.
async fn with_sales<T: Send + 'static>(
    shop: &Shop,
    role: Role,
    uri: &Uri,
    work: fn(&[Sale], &TimeZone) -> T,
) -> Result<T, Error> {
    let days: Days = read_query(uri)?;
    let (period, zone) = days.period()?;
    if role == Role::Till && period.start < sales::start_of_yesterday(&zone) {
        return Err(Error::TillKey);
    }
    shop.reach(Stage::Current).await?;
    let all = sales::during(&shop.books, &period).await?;
    let done = spawn_blocking(move || work(&sales::matching(all, &days.search), &zone));
    done.await.or(Err(Error::Stopping))
}

async fn export_ledger(State(shop): Shared, uri: Uri) -> Result<Response, Error> {
    let days: Days = read_query(&uri)?;
    if !days.search.is_empty() {
        return Err(Error::BadCall("a statement takes no `search`".into()));
    }
    let (period, zone) = days.period()?;
    shop.reach(Stage::Current).await?;
    let sales = sales::during(&shop.books, &period).await?;
    let entries =
        shop.with_books(|shop, books| Entries::during(&shop.wallet, books, period, sales));
    let entries = entries.await?;
    let written = spawn_blocking(move || entries.csv(&shop.wallet, &zone));
    written.await.or(Err(Error::Stopping))?.map(as_csv)
}

fn as_csv(text: String) -> Response {
    ([(CONTENT_TYPE, "text/csv; charset=utf-8")], text).into_response()
}

async fn list_orders(State(shop): Shared, uri: Uri) -> Answer {
    let OrderFilter { status, after, limit } = read_query(&uri)?;
    if status != Some(Status::Pending) {
        shop.reach(Stage::Current).await?;
    }
    let listed = shop.with_books(move |shop, books| {
        Page { after, limit }.fill(|after, limit| orders::list(shop, books, status, (after, limit)))
    });
    listed.await.map(Json)
}

async fn create_transfer(
    State(shop): Shared,
    Path(TransferPath { order, .. }): Path<TransferPath>,
    headers: HeaderMap,
    body: Body,
) -> Answer<Transfer> {
    let (key, asked) = (IdempotencyKey::of(&headers)?, read_json(body).await?);
    let deadline = Instant::now() + PATIENCE;
    let id = transfers::create(&shop, key, order.clone(), asked).await?;
    match wait_for_transfer(&shop, TransferPath { id, order }, deadline).await {
        // The treasurer has found another payment under its key.
        Err(Error::NotFound(_)) => Err(Error::Reused("Idempotency-Key")),
        answer => answer,
    }
}

async fn read_transfer(
    State(shop): Shared,
    Path(path): Path<TransferPath>,
    uri: Uri,
) -> Answer<Transfer> {
    wait_for_transfer(&shop, path, deadline(&uri)?).await
}

async fn wait_for_transfer(
    shop: &Arc<Shop>,
    path: TransferPath,
    deadline: Instant,
) -> Answer<Transfer> {
    loop {
        let (change, id) = (shop.changes.next(&path.id), path.id.clone());
        let found = shop.with_books(move |shop, books| transfers::get(shop, books, &id)).await?;
        let transfer =
            found.filter(|it| it.order == path.order).ok_or(Error::NotFound("refund or payout"))?;
        if !transfer.is_pending() || timeout_at(deadline, change).await.is_err() {
            return Ok(Json(transfer));
        }
    }
}

async fn list_transfers(State(shop): Shared, Path(path): Path<TransferPath>, uri: Uri) -> Answer {
    let page: Page = read_query(&uri)?;
    if let Some(order) = &path.order {
        recall::order(&shop, order).await?;
    }
    let listed = shop.with_books(move |shop, books| {
        page.fill(|after, limit| {
            transfers::list(shop, books, path.order.as_deref(), (after, limit))
        })
    });
    listed.await.map(Json)
}

async fn list_events(State(shop): Shared, uri: Uri) -> Answer {
    let page: Page = read_query(&uri)?;
    shop.books
        .run(move |books| page.fill(|after, limit| events::list(books, after, limit)))
        .await
        .map(Json)
}

/// Whatever its `Content-Type` says: no browser sends the key unasked.
///
/// A `null` is refused, and not taken for a field that is left out: JavaScript writes NaN so.
async fn read_json<T: DeserializeOwned>(body: Body) -> Result<T, Error> {
    let bytes = read_body(body).await?;
    let text = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
    let refusal = |error: &dyn Display| {
        Error::BadCall(format!("the body is not the JSON that this call takes: {error}"))
    };
    let fields: Map<_, _> = serde_json::from_slice(text).map_err(|error| refusal(&error))?;
    if let Some((name, _)) = fields.iter().find(|(_, value)| value.is_null()) {
        return Err(refusal(&format!("`{name}` is null. Give it a value, or leave it out")));
    }
    // From the text again, in which a field that comes twice still shows.
    serde_path_to_error::deserialize(&mut Deserializer::from_slice(text)).map_err(|it| refusal(&it))
}

async fn read_body(body: Body) -> Result<Bytes, Error> {
    let too_long = |_| Error::BadCall(format!("a body has at most {BODY_BYTES_MAX} bytes"));
    to_bytes(body, BODY_BYTES_MAX).await.map_err(too_long)
}

fn read_query<T: DeserializeOwned>(uri: &Uri) -> Result<T, Error> {
    Query::try_from_uri(uri).map(|Query(it)| it).map_err(|error| Error::BadCall(error.body_text()))
}

fn deadline(uri: &Uri) -> Result<Instant, Error> {
    Ok(Instant::now() + Duration::from_secs(read_query::<Wait>(uri)?.wait.min(WAIT_S_MAX)))
}
