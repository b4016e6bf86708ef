//! The reserve, reached over a network that is trusted with nothing.

use std::{
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use harbormint_crypto::ed25519::{PublicKey, SigningKey};
use harbormint_protocol::{
    Account, Amount, Bulletin, Deposit, Excerpt, Federation, GuardianId, Nonce, Paid, Receipt,
    RequestId, ReserveCursor, TransferId,
};
use harbormint_transport::{http::proxy::Proxy, read_body};
use reqwest::{Client, Method, RequestBuilder, StatusCode};
use serde::{Serialize, de::DeserializeOwned};
use tokio::time::timeout;

use crate::{
    Accounts, Awaited, Error, Hint, Hints, Holdings, Page, Question, Reserve, SignedTransfer,
    Status, Subject, Terms, Transfer,
    holdings::Inquiry,
    journal::redemption,
    limits::{AWAITED_HOLD, BODY_BYTES_MAX, CALL_TIMEOUT_MS},
    pass::{PASS_HEADER, Pass},
    wire::{Balance, Deposited, Folder, Hex, Problem, Signed, Statement, Transfers, Verdict},
};

/// A client for one federation's reserve. It needs a Tokio runtime. Clones share connections.
///
/// It checks the reserve's signature on every answer, and that the answer fits the question.
#[derive(Clone)]
pub struct HttpReserve {
    pub(crate) federation: Arc<Federation>,
    /// It overrides the federation's.
    url: Option<Arc<str>>,
    proxy: Proxy,
    /// The URL that was last called, and a client that suits it.
    last: Arc<Mutex<Option<(String, Client)>>>,
    pass: Option<Arc<str>>,
}

impl HttpReserve {
    /// Connects to nothing yet. `url` is for a reserve that is not where the federation file says.
    pub fn new(federation: &Federation, url: Option<&str>) -> Self {
        Self::via(federation, url, &Proxy::default())
    }

    /// [`Self::new`], through a member's proxy.
    pub fn via(federation: &Federation, url: Option<&str>, proxy: &Proxy) -> Self {
        let (federation, url) = (Arc::new(federation.clone()), url.map(Arc::from));
        Self { federation, url, proxy: proxy.clone(), last: Arc::default(), pass: None }
    }

    /// Calls the reserve wherever the amendments that `federation` follows move it to.
    pub fn following(self, federation: &Arc<Federation>) -> Self {
        Self { federation: federation.clone(), ..self }
    }

    /// Has each call show that it is this guardian's, so that it is not lost in a crowd.
    pub fn of_guardian(self, guardian: GuardianId, identity: &SigningKey) -> Self {
        let pass = Pass::new((self.federation.id(), guardian), identity);
        Self { pass: Some(pass.to_hex().into()), ..self }
    }

    /// A clone with connections of its own.
    pub fn apart(&self) -> Self {
        Self { last: Arc::default(), ..self.clone() }
    }

    /// Posts bytes to a call that the reserve holds for up to [`AWAITED_HOLD`]. Returns its bytes,
    /// unchecked, however slow the link is.
    pub async fn long_poll(&self, path: &str, body: Vec<u8>) -> Option<Vec<u8>> {
        // A machine that loses power closes no connection.
        let silence = 3 * AWAITED_HOLD;
        let sent = timeout(silence, self.call(Method::POST, path).body(body).send()).await;
        let (mut response, mut body) = (sent.ok()?.ok()?.error_for_status().ok()?, Vec::new());
        while let Some(chunk) = timeout(silence, response.chunk()).await.ok()?.ok()? {
            body.extend(chunk);
            (body.len() <= BODY_BYTES_MAX).then_some(())?;
        }
        Some(body)
    }

    /// How many movements the journal has now. No recording of an older answer can pass for this.
    pub async fn journal_length(&self) -> Result<u64, Error> {
        // An account that nobody has asked about serves as a nonce.
        Ok(self.signed_balance(Account(rand::random())).await?.length)
    }

    /// How the reserve stands now. Unlike a member's call, this does not wait for guardians.
    pub async fn status(&self) -> Result<Status, Error> {
        let nonce = Nonce(rand::random());
        let signed = self.get(format!("/status?nonce={nonce}")).await?;
        self.open(signed, |said: &Status| said.nonce == nonce)
    }

    /// A balance that is no older than this call, and how many movements the journal then had.
    pub async fn current_balance(&self, account: Account) -> Result<(Amount, u64), Error> {
        // An audit must be able to read a reserve that its guardians do not confirm.
        let is_mint = account == self.federation.account();
        let length =
            if is_mint { self.status().await?.length } else { self.journal_length().await? };
        let balance = self.signed_balance(account).await?;
        (balance.length >= length).then_some((balance.amount, balance.length)).ok_or_else(forged)
    }

    /// The mint's account, no older than this call, and what each of `transfers` has paid into it.
    pub async fn holdings(&self, transfers: Vec<TransferId>) -> Result<Holdings, Error> {
        let mint = self.federation.id();
        let inquiry = Inquiry { nonce: Nonce(rand::random()), transfers };
        let signed = self.post(&format!("/mints/{mint}/holdings"), &inquiry).await?;
        self.open(signed, |said: &Holdings| {
            said.inquiry == inquiry.digest(mint) && said.amounts.len() == inquiry.transfers.len()
        })
    }

    /// The deposit that `transfer` made into this federation's account, if it has made one.
    ///
    /// `Some` is the reserve's own word, which holds unless it goes back. `None` proves nothing.
    pub async fn deposit(&self, transfer: TransferId) -> Result<Option<Deposit>, Error> {
        let mint = self.federation.id();
        let found: Option<_> = self.get(format!("/mints/{mint}/deposits/{transfer}")).await?;
        // Promise 4: nobody between here and the reserve can invent or alter a deposit.
        let fits = |said: &Deposited| said.mint == mint && said.deposit.transfer == transfer;
        found.map(|signed| Ok(self.open(signed, fits)?.deposit)).transpose()
    }

    /// Whether it now runs from a copy of its folder that nobody has vouched for.
    pub async fn is_copy(&self) -> Result<bool, Error> {
        let nonce = Nonce(rand::random());
        let signed = self.get(format!("/folder?nonce={nonce}")).await?;
        Ok(self.open(signed, |said: &Folder| said.nonce == nonce)?.is_copy)
    }

    async fn signed_balance(&self, account: Account) -> Result<Balance, Error> {
        let signed = self.get(format!("/accounts/{account}")).await?;
        self.open(signed, |said: &Balance| said.account == account)
    }

    fn identity(&self) -> PublicKey {
        self.federation.reserve_identity()
    }

    /// A page of bytes, or `None` for status 404.
    pub(crate) async fn get_bytes(&self, path: String) -> Result<Option<Vec<u8>>, Error> {
        match respond(self.call(Method::GET, &path)).await? {
            (StatusCode::NOT_FOUND, _) => Ok(None),
            (status, body) if status.is_success() => Ok(Some(body)),
            (status, _) => Err(Error::Unknown(format!("HTTP status {status}"))),
        }
    }

    pub(crate) async fn get<T: DeserializeOwned>(&self, path: String) -> Result<T, Error> {
        send(self.call(Method::GET, &path)).await
    }

    pub(crate) async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &(impl Serialize + ?Sized),
    ) -> Result<T, Error> {
        send(self.call(Method::POST, path).json(body)).await
    }

    /// Calls that are under way keep theirs.
    #[cfg(feature = "rows")]
    pub(crate) fn drop_connections(&self) {
        self.last.lock().unwrap_or_else(PoisonError::into_inner).take();
    }

    fn call(&self, method: Method, path: &str) -> RequestBuilder {
        let url = self.url.as_deref().map_or_else(|| self.federation.reserve_url(), String::from);
        let mut last = self.last.lock().unwrap_or_else(PoisonError::into_inner);
        last.take_if(|(called, _)| *called != url);
        let (url, http) = last.get_or_insert_with(|| {
            // On a system that knows no authorities, each call fails and says so.
            let client = || self.proxy.client_for(&url);
            let http = client().build().or_else(|_| client().tls_certs_only([]).build());
            (url.clone(), http.expect("plain HTTP needs no set-up"))
        });
        let call = http.request(method, format!("{}{path}", url.trim_end_matches('/')));
        match &self.pass {
            Some(pass) => call.header(PASS_HEADER, &**pass),
            None => call,
        }
    }

    fn check(&self, paid: Paid, delivered: &[RequestId]) -> Result<Paid, Error> {
        let is_true = delivered.starts_with(&paid.requests)
            && paid.is_signed(self.federation.id(), &self.identity());
        is_true.then_some(paid).ok_or_else(forged)
    }

    pub(crate) fn open<S: Statement>(
        &self,
        signed: Signed<S>,
        fits: impl Fn(&S) -> bool,
    ) -> Result<S, Error> {
        signed.open(&self.identity()).filter(fits).ok_or_else(forged)
    }
}

impl Reserve for HttpReserve {
    async fn excerpt(&self, pin: ReserveCursor, subject: Subject) -> Result<Excerpt, Error> {
        let kind = if let Subject::Deposits(_) = subject { "deposits/" } else { "" };
        let path = format!("/mints/{}/{kind}excerpts", self.federation.id());
        let question = Hex(Question { salt: Nonce(rand::random()), pin, subject });
        let Hex::<Excerpt>(excerpt) = self.post(&path, &question).await?;
        let is_true = excerpt.nonce == question.0.nonce()
            && excerpt.is_signed(self.federation.id(), &self.identity());
        is_true.then_some(excerpt).ok_or_else(forged)
    }

    async fn endorse(&self, bulletins: Vec<Bulletin>) -> Result<Paid, Error> {
        let statements = bulletins.iter().flat_map(|bulletin| &bulletin.statements);
        let delivered: Vec<_> = statements.filter_map(redemption).map(|fact| fact.id).collect();
        let path = format!("/mints/{}/endorsements", self.federation.id());
        let body: Vec<_> = bulletins.into_iter().map(Hex).collect();
        self.check(self.post(&path, &body).await?, &delivered)
    }

    async fn present(&self, receipt: Receipt) -> Result<bool, Error> {
        let (path, id) = (format!("/mints/{}/payouts", self.federation.id()), receipt.fact.id);
        Ok(self.check(self.post(&path, &Hex(receipt)).await?, &[id])?.requests == [id])
    }

    async fn latest_payouts(&self) -> Result<Vec<Receipt>, Error> {
        let latest: Vec<_> = self.get(format!("/mints/{}/payouts", self.federation.id())).await?;
        Ok(latest.into_iter().map(|Hex(receipt)| receipt).collect())
    }

    async fn awaited(&self, known: Option<Awaited>) -> Result<Awaited, Error> {
        let query = known.map(|Awaited { run, length, .. }| format!("?run={run}&length={length}"));
        let mint = self.federation.id();
        self.get(format!("/mints/{mint}/awaited{}", query.unwrap_or_default())).await
    }
}

impl Accounts for HttpReserve {
    async fn terms(&self) -> Result<Terms, Error> {
        self.get("/terms".into()).await
    }

    async fn transfer(&self, transfer: SignedTransfer) -> Result<TransferId, Error> {
        let id = transfer.transfer.id(&self.identity());
        let signed = self.post("/transfers", &transfer).await?;
        let verdict = self.open(signed, |said: &Verdict| said.transfer == id)?;
        verdict.refusal.map_or(Ok(id), |refusal| Err(refusal.into()))
    }

    async fn balance(&self, account: Account) -> Result<Amount, Error> {
        Ok(self.signed_balance(account).await?.amount)
    }

    async fn transfers(&self, account: Account, after: u64) -> Result<Vec<Transfer>, Error> {
        // Anyone can record a page, and an old one would hide a deposit from a restore.
        let length = self.journal_length().await?;
        let signed = self.get(format!("/accounts/{account}/transfers?after={after}")).await?;
        let fits = |said: &Transfers| {
            said.account == account && said.after == after && said.length >= length
        };
        Ok(self.open(signed, fits)?.transfers)
    }

    async fn journal(&self, after: u64) -> Result<Page, Error> {
        let signed = self.get(format!("/journal?after={after}")).await?;
        self.open(signed, |page: &Page| page.after == after)
    }

    async fn leave_hint(&self, hint: Signed<Hint>) -> Result<(), Error> {
        self.post("/hints", &hint).await
    }

    async fn hints(&self, after: u64) -> Result<Hints, Error> {
        let path = format!("/mints/{}/hints?after={after}", self.federation.id());
        match respond(self.call(Method::GET, &path)).await? {
            // A reserve of release 0.5 keeps none.
            (StatusCode::NOT_FOUND, _) => Ok(Hints::default()),
            answer => parse(answer),
        }
    }
}

pub(crate) async fn send<T: DeserializeOwned>(call: RequestBuilder) -> Result<T, Error> {
    parse(respond(call).await?)
}

fn parse<T: DeserializeOwned>((status, body): (StatusCode, Vec<u8>)) -> Result<T, Error> {
    if status.is_success() {
        return serde_json::from_slice(&body).map_err(|_| forged());
    }
    match serde_json::from_slice(&body) {
        Ok(Problem { rejection: Some(rejection), .. }) => Err(rejection.into()),
        _ => Err(Error::Unknown(format!("HTTP status {status}"))),
    }
}

async fn respond(call: RequestBuilder) -> Result<(StatusCode, Vec<u8>), Error> {
    let sent = call.timeout(Duration::from_millis(CALL_TIMEOUT_MS)).send().await;
    let mut response = sent.map_err(unreachable)?;
    let body = read_body(&mut response, BODY_BYTES_MAX).await.map_err(unreachable)?;
    Ok((response.status(), body.ok_or_else(forged)?))
}

pub(crate) fn unreachable(error: reqwest::Error) -> Error {
    let mut cause: &dyn std::error::Error = &error;
    while let Some(deeper) = cause.source() {
        cause = deeper;
    }
    Error::Unknown(cause.to_string())
}

pub(crate) fn forged() -> Error {
    Error::Unknown("what came back is not its signed answer to this call".into())
}
