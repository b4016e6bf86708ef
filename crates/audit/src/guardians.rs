//! Asks the guardians for their books. Only what verifies gets past this file.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use borsh::BorshDeserialize;
use futures::{Stream, StreamExt, future::join_all, stream::FuturesUnordered};
use harbormint_checkpoint::{
    Certified, Credits, Inventory, Redemptions, RedemptionsQuery, Report, SignedInventory, Totals,
};
use harbormint_ledger::Credit;
use harbormint_protocol::{
    CursorReport, Digest, Eras, Federation, Guardian, GuardianId, Nonce, Position, RequestId,
    ReserveCursor, decode, encode,
};
use harbormint_transport::{http::tls, read_body};
use reqwest::{Client, RequestBuilder};

use crate::{
    Error,
    hearing::hear_enough,
    limits::{
        CHECKPOINT_BYTES_MAX, CREDITS_BYTES_MAX, INVENTORY_BYTES_MAX, REDEMPTIONS_BYTES_MAX,
        REPORT_BYTES_MAX, STRAGGLERS_TIMEOUT, UNNEEDED_TIMEOUT,
    },
};

/// One guardian's fresh report, and a checkpoint no older than the one that the report names.
pub struct Answer {
    pub guardian: GuardianId,
    pub totals: Totals,
    pub is_halted: bool,
    /// A guardian of an earlier release shows none.
    pub pin: Option<ReserveCursor>,
    pub certified: Option<Certified>,
}

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// Calls guardians, each for at most `timeout`.
pub fn client(federation: &Federation, timeout: Duration) -> Result<Client, Error> {
    let http = tls::client_for(federation.all_sites().iter().map(|it| it.url.as_str()));
    Ok(http.timeout(timeout).build()?)
}

/// At least t answers. Whoever carries them can withhold one, but cannot alter or replay it.
pub async fn ask(http: &Client, federation: &Federation) -> Result<Vec<Answer>, Error> {
    let nonce = Nonce(rand::random());
    let call = move |guardian, url: String| async move {
        let answer = ask_one(http, federation, guardian, &url, nonce).await;
        answer.map_err(|failure| format!("guardian {guardian}: {}", root_cause(&*failure)))
    };
    let is_quorum =
        |all: &[Option<Result<_, _>>]| all.iter().flatten().flatten().count() >= federation.t();
    // The first t may be f liars and a guardian that lags, who would outvote the rest.
    let calls = call_each(federation, call);
    let outcomes = hear_enough(calls, STRAGGLERS_TIMEOUT, is_quorum).await;
    if !is_quorum(&outcomes) {
        let failures = outcomes.into_iter().flatten().filter_map(Result::err);
        return Err(Error::TooFewGuardians(failures.collect()));
    }
    Ok(outcomes.into_iter().flatten().flatten().collect())
}

/// Each guardian's own word on this range of the credited deposits, as they come in.
pub fn credits(
    http: &Client,
    federation: &Federation,
    range: Range<u64>,
) -> impl Stream<Item = Vec<Credit>> {
    let Range { start, end } = range;
    let call = move |guardian, url| async move {
        let url = format!("{url}/credits/{start}/{end}");
        let page: Credits = get(http, url, CREDITS_BYTES_MAX).await.map_err(drop)?;
        page.verify(federation, guardian, start..end).then_some(page.credits).ok_or(())
    };
    let calls = call_each(federation, call);
    calls.collect::<FuturesUnordered<_>>().filter_map(|it| std::future::ready(it.ok()))
}

/// Each guardian's fresh word on where its ledger has these redemptions, up to `end`.
pub fn redemptions(
    http: &Client,
    federation: &Federation,
    end: Position,
    ids: &[RequestId],
) -> impl Stream<Item = Vec<Option<Position>>> {
    let call = move |guardian, url| async move {
        let query = RedemptionsQuery { nonce: Nonce(rand::random()), end, ids: ids.to_vec() };
        let request = http.post(format!("{url}/redemptions")).body(encode(&query));
        let page: Redemptions = send(request, REDEMPTIONS_BYTES_MAX).await.map_err(drop)?;
        page.verify(federation, guardian, &query).then_some(page.positions).ok_or(())
    };
    let calls = call_each(federation, call);
    calls.collect::<FuturesUnordered<_>>().filter_map(|it| std::future::ready(it.ok()))
}

/// Each guardian's fresh word on what it holds, or why there is none, in roster order.
///
/// Once those that have come are enough, the others get only a moment.
pub async fn inventories(
    federation: &Federation,
    timeout: Duration,
    is_enough: impl Fn(BTreeMap<GuardianId, Inventory>) -> bool,
) -> Result<Vec<Result<Inventory, String>>, Error> {
    let http = &client(federation, timeout)?;
    let calls = federation.guardian_ids().map(|guardian| inventory(http, federation, guardian));
    let outcomes = hear_enough(calls, UNNEEDED_TIMEOUT, |all: &[Option<Result<_, String>>]| {
        let all = federation.guardian_ids().zip(all.iter().cloned());
        is_enough(all.filter_map(|(id, it)| Some((id, it?.ok()?))).collect())
    });
    let or_late = |it: Option<_>| it.unwrap_or_else(|| Err("it was not waited for".into()));
    Ok(outcomes.await.into_iter().map(or_late).collect())
}

/// The fresh word of one guardian on what it holds, or why there is none.
pub async fn inventory(
    http: &Client,
    federation: &Federation,
    guardian: GuardianId,
) -> Result<Inventory, String> {
    let nonce = Nonce(rand::random());
    let call = |site| async move {
        let signed =
            get(http, format!("{}/inventory/{nonce}", url(site)), INVENTORY_BYTES_MAX).await;
        let signed: SignedInventory = signed.map_err(|failure| root_cause(&*failure))?;
        signed.open(federation, guardian, nonce).ok_or("that is not its signed answer".into())
    };
    federation.reach(guardian, call).await
}

/// The longest valid eras that the guardians show, once t have answered.
pub async fn eras(federation: &Federation, timeout: Duration) -> Result<Eras, Error> {
    let http = &client(federation, timeout)?;
    let call = |_, url| get::<Eras>(http, format!("{url}/eras"), CHECKPOINT_BYTES_MAX);
    let is_quorum =
        |all: &[Option<Result<_, _>>]| all.iter().flatten().flatten().count() >= federation.t();
    let shown = hear_enough(call_each(federation, call), UNNEEDED_TIMEOUT, is_quorum).await;
    let longer = |known, it: Eras| if it.extends(&known, federation) { it } else { known };
    Ok(shown.into_iter().flatten().flatten().fold(Eras::default(), longer))
}

/// Whether an honest guardian's pin is of another generation than this one, as after its adoption.
pub async fn has_left_generation(federation: &Federation, generation: Option<Digest>) -> bool {
    let Ok(http) = &client(federation, STRAGGLERS_TIMEOUT) else { return false };
    let nonce = Nonce(rand::random());
    let call = move |guardian, url: String| async move {
        pin(http, federation, guardian, &url, nonce).await.ok_or(())
    };
    let answers = join_all(call_each(federation, call)).await;
    answers.into_iter().flatten().filter(|it| it.generation != generation).count() > federation.f()
}

async fn pin(
    http: &Client,
    federation: &Federation,
    guardian: GuardianId,
    url: &str,
    nonce: Nonce,
) -> Option<ReserveCursor> {
    let report: CursorReport =
        get(http, format!("{url}/pin/{nonce}"), REPORT_BYTES_MAX).await.ok()?;
    report.open(federation, guardian, nonce)
}

/// A call to each guardian, wherever it answers, in roster order.
fn call_each<T, E, F: Future<Output = Result<T, E>>>(
    federation: &Federation,
    call: impl Fn(GuardianId, String) -> F + Copy,
) -> impl Iterator<Item = impl Future<Output = Result<T, E>>> {
    federation.guardian_ids().map(move |id| federation.reach(id, move |site| call(id, url(site))))
}

fn url(site: Guardian) -> String {
    site.url.trim_end_matches('/').into()
}

async fn ask_one(
    http: &Client,
    federation: &Federation,
    guardian: GuardianId,
    url: &str,
    nonce: Nonce,
) -> Result<Answer, Failure> {
    let report: Report = get(http, format!("{url}/report/{nonce}"), REPORT_BYTES_MAX).await?;
    if !report.verify(federation, guardian, nonce) {
        return Err("the report is not its signed answer to this call".into());
    }
    let pin = pin(http, federation, guardian, url, nonce).await;
    let mut answer = Answer {
        guardian,
        totals: report.totals,
        is_halted: report.is_halted,
        pin,
        certified: None,
    };
    if report.certified_epoch > 0 {
        let it: Certified = get(http, format!("{url}/checkpoint"), CHECKPOINT_BYTES_MAX).await?;
        if !federation.under_each_roster().any(|then| it.verify(&then))
            || it.checkpoint.epoch < report.certified_epoch
        {
            return Err("the checkpoint is not certified, or is not its newest".into());
        }
        answer.certified = Some(it);
    }
    Ok(answer)
}

async fn get<T: BorshDeserialize>(
    http: &Client,
    url: String,
    bytes_max: usize,
) -> Result<T, Failure> {
    send(http.get(url), bytes_max).await
}

async fn send<T: BorshDeserialize>(
    request: RequestBuilder,
    bytes_max: usize,
) -> Result<T, Failure> {
    let mut response = request.send().await?;
    if !response.status().is_success() {
        return Err(format!("HTTP status {}", response.status()).into());
    }
    let body = read_body(&mut response, bytes_max).await?.ok_or("the answer is too large")?;
    Ok(decode(&body)?)
}

/// Only the innermost error says what went wrong.
fn root_cause(error: &dyn std::error::Error) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}
