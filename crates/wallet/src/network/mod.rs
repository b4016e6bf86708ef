//! Asking the mint and the reserve. Only answers that verify get past this file.

pub(crate) mod delivery;
mod enrolment;
pub(crate) mod findings;
mod hints;
pub(crate) mod join;
mod keysets;
pub(crate) mod miss;
mod notices;
mod pace;
mod payment;
pub(crate) mod retries;
pub(crate) mod route;

use std::{
    collections::BTreeSet,
    panic::resume_unwind,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
    vec,
};

use futures::{
    StreamExt, TryStreamExt,
    future::join_all,
    stream::{self, Buffered, Iter, TryCollect},
};
use harbormint_client::{Answer, Issued, Mint};
use harbormint_protocol::{
    Account, Address, Amount, Certificate, Deposit, Federation, Memo, Nonce, Note, Position,
    Reading, Receipt, Record, Rejection, Request, Serial, Statement, Summary, Tag,
    limits::READ_ITEMS_MAX,
};
use harbormint_reserve::{
    self as reserve, Accounts, HttpReserve, Refusal, Reserve, SignedTransfer, Transfer,
};
use parking_lot::Mutex;
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

use self::{enrolment::Enrol, findings::Findings};
use crate::{
    Error, Miss, Party, Routes,
    limits::{
        ANSWER_FRESH_MS, BULK_TIMEOUT_MS, FIRST_QUESTIONS_TIMEOUT_MS, QUESTIONS_AT_ONCE_MAX,
        RETRY_DELAY_MS,
    },
};

/// A wallet's ways to the mint and the reserve. It needs a Tokio runtime.
///
/// Promise 7: a route that lies, stalls or claims a rejection only costs time.
pub struct Network<M, R> {
    federation: Arc<Federation>,
    mint: Routes<M>,
    /// How many of the routes to the mint a question may take that no payment depends on.
    question_routes: usize,
    reserve: Routes<R>,
    enrol: Option<Enrol<R>>,
    /// What a search has read already.
    findings: Option<Arc<Findings>>,
    /// When the mint has answered a command's first questions, unless a ping has relied on that since.
    answered_at: Arc<Mutex<Option<Instant>>>,
    /// How long each question is asked for before the wallet gives up for now.
    pub timeout: Duration,
}

impl<M> Network<M, HttpReserve> {
    /// What each of these accounts at the reserve holds now.
    pub async fn reserve_balances(&self, accounts: &[Address]) -> Result<Vec<Amount>, Error> {
        let ask = |&Address(account)| {
            self.reserve.ask(self.timeout, move |at| async move {
                Ok(at.current_balance(account).await?.0)
            })
        };
        at_once(accounts.iter().map(ask)).await
    }
}

impl<M: Mint, R: Accounts + Reserve> Network<M, R> {
    /// `routes` to the mint are tried in the order given.
    pub fn new(federation: Arc<Federation>, routes: Vec<M>, reserve: R, timeout: Duration) -> Self {
        let mint = Routes::new(Party::Mint, routes)
            .with_probe(|route| Box::pin(route.is_there()))
            .with_connections(M::is_connected);
        let reserve = Routes::new(Party::Reserve, vec![reserve]);
        let question_routes = mint.all().len();
        Self {
            federation,
            question_routes,
            mint,
            reserve,
            enrol: None,
            findings: None,
            answered_at: Arc::default(),
            timeout,
        }
    }

    /// Keeps all but the first `count` routes to the mint for payments that get no answer otherwise.
    pub fn with_fallbacks_after(self, count: usize) -> Self {
        Self { question_routes: count, mint: self.mint.with_gateways(count), ..self }
    }

    /// Takes no other route than those first ones, even for a payment.
    pub fn without_fallbacks(self) -> Self {
        self.for_questions()
    }

    /// Ends once no gateway can be reached. One that is only slow, or whose mint is, does not count.
    pub async fn until_cut_off(&self) {
        let gateways = &self.routes()[..self.question_routes];
        while join_all(gateways.iter().map(Mint::is_there)).await.contains(&true) {
            sleep(Duration::from_millis(FIRST_QUESTIONS_TIMEOUT_MS)).await;
        }
    }

    /// What the reserve says that it charges the sender of each transfer.
    pub async fn transfer_fee(&self) -> Result<Amount, Error> {
        self.reserve.ask(self.timeout, |at| async move { Ok(at.terms().await?.transfer_fee) }).await
    }

    /// This network without its fallbacks. No mere question is worth showing the guardians the
    /// member's address.
    pub(crate) fn for_questions(&self) -> Self {
        Self {
            federation: self.federation.clone(),
            mint: self.mint.first(self.question_routes),
            reserve: self.reserve.first(1),
            findings: self.findings.clone(),
            answered_at: self.answered_at.clone(),
            ..*self
        }
    }

    /// [`Self::for_questions`] that are many, and that wait out a rate limit together.
    pub(crate) fn paced(&self) -> Self {
        self.for_questions().paced_with_fallbacks()
    }

    /// The same for calls that a payment depends on.
    pub(crate) fn paced_with_fallbacks(&self) -> Self {
        Self { mint: self.mint.paced(), reserve: self.reserve.paced(), ..self.for_questions() }
    }

    /// This network, for many requests at once. The wait behind its own others is no gateway's fault,
    /// and to send them all by another route too would only add to it.
    pub(crate) fn for_bulk(&self) -> Self {
        let mint = self.mint.with_patience(Duration::from_millis(BULK_TIMEOUT_MS));
        Self { mint, ..self.for_questions() }
    }

    /// What an account holds, or held a while ago.
    pub(crate) async fn balance(&self, account: Account) -> Result<Amount, Error> {
        self.reserve
            .ask(
                self.timeout,
                |at| async move { at.balance(account).await.map_err(Miss::of_reserve) },
            )
            .await
    }

    pub(crate) fn federation(&self) -> &Federation {
        &self.federation
    }

    pub(crate) fn routes(&self) -> &[M] {
        self.mint.all()
    }

    /// The transfer's final verdict: `None` if it is made.
    pub(crate) async fn transfer(&self, signed: SignedTransfer) -> Result<Option<Refusal>, Error> {
        // It was signed for a reserve that has been replaced since, and no other can make it.
        if signed.verify(&self.federation.reserve_identity()).is_none() {
            return Ok(Some(Refusal::Expired));
        }
        let verdict = self.reserve.ask(self.timeout, |at| async move {
            match at.transfer(signed).await {
                Ok(_) => Ok(None),
                Err(reserve::Error::Refused(refusal)) => Ok(Some(refusal)),
                Err(unsettled) => Err(Miss::of_reserve(unsettled)),
            }
        });
        verdict.await
    }

    /// Every transfer that was made from an account.
    pub(crate) async fn transfers<'a>(&'a self, of: Account) -> Result<Vec<Transfer>, Error> {
        let mut transfers = Vec::new();
        loop {
            let after = transfers.len() as u64;
            let page = |at: &'a R| async move { Ok(at.transfers(of, after).await?) };
            match self.reserve.ask(self.timeout, page).await? {
                page if page.is_empty() => return Ok(transfers),
                page => transfers.extend(page),
            }
        }
    }

    /// Whether the reserve has made the payout, now that it has seen the receipt.
    pub(crate) async fn is_paid(&self, receipt: &Receipt) -> Result<bool, Error> {
        self.reserve
            .ask(self.timeout, |at| async move { Ok(at.present(receipt.clone()).await?) })
            .await
    }

    /// Returns once the reserve has made the payout.
    pub(crate) async fn deliver(&self, receipt: &Receipt) -> Result<(), Error> {
        let paid = self.reserve.ask(self.timeout, |at| async move {
            let is_paid = at.present(receipt.clone()).await?;
            is_paid.then_some(()).ok_or_else(|| Miss::new("it has not paid yet"))
        });
        paid.await
    }

    pub(crate) async fn attest(&self, transfer: &Transfer) -> Result<Certificate<Deposit>, Error> {
        let id = transfer.id(&self.federation.reserve_identity());
        let attested = self.mint.ask(self.timeout, |mint| async move {
            let attested = mint.attest_deposit(id).await.map_err(Miss::of_pausable)?;
            let genuine = attested.fact.transfer == id && attested.verify(&self.federation);
            self.believe(mint, genuine.then_some(attested)).await
        });
        attested.await
    }

    pub(crate) async fn submit(&self, request: &Request) -> Result<Answer, Error> {
        let summary = &request.summary();
        let verify = |answer| {
            let (federation, summary) = (self.federation.clone(), summary.clone());
            let is_genuine = move |it: &Answer| it.verify(&federation, &summary, &mut rand::rng());
            aside(|| Some(answer).filter(is_genuine))
        };
        self.submit_checked(request, verify).await
    }

    /// Sends `request` until there is an answer that `check` gives back. A wallet's own check verifies it.
    pub async fn submit_checked<F: Future<Output = Option<Answer>>>(
        &self,
        request: &Request,
        check: impl Fn(Answer) -> F,
    ) -> Result<Answer, Error> {
        let (check, request) = (&check, &Arc::new(request.clone()));
        let answer = self.mint.ask_counting(self.timeout, |mint, attempt| async move {
            let answer = match self.for_this_roster(mint, request, attempt).await? {
                Some(attested) => mint.submit_as(attested, attempt).await,
                None => mint.collect(request.summary()).await.map(Answer::Issued),
            };
            // A signed restart may have lost the keyset.
            if answer.as_ref().is_err_and(|it| it.code() == Rejection::UnknownKeyset.code()) {
                _ = mint.follow_amendments(&self.federation).await;
            }
            let answer = answer.map_err(|error| Miss::of_request(request, error))?;
            let answer = self.believe(mint, check(answer).await).await?;
            if let Answer::Refused(refusal) = &answer {
                self.learn_successor(mint, request.terms.keyset, refusal.fact.conflict).await?;
            }
            Ok(answer)
        });
        let answer = answer.await;
        if matches!(answer, Err(Error::NoAnswer { .. })) {
            self.learn_of_loss(request.terms.keyset).await;
        }
        answer
    }

    /// The receipt and signatures of a request that is known to be accepted.
    pub(crate) async fn collect(&self, summary: &Summary) -> Result<Issued, Error> {
        match &self.findings {
            Some(findings) => self.collect_with(findings, summary).await,
            None => self.collect_anew(summary).await,
        }
    }

    async fn collect_anew(&self, summary: &Summary) -> Result<Issued, Error> {
        let issued = self.mint.ask(self.timeout, |mint| async move {
            let issued = mint.collect(summary.clone()).await?;
            let (federation, summary) = (self.federation.clone(), summary.clone());
            let is_genuine = move |it: &Issued| it.verify(&federation, &summary, &mut rand::rng());
            self.believe(mint, aside(|| Some(issued).filter(is_genuine)).await).await
        });
        issued.await
    }

    /// The record under each tag. One that has none had none at the position `since`, if that is given.
    pub(crate) async fn find(
        &self,
        tags: &[Tag],
        since: Option<Position>,
    ) -> Result<Vec<Option<Record>>, Error> {
        if let Some(findings) = &self.findings {
            return self.find_with(findings, tags, since).await;
        }
        let parts: Vec<_> = (tags.chunks(READ_ITEMS_MAX))
            .map(|part| self.mint.ask(self.timeout, move |mint| self.look_up(mint, part, since)))
            .collect();
        Ok(at_once(parts).await?.concat())
    }

    pub(crate) async fn has_record(&self, tag: Tag) -> Result<bool, Error> {
        Ok(self.find(&[tag], None).await? != [None])
    }

    /// The record under a tag that is known to be taken.
    pub(crate) async fn record(&self, tag: Tag) -> Result<Record, Error> {
        let record = self.mint.ask(self.timeout, |mint| async move {
            self.look_up(mint, &[tag], None).await?.pop().flatten().ok_or_else(behind)
        });
        record.await
    }

    /// The memo of the request that was accepted under each tag, at the position beside it.
    pub(crate) async fn memos(
        &self,
        requests: &[(Tag, Position)],
    ) -> Result<Vec<Option<Memo>>, Error> {
        if let Some(findings) = &self.findings {
            return self.memos_with(findings, requests).await;
        }
        let parts: Vec<_> = (requests.chunks(READ_ITEMS_MAX))
            .map(|part| self.mint.ask(self.timeout, move |mint| self.recall(mint, part)))
            .collect();
        Ok(at_once(parts).await?.concat())
    }

    /// Whether each note is spent.
    pub(crate) async fn check(&self, serials: &[Serial]) -> Result<Vec<bool>, Error> {
        if let Some(findings) = &self.findings {
            return self.check_with(findings, serials).await;
        }
        let parts: Vec<_> = (serials.chunks(READ_ITEMS_MAX))
            .map(|part| self.mint.ask(self.timeout, move |mint| self.read(mint, part)))
            .collect();
        Ok(at_once(parts).await?.concat())
    }

    /// Those of `serials` that are spent. They are asked about sorted, so that the order says nothing.
    pub(crate) async fn spent_of(
        &self,
        serials: impl IntoIterator<Item = Serial>,
    ) -> Result<BTreeSet<Serial>, Error> {
        let serials = Vec::from_iter(BTreeSet::from_iter(serials));
        let spent = self.check(&serials).await?;
        Ok(serials.into_iter().zip(spent).filter(|(_, spent)| *spent).map(|(it, _)| it).collect())
    }

    /// Sees that the mint answers. Notes that are set aside for one that does not cannot pay offline.
    pub(crate) async fn ping(&self) -> Result<(), Error> {
        let answered_at = self.answered_at.lock().take();
        if answered_at.is_some_and(|it| it.elapsed() < Duration::from_millis(ANSWER_FRESH_MS)) {
            return Ok(());
        }
        self.check(&[Serial(rand::random())]).await.map(drop)
    }

    /// The mint has just answered a question, which does for a [`Self::ping`] that follows at once.
    pub(crate) fn note_answer(&self) {
        *self.answered_at.lock() = Some(Instant::now());
    }

    /// [`Self::check`] for the inputs of a refused request, of which one at least is spent.
    pub(crate) async fn which_are_spent(&self, inputs: &[Note]) -> Result<Vec<bool>, Error> {
        if inputs.is_empty() {
            return Ok(Vec::new());
        }
        let serials = &inputs.iter().map(|note| note.serial).collect::<Vec<_>>();
        let spent = self.mint.ask(self.timeout, |mint| async move {
            // A read may come from other guardians than the refusal, and those may be behind.
            let spent = Some(self.read(mint, serials).await?).filter(|spent| spent.contains(&true));
            spent.ok_or_else(behind)
        });
        spent.await
    }

    /// Whether `tag` was still free when the note was spent. If not, it has a record now.
    ///
    /// Positions are compared, since with a leaver among the cheats two quorums may share no honest guardian.
    pub(crate) async fn is_free_after(&self, spent: Serial, tag: Tag) -> Result<bool, Error> {
        Ok(self.free_after(&[spent], tag).await?.is_some())
    }

    /// A position by which all these notes were spent, unless there are none.
    ///
    /// An honest guardian has reached it, so no cheat can have the wallet wait for it in vain.
    pub(crate) async fn spent_by(&self, spent: &[Serial]) -> Result<Option<Position>, Error> {
        if let Some(findings) = &self.findings {
            return self.spent_by_with(findings, spent).await;
        }
        let parts: Vec<_> = (spent.chunks(READ_ITEMS_MAX - 1))
            .map(|part| self.free_after(part, Tag(rand::random())))
            .collect();
        Ok(at_once(parts).await?.into_iter().flatten().max())
    }

    /// A position at which an honest guardian had these notes spent and `tag` free, unless that has a record.
    async fn free_after(&self, spent: &[Serial], tag: Tag) -> Result<Option<Position>, Error> {
        // The lowest position counts, so that a slow guardian need not catch up with a busy mint.
        let lowest = &AtomicU64::new(u64::MAX);
        // One route answers both, so a position that is too high is a miss of the one that gave it.
        let free_at = self.mint.ask(self.timeout, |mint| async move {
            // The last takes t answers to settle, so a cheat's false position is not one of only f+1.
            let serials = [spent, &[Serial(rand::random())]].concat();
            let readings = mint.check(Nonce(rand::random()), serials).await?;
            let Position(by) = readings.spent_by(&self.federation, spent).ok_or_else(behind)?;
            let position = Position(lowest.fetch_min(by, Relaxed).min(by));

            // A rate limit may never let two calls in a row through, so the first answer outlasts that.
            loop {
                match self.look_up(mint, &[tag], Some(position)).await {
                    Err(miss) if miss.is_busy() => {
                        sleep(Duration::from_millis(RETRY_DELAY_MS)).await
                    }
                    records => return Ok((records? == [None]).then_some(position)),
                }
            }
        });
        free_at.await
    }

    async fn look_up(
        &self,
        mint: &M,
        tags: &[Tag],
        since: Option<Position>,
    ) -> Result<Vec<Option<Record>>, Miss> {
        let nonce = Nonce(rand::random());
        let readings = mint.find(nonce, tags.to_vec()).await?;
        let records = self.believe(mint, readings.records(&self.federation, nonce, tags)).await?;
        self.learn_at(mint, records.iter().flatten().map(|it| it.keyset).collect()).await?;
        let free = tags.iter().zip(&records).filter(|(_, record)| record.is_none());
        let free: Vec<_> = free.map(|(tag, _)| *tag).collect();
        let is_current = since.is_none_or(|at| readings.show_free(&self.federation, &free, at));
        is_current.then_some(records).ok_or_else(behind)
    }

    async fn recall(
        &self,
        mint: &M,
        requests: &[(Tag, Position)],
    ) -> Result<Vec<Option<Memo>>, Miss> {
        let tags: Vec<_> = requests.iter().map(|(tag, _)| *tag).collect();
        let nonce = Nonce(rand::random());
        let answers = mint.recall(nonce, tags.clone()).await?;
        let memos = self.believe(mint, answers.memos(&self.federation, nonce, &tags)).await?;
        let readings = answers.0.iter().filter_map(|attested| match &attested.statement {
            Statement::Recalled(reading) => Some(reading),
            _ => None,
        });
        let is_settled = |(&(tag, at), memo): (&(Tag, Position), &Option<Memo>)| {
            memo.is_some() || self.is_so_since(readings.clone(), &(tag, None), at)
        };
        requests.iter().zip(&memos).all(is_settled).then_some(memos).ok_or_else(behind)
    }

    /// Whether an honest guardian has read `item` at this position or later. The readings must be verified.
    ///
    /// Those who deny what came with something in the ledger may be behind those who have shown it, or cheat.
    fn is_so_since<'a, T: PartialEq + 'a>(
        &self,
        readings: impl Iterator<Item = &'a Reading<T>>,
        item: &T,
        since: Position,
    ) -> bool {
        let agreeing = readings.filter(|it| it.position >= since && it.items.contains(item));
        self.federation.committee().includes_honest(agreeing.count())
    }

    async fn read(&self, mint: &M, serials: &[Serial]) -> Result<Vec<bool>, Miss> {
        let nonce = Nonce(rand::random());
        let readings = mint.check(nonce, serials.to_vec()).await?;
        self.believe(mint, readings.spent(&self.federation, nonce, serials)).await
    }
}

/// The answers to many questions, in order. Several are under way at a time.
pub(crate) fn at_once<A, F: Future<Output = Result<A, Error>>>(
    questions: impl IntoIterator<Item = F>,
) -> TryCollect<Buffered<Iter<vec::IntoIter<F>>>, Vec<A>> {
    // A future that held the caller's closures would not be seen to be `Send`.
    stream::iter(Vec::from_iter(questions)).buffered(QUESTIONS_AT_ONCE_MAX).try_collect()
}

/// Does arithmetic on another thread, so that questions which are asked at once use all cores.
pub(crate) async fn aside<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    spawn_blocking(work).await.unwrap_or_else(|error| resume_unwind(error.into_panic()))
}

fn behind() -> Miss {
    Miss::new("some guardians are behind")
}
