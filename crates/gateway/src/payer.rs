//! Has each member pay for what its calls may cost the guardians.
//!
//! To a guardian, a gateway is one client, which can spend what its members' accepted requests have
//! earned it. If a few members could spend all that on forgeries or reads, the rest would starve. So
//! the gateway shares it out by the [same rule](harbormint_transport::fair) as a guardian does.
//!
//! A wallet's connection ends with its payment, and leaves its earnings unspent. So accepted requests
//! also top up the budgets that all share, which thus grow with the load as the guardians' do.

#[cfg(test)]
mod crowds;
mod reads;

use std::{
    net::{IpAddr, SocketAddr},
    num::NonZeroUsize,
    pin::pin,
    sync::Arc,
    time::Duration,
};

use harbormint_client::{Answer, Error, Readings, Runtime};
use harbormint_protocol::{Rejection, Request, limits::READ_ITEMS_MAX, price};
use harbormint_transport::{
    Holder, Quota,
    fair::{Allowance, Budget, Payment, Reservation, Rewarded, Size},
};
use tokio::time::timeout;

use crate::limits::{
    BUSY, HOLD, QUESTION_WORK_MAX, QUESTIONS_BUDGET, QUESTIONS_WAITING_MAX, REQUESTS_BUDGET,
    SCREEN_TIME_PER_CORE, SHORT_READ_ITEMS_MAX,
};

/// What members may have the guardians do without having earned it.
pub struct Budgets {
    /// The gateway's own cores, and not the guardians'.
    screen: Budget,
    requests: Budget,
    /// For each [`Kind`], with the room for those that stay unanswered.
    questions: [(Budget, Quota); 4],
}

/// The kinds of question. They bring nothing new to the ledger, and none holds up another.
#[derive(Clone, Copy)]
pub enum Kind {
    /// For the shares of a request, again.
    Collect,
    /// For the reserve's word, which may be long in coming.
    Deposit,
    Other,
    /// A page of restore notices, or a few serials or tags. Wallets ask these before each payment.
    ShortRead,
}

/// One member's connection.
#[derive(Clone)]
pub struct Payer {
    pub address: IpAddr,
    /// For the gateway's own time.
    http: Allowance,
    screen: Allowance,
    /// Apart, so that a flood of one kind holds up no other.
    requests: Allowance,
    questions: [Allowance; 4],
    budgets: Arc<Budgets>,
}

impl Budgets {
    pub fn start(context: impl Runtime, screen_cores: NonZeroUsize) -> Arc<Self> {
        let per_second = SCREEN_TIME_PER_CORE * screen_cores.get() as u32;
        let requests =
            Size { burst: REQUESTS_BUDGET.burst * screen_cores.get() as u32, ..REQUESTS_BUDGET };
        let questions = [
            ("collects", QUESTIONS_BUDGET),
            ("deposits", QUESTIONS_BUDGET),
            ("questions", QUESTIONS_BUDGET),
            ("reads", requests),
        ];
        Arc::new(Self {
            screen: Budget::start(context.child("screen"), Size { per_second, burst: per_second }),
            requests: Budget::start(context.child("requests"), requests),
            questions: questions.map(|(name, size)| {
                (Budget::start(context.child(name), size), Quota::new(QUESTIONS_WAITING_MAX))
            }),
        })
    }

    pub fn payer(self: &Arc<Self>, address: SocketAddr, http: &Allowance) -> Payer {
        let address = address.ip();
        let [screen, requests] = [&self.screen, &self.requests].map(|it| it.allowance(address));
        let questions = self.questions.each_ref().map(|(it, _)| it.allowance(address));
        Payer { address, http: http.clone(), screen, requests, questions, budgets: self.clone() }
    }
}

impl Payer {
    /// Pays for a question, and has it asked.
    ///
    /// A guardian answers all of a gateway's questions in one line. So the payment runs until the
    /// answer comes, and a flood waits here, where members are told apart.
    pub async fn ask<T>(
        &self,
        kind: Kind,
        price: Duration,
        question: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let payment = pay(&self.questions[kind as usize], price).await?;
        self.await_answer(kind, Some(payment), question).await
    }

    /// Pays for a read of so many serials or tags, and has it asked.
    pub async fn look_up(
        &self,
        items: usize,
        read: impl Future<Output = Result<Readings, Error>>,
    ) -> Result<Readings, Error> {
        let price = price_of_reading(items)?;
        match items {
            ..=SHORT_READ_ITEMS_MAX => self.short_read(price, read).await,
            _ => self.ask(Kind::Other, price, read).await,
        }
    }

    /// Reserves what a read may cost, has it asked, and gives back what the guardians did not need.
    ///
    /// Most take no disk, and so stand in no line. They do not count as running, or the round trip to
    /// the guardians would limit their rate.
    pub async fn short_read(
        &self,
        at_worst: Duration,
        read: impl Future<Output = Result<Readings, Error>>,
    ) -> Result<Readings, Error> {
        let allowance = &self.questions[Kind::ShortRead as usize];
        let mut reservation = pay(allowance, at_worst).await?.into_reservation();
        let read = async {
            let readings = read.await;
            // The member is not to blame for an error.
            drop(reservation.split_off(readings.as_ref().map_or(Duration::ZERO, reads::cost)));
            reservation.refund();
            readings
        };
        self.await_answer(Kind::ShortRead, None, read).await
    }

    /// A question that takes long ends its `payment`, and takes a place among the unanswered.
    async fn await_answer<T>(
        &self,
        kind: Kind,
        payment: Option<Payment>,
        question: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let ((_, unanswered), mut question) =
            (&self.budgets.questions[kind as usize], pin!(question));
        if let Ok(answer) = timeout(QUESTION_WORK_MAX, &mut question).await {
            return answer;
        }
        drop(payment);
        let holder = Holder::new(self.address);
        let _permit = unanswered.take(&holder, 1);
        tokio::select! {
            answer = question => answer,
            () = holder.evicted() => Err(BUSY),
        }
    }

    /// Reserves what it takes to find that `request` is forged, and has it verified.
    ///
    /// Returns the part that a sound request takes too, which stays reserved until it is
    /// [accepted](Self::submit). Otherwise an old one could fill the screen's cores for nothing.
    pub async fn screen(
        &self,
        request: &Request,
        verify: impl Future<Output = Result<(), Error>>,
    ) -> Result<Reservation, Error> {
        let payment = pay(&self.screen, price::reservation(request)).await?;
        verify.await?;
        let mut reservation = payment.into_reservation();
        let verifying = reservation.split_off(price::reward(request));
        reservation.refund();
        Ok(verifying)
    }

    /// Reserves what `request` would cost if it came to nothing, and has it submitted.
    ///
    /// A member that hangs up forfeits its reservation, since a forger would not wait for the verdict.
    pub async fn submit(
        &self,
        request: &Request,
        guardians: usize,
        rewarded: &Rewarded,
        screened: Option<Reservation>,
        submit: impl Future<Output = Result<Answer, Error>>,
    ) -> Result<Answer, Error> {
        let reservation =
            pay(&self.requests, at_worst(request, guardians)).await?.into_reservation();
        let answer = submit.await;
        match &answer {
            Ok(Answer::Issued(issued)) if rewarded.is_first(issued.receipt.fact.position.0) => {
                screened.into_iter().chain([reservation]).for_each(Reservation::refund);
                let reward = price::reward(request);
                [&self.http, &self.screen, &self.requests]
                    .into_iter()
                    .chain(&self.questions)
                    .for_each(|it| it.earn(reward));
                self.budgets.requests.top_up(reward);
                self.budgets.questions[Kind::ShortRead as usize].0.top_up(reward);
                // Earnings are a connection's, and a proxy keeps opening new ones.
                self.http.add_weight();
            }
            // The member is not to blame for these.
            Err(
                Error::Busy { .. } | Error::PayoutsBacklogged | Error::Paused | Error::Unknown(_),
            ) => reservation.refund(),
            Ok(_) | Err(Error::Rejected(_)) => {}
        }
        answer
    }
}

/// A read of so many serials or tags, if each is on the disk.
pub fn price_of_reading(items: usize) -> Result<Duration, Rejection> {
    let price = || price::QUERY + price::PAGE * items as u32;
    (items <= READ_ITEMS_MAX).then(price).ok_or(Rejection::TooManyItems)
}

/// What a request that comes to nothing costs each guardian, on average.
///
/// It is a forgery, which one of them must find in a shared batch. Or it is old, and each reads a
/// page for every key and may sign it again.
fn at_worst(request: &Request, guardians: usize) -> Duration {
    let forged = (price::reservation(request) + price::SEARCH) / guardians as u32;
    let pages = price::PAGE * (request.inputs.notes().len() as u32 + 1);
    forged.max(pages + price::shares(&request.terms))
}

async fn pay(allowance: &Allowance, price: Duration) -> Result<Payment, Error> {
    timeout(HOLD, allowance.pay(price)).await.map_err(|_| BUSY)
}

#[cfg(test)]
mod tests {
    use std::{
        cell::RefCell,
        future::{pending, ready},
        sync::atomic::{AtomicU64, Ordering::Relaxed},
    };

    use commonware_runtime::{Runner, Supervisor, deterministic};
    use futures::{
        FutureExt,
        executor::block_on,
        future::{join_all, select},
    };
    use harbormint_client::Issued;
    use harbormint_protocol::{
        Acceptance, Inputs, KeysetId, Position, Receipt, RequestId, Tag, Terms,
    };

    use super::*;

    const EARNED: Duration = Duration::from_secs(1);

    /// Runs `test` with a member and a small request. The budgets' clock stands still, so a busy
    /// machine changes nothing.
    fn with_member<T>(test: impl FnOnce(Payer, Request) -> T) -> T {
        let timers = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let _timers = timers.enter();
        deterministic::Runner::default().start(async |context| {
            let budgets = Budgets::start(context.child("all"), NonZeroUsize::MIN);
            let address = SocketAddr::from(([10, 0, 0, 1], 1));
            let payer = budgets.payer(address, &budgets.requests.allowance(address.ip()));
            [&payer.screen, &payer.requests].iter().for_each(|it| it.earn(EARNED));

            let (tag, keyset) = (Tag([0; 32]), KeysetId([0; 8]));
            let terms = Terms { tag, keyset, outputs: Vec::new(), payout: None };
            test(payer, Request { inputs: Inputs::Notes(Vec::new()), terms, witnesses: vec![] })
        })
    }

    /// What a request's `ending` costs a member, at a mint of seven. One that is not ready at once
    /// is hung up on.
    fn lost_by(ending: impl Future<Output = Result<Answer, Error>>) -> Duration {
        with_member(|payer, request| {
            payer.submit(&request, 7, &Rewarded::default(), None, ending).now_or_never();
            EARNED - payer.requests.balance()
        })
    }

    #[test]
    fn a_sound_request_that_is_not_accepted_pays_for_its_screening() {
        with_member(|payer, request| {
            payer.screen(&request, ready(Ok(()))).now_or_never();
            assert_eq!(EARNED - payer.screen.balance(), price::reward(&request));
        });
    }

    /// How many of a crowd's 1,000 calls are served before the 10 of a new connection are, if its
    /// address has had a request accepted.
    fn ahead_of_a_member(rewarded: &Rewarded) -> usize {
        const PRICE: Duration = Duration::from_millis(1);
        let nanoseconds = Arc::new(AtomicU64::new(0));
        let (clock, size) = (nanoseconds.clone(), Size { per_second: 1_000 * PRICE, burst: PRICE });
        let http = Budget::new(size, move || Duration::from_nanos(clock.load(Relaxed)));
        let member = with_member(|payer, request| {
            let fact = Acceptance { id: RequestId([0; 32]), position: Position(1), payout: None };
            let issued = Issued { receipt: Receipt::new(fact, vec![]), signatures: vec![] };
            let payer = Payer { http: http.allowance(payer.address), ..payer };
            payer
                .submit(&request, 7, rewarded, None, ready(Ok(Answer::Issued(issued))))
                .now_or_never();
            payer.address
        });

        let (crowd, served) =
            ((0..100).map(|host| IpAddr::from([10, 0, 1, host])), RefCell::new(vec![]));
        let calls = crowd.chain([member]).flat_map(|it| [it; 10]).map(async |address| {
            drop(http.allowance(address).pay(PRICE).await);
            served.borrow_mut().push(address);
        });
        // Time passes only while the budget waits for it.
        let run = http.run(|time| ready(nanoseconds.fetch_add(time.as_nanos() as u64, Relaxed)));
        block_on(select(join_all(calls), pin!(run)));
        served.take().iter().rposition(|it| *it == member).unwrap() - 9
    }

    #[test]
    fn an_accepted_request_is_merit_in_http_and_its_retry_is_none() {
        let rewarded = Rewarded::default();
        let [first, retry] = [(); 2].map(|()| ahead_of_a_member(&rewarded));
        assert!(first < 200 && retry > 800, "{first} and {retry} calls came first");
    }

    #[test]
    fn hanging_up_costs_as_much_as_a_forgery_and_a_busy_mint_nothing() {
        let forged = lost_by(ready(Err(Error::Rejected(Rejection::ForgedNote))));
        assert!(forged >= price::SEARCH / 7);
        assert_eq!(lost_by(pending()), forged);
        assert_eq!(lost_by(ready(Err(BUSY))), Duration::ZERO);
    }
}
