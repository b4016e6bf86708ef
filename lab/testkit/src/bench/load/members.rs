//! What a member does for each kind of request, and which answers it will take.

use std::{collections::BTreeSet, future::ready, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use harbormint_client::{
    Answer, Error, Quorum, Readings, Route,
    gateway::{Endpoint, Hints},
};
use harbormint_protocol::{
    Certificate, Conflict, Deposit, Federation, GuardianId, Inputs, Nonce, Rejection, Request,
    Serial, Terms, encode, limits::READ_ITEMS_MAX,
};
use harbormint_reserve::{self as reserve, Accounts, HttpReserve};
use rand::RngExt;
use tokio::{sync::Semaphore, time::sleep};

use super::{
    Ending,
    device::Devices,
    diary::Diary,
    direct::Direct,
    gateways::Gateways,
    keysets::{Keysets, each_size},
    memory::Memory,
    patience::{Miss, Patience},
    scores::{Scores, Ticket},
    verifier::Verifier,
    wallets::Wallet,
    wire::Wire,
};
use crate::{
    bench::{
        Setup,
        limits::{LOST_ANSWER_DELAY, POLL_INTERVAL},
        prepare::{self, Action, Job, OutputsName, Prepared},
    },
    history::Event,
};

/// All the members of one generator.
pub struct Members {
    pub setup: Setup,
    pub federation: Arc<Federation>,
    pub gateways: Gateways,
    /// If they are real wallets.
    pub devices: Option<Devices>,
    pub direct: Direct,
    pub reserve: HttpReserve,
    /// A deposit holds one while it calls the reserve. The wait counts towards its latency.
    pub reserve_sockets: Semaphore,
    pub verifier: Verifier,
    pub diary: Diary,
    pub scores: Arc<Scores>,
    pub patience: Patience,
    pub keysets: Keysets,
    pub memory: Memory,
}

/// A verified answer.
#[derive(PartialEq, Eq)]
enum Fate {
    Accepted,
    Refused,
}

/// Who asks.
#[derive(Clone, Copy)]
pub struct Visit<'a> {
    pub ticket: &'a Ticket,
    pub member: u64,
    pub entry: GuardianId,
    /// Without one, the member uses the shared connections.
    pub wallet: Option<&'a Wallet>,
}

impl Members {
    /// Sees a job through to its final answer, even one that comes too late to count.
    pub async fn perform(self: &Arc<Self>, job: Job, ticket: Ticket) {
        self.scores.sending(&ticket);
        let (ticket, Job { kind, number, member, entry, .. }) = (Arc::new(ticket), &job);
        let (kind, number, member, entry) = (*kind, *number, *member, *entry);
        let complain = |miss: &Miss| self.scores.miss(format_args!("{kind} number {number}"), miss);
        // The contenders of a race go straight to the guardians.
        let devices = self.devices.as_ref().filter(|_| !matches!(job.action, Action::Race(_)));
        let wallet = devices.map(|it| Wallet::new(it, self, &ticket, &job));
        if let Some(wallet) = &wallet {
            _ = Box::pin(wallet.catch_up(self, &job)).await.inspect_err(complain);
        }
        let visit = Visit { ticket: &ticket, member, entry, wallet: wallet.as_ref() };
        let ending = self.act(visit, job.action).await.inspect_err(complain);
        self.scores.close(&ticket, ending.ok());
    }

    async fn act(&self, visit: Visit<'_>, action: Action) -> Result<Ending, Miss> {
        let answered = |()| Ending::ANSWERED;
        match action {
            Action::Spend(prepared) => self.spend(visit, &prepared).await,
            Action::SpendAndCollect(prepared) => {
                self.spend_and_collect(visit, &prepared).await.map(answered)
            }
            Action::Deposit { terms, outputs } => self.deposit(visit, terms, outputs).await,
            Action::Check { hot, never_spent } => {
                self.check(visit, hot, never_spent).await.map(answered)
            }
            Action::Replay { request, after } => {
                self.replay(visit, &request, after).await.map(answered)
            }
            Action::Race(contenders) => self.race(visit, &contenders).await.map(answered),
            Action::Invalid(bytes) => self.offer_invalid(visit, bytes).await.map(answered),
        }
    }

    /// The member's way to every gateway, with its own first.
    fn gateways<'a>(&'a self, visit: Visit<'a>) -> Vec<&'a Wire> {
        visit.wallet.map_or_else(|| self.gateways.of(visit.member), |it| it.wires.iter().collect())
    }

    /// Has a sound request accepted.
    pub async fn spend(&self, visit: Visit<'_>, prepared: &Prepared) -> Result<Ending, Miss> {
        let (prepared, answer) = self.submit_current(visit, prepared).await?;
        expect(self.judge(&prepared, answer).await?, Fate::Accepted)?;
        let Request { inputs, terms, .. } = &*prepared.request;
        Ok(Ending::Answered { notes_in: inputs.notes().len(), notes_out: terms.outputs.len() })
    }

    async fn spend_and_collect(&self, visit: Visit<'_>, prepared: &Prepared) -> Result<(), Miss> {
        let prepared = &self.submit_current(visit, prepared).await?.0;
        sleep(LOST_ANSWER_DELAY).await;
        // Another gateway, if there is one, which cannot have kept anything.
        let mut gateways = self.gateways(visit);
        gateways.rotate_left(1);
        let collect = async |at: &Wire| at.ask(Endpoint::Collect, prepared.request.summary()).await;
        let issued = self.patience.insist(visit.ticket, &gateways, collect).await;
        let answer = self.record(&prepared.request, issued.map(Answer::Issued))?;
        expect(self.judge(prepared, answer).await?, Fate::Accepted)
    }

    async fn deposit(
        &self,
        visit: Visit<'_>,
        terms: Terms,
        outputs: OutputsName,
    ) -> Result<Ending, Miss> {
        let (seed, federation) = (self.setup.seed, &*self.federation);
        let (owner, claim) =
            (prepare::member_key(seed, visit.member), prepare::claim_key(seed, outputs));
        let amount = terms.issued().expect("a pattern is worth little");
        let transfers = prepare::deposit(federation, &owner, amount, claim.public());
        let pay = async |reserve: &HttpReserve| {
            let _socket = self.reserve_sockets.acquire().await;
            let unknown = |error: reserve::Error| Error::Unknown(error.to_string());
            reserve.transfer(transfers[0]).await.map_err(unknown)?;
            reserve.transfer(transfers[1]).await.map_err(unknown)
        };
        let id = self.patience.insist(visit.ticket, &[&self.reserve], pay).await?;

        let gateways = self.gateways(visit);
        let attest = async |at: &Wire| at.ask(Endpoint::AttestDeposit, id).await;
        loop {
            let attested: Certificate<Deposit> =
                self.patience.insist(visit.ticket, &gateways, attest).await?;
            let fact = attested.fact;
            let is_ours = (fact.transfer, fact.amount, fact.claim) == (id, amount, claim.public());
            let is_signed = self.is_signed(|it| attested.verify(it)).await;
            require(is_ours && is_signed, "the deposit was attested falsely")?;

            let (tag, word) = (prepare::tag_key(seed, outputs), attested.clone());
            let request = Request::deposit(federation.id(), word, &claim, terms.clone(), &tag);
            let ending = self.spend(visit, &Prepared { request: request.into(), outputs }).await;
            // Once a guardian has been added, the deposit must be attested anew.
            let is_outdated = || ready(!attested.verify(federation));
            if !matches!(ending, Err(Miss::Rejected(Rejection::UnattestedDeposit)))
                || !self.keysets.confirm(&self.setup, is_outdated).await
            {
                return ending;
            }
        }
    }

    pub async fn is_signed(&self, verify: impl Fn(&Federation) -> bool) -> bool {
        let is_true = || ready(each_size(&self.federation).any(|it| verify(&it)));
        self.keysets.confirm(&self.setup, is_true).await
    }

    async fn check(&self, visit: Visit<'_>, hot: Serial, never_spent: Serial) -> Result<(), Miss> {
        let just_spent = self.memory.next_accepted().await;
        let notes = just_spent.iter().flat_map(|request| request.inputs.notes());
        let just_spent: BTreeSet<_> = notes.map(|n| n.serial).take(READ_ITEMS_MAX - 2).collect();
        let serials: Vec<_> = just_spent.union(&[hot, never_spent].into()).copied().collect();

        let (asked_us, nonce) = (self.diary.now_us(), Nonce(rand::random()));
        let gateways = self.gateways(visit);
        let read = async |at: &Wire| at.ask(Endpoint::Check, (nonce, &serials)).await;
        let readings: Readings = self.patience.insist(visit.ticket, &gateways, read).await?;
        let read =
            || each_size(&self.federation).find_map(|it| readings.spent(&it, nonce, &serials));
        let mut spent = read();
        if spent.is_none() && self.keysets.confirm(&self.setup, || ready(read().is_some())).await {
            spent = read();
        }
        let believed: Vec<_> = serials.into_iter().zip(spent.iter().flatten().copied()).collect();
        // Whether the hot note was spent by then is for the history checker to say.
        let is_true = |(serial, spent): &(_, bool)| {
            *spent == just_spent.contains(serial) || *spent && *serial == hot
        };
        let is_true = believed.iter().all(is_true);
        self.diary.note(Event::Read { asked_us, believed, answers: readings.0 });
        require(spent.is_some(), "the answers to a read do not settle it")?;
        require(is_true, "a read is false, or older than a receipt")
    }

    async fn replay(
        &self,
        visit: Visit<'_>,
        again: &Prepared,
        after: Option<u64>,
    ) -> Result<(), Miss> {
        // Any earlier, it would be a race against an honest request.
        while after.is_some_and(|number| !self.memory.is_accepted(number)) {
            self.patience.wait(POLL_INTERVAL).await?;
        }
        let answer = self.submit(visit, &again.request).await?;
        expect(self.judge(again, answer).await?, Fate::Refused)
    }

    async fn race(&self, visit: Visit<'_>, contenders: &[Prepared]) -> Result<(), Miss> {
        let within = Duration::from_secs_f64(self.setup.workload.race.within_ms / 1000.0);
        let entries = self.federation.guardian_ids().cycle().skip(visit.entry.index());
        let contend = async |(prepared, entry): (&Prepared, _)| {
            let delay =
                within.mul_f64(self.setup.seed.rng("race", prepared.request.terms.tag).random());
            sleep(delay).await;
            let mut prepared = self.keysets.renew(prepared).unwrap_or_else(|| prepared.clone());
            loop {
                let request = prepared.request.clone();
                self.diary.note(Event::Sent { bytes: encode(&request), suspect: false });
                let submit = |at| Quorum::submit_via(at, request.clone(), Route::Exactly(entry));
                let answer =
                    self.patience.insist(visit.ticket, &[&self.direct.quorum], submit).await;
                let answer = self.record(&request, answer)?;
                match self.anew(&prepared, &answer) {
                    Some(renewed) => prepared = renewed,
                    None => return self.judge(&prepared, answer).await,
                }
            }
        };
        let mut winners = 0;
        for fate in join_all(contenders.iter().zip(entries).map(contend)).await {
            winners += usize::from(fate? == Fate::Accepted);
        }
        require(winners == 1, &format!("{winners} contenders won"))
    }

    async fn offer_invalid(&self, visit: Visit<'_>, bytes: Vec<u8>) -> Result<(), Miss> {
        match self.post(visit, bytes, true).await {
            Err(Miss::Rejected(_)) => Ok(()),
            Err(miss) => Err(miss),
            Ok(answer) => {
                self.diary.answer(&answer);
                require(is_retired(&answer), "it was given an outcome")
            }
        }
    }

    /// Submits `prepared` in the active keyset, and anew if that is retired before it is accepted.
    async fn submit_current(
        &self,
        visit: Visit<'_>,
        prepared: &Prepared,
    ) -> Result<(Prepared, Answer), Miss> {
        let mut prepared = self.keysets.renew(prepared).unwrap_or_else(|| prepared.clone());
        loop {
            let answer = self.submit(visit, &prepared.request).await?;
            match self.anew(&prepared, &answer) {
                Some(renewed) => prepared = renewed,
                None => return Ok((prepared, answer)),
            }
        }
    }

    /// `prepared` in a later keyset, if it was refused in one that a rotation has left behind.
    fn anew(&self, prepared: &Prepared, answer: &Answer) -> Option<Prepared> {
        if is_retired(answer) && self.keysets.renew(prepared).is_none() {
            self.keysets.move_on(prepared.outputs);
        }
        matches!(answer, Answer::Refused(_)).then(|| self.keysets.renew(prepared)).flatten()
    }

    async fn submit(&self, visit: Visit<'_>, request: &Arc<Request>) -> Result<Answer, Miss> {
        // A wallet may have a deposit attested anew, and the record would lack the bytes that it sent.
        let answer = match visit.wallet.filter(|_| !matches!(request.inputs, Inputs::Deposit(_))) {
            Some(wallet) => {
                self.diary.note(Event::Sent { bytes: encode(request), suspect: false });
                self.patience.persist(visit.ticket, || Box::pin(wallet.submit(request))).await
            }
            None => self.post(visit, encode(request), false).await,
        };
        self.record(request, answer)
    }

    async fn post(&self, visit: Visit<'_>, bytes: Vec<u8>, suspect: bool) -> Result<Answer, Miss> {
        let body = Bytes::copy_from_slice(&bytes);
        self.diary.note(Event::Sent { bytes, suspect });
        let post = async |at: &Wire, attempt| {
            let hints = Hints { first: Some(visit.entry), attempt };
            at.post(Endpoint::Submit, body.clone(), hints).await
        };
        self.patience.insist_counting(visit.ticket, &self.gateways(visit), post).await
    }

    fn record(&self, request: &Request, answer: Result<Answer, Miss>) -> Result<Answer, Miss> {
        match &answer {
            Ok(answer) => self.diary.answer(answer),
            // It is sent again with another attestation, or else counts as a miss.
            Err(Miss::Rejected(Rejection::UnattestedDeposit)) => {}
            Err(_) => self.diary.note(Event::GaveUp(request.id(self.federation.id()))),
        }
        answer
    }

    async fn judge(&self, prepared: &Prepared, answer: Answer) -> Result<Fate, Miss> {
        match answer {
            Answer::Issued(issued) => {
                let issued = Arc::new(issued);
                let verify = || self.verifier.verify(prepared, &issued);
                let is_valid = self.keysets.confirm(&self.setup, verify).await;
                require(is_valid, "the receipt or a signature is invalid")?;
                self.memory.accept(prepared, issued);
                Ok(Fate::Accepted)
            }
            Answer::Refused(refusal) => {
                let is_ours = refusal.fact.id == prepared.request.id(self.federation.id());
                let is_signed = self.is_signed(|it| refusal.verify(it)).await;
                require(is_ours && is_signed, "the refusal is invalid")?;
                Ok(Fate::Refused)
            }
        }
    }
}

fn is_retired(answer: &Answer) -> bool {
    matches!(answer, Answer::Refused(it) if it.fact.conflict == Conflict::KeysetRetired)
}

fn expect(fate: Fate, expected: Fate) -> Result<(), Miss> {
    let what = if fate == Fate::Accepted { "it was accepted" } else { "it was refused" };
    require(fate == expected, what)
}

pub fn require(holds: bool, otherwise: &str) -> Result<(), Miss> {
    holds.then_some(()).ok_or_else(|| Miss::Wrong(otherwise.into()))
}
