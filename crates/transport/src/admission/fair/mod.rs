//! Shares a server's time among its clients, so that none can crowd out the rest.
//!
//! All that a client can ask has a price, which is the time that it may take. The client pays
//! beforehand, in one of two ways.
//!
//! - **From what it has earned** by useful work. That never waits. Earnings fade within seconds, so
//!   a client can spend only in proportion to what it has lately brought, and cannot save for a flood.
//! - **From the [`Budget`]** that all share. That refills at a fixed rate, which is all that floods
//!   can take. Those who wait for it are served fairly: by address, and within one by connection.
//!   Addresses are cheap, so up to half goes by *weight*: how much useful work a source has lately brought.
//!
//! A client that the operator has listed has [credit](Budget::credit): earnings that it need not work for.
//!
//! Nobody is suspected or refused. This module does not know what is being paid for.

mod queue;
mod rewarded;
#[cfg(test)]
mod tests;
mod waiters;
mod weights;

use std::{
    convert::Infallible,
    net::IpAddr,
    pin::pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use commonware_macros::select;
use commonware_runtime::{Clock, Spawner};
use commonware_utils::sync::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    task::coop::consume_budget,
};

pub use super::bucket::Size;
use super::{
    bucket::{TokenBucket, nanoseconds, scale},
    source::Source,
};
use crate::limits::{EARNINGS_LIFE, RUNNING_PARTS};
pub use rewarded::Rewarded;
use waiters::{Flows, Waiters};
use weights::Weights;

/// The time that a server gives away. Clones share it.
#[derive(Clone)]
pub struct Budget(Arc<Shared>);

/// One connection's means of paying. Clones share it.
#[derive(Clone)]
pub struct Allowance(Arc<Account>);

/// Earnings that outlast a connection, and tend to a floor instead of fading away. Clones share them.
#[derive(Clone)]
pub struct Credit(Arc<Mutex<Earnings>>);

/// Paid work that is under way.
///
/// A budget pays for only so much at a time, so a slow disk or processor builds no queue of free
/// work. Keep this until the work is done.
#[must_use]
pub struct Payment {
    reservation: Reservation,
    /// Its part of the budget's running work.
    running: Duration,
}

/// A price that may yet be given back. Dropping it forfeits it.
pub struct Reservation {
    payer: Allowance,
    amount: Duration,
    /// How much of that came from earnings. The rest is the budget's.
    earned: Duration,
}

/// One piece of a source's weight, which it loses when this is dropped.
#[must_use]
pub struct Standing(Budget, Source);

struct Shared {
    size: Size,
    /// How much work may be under way.
    running_max: Duration,
    /// The time since some fixed moment.
    now: Box<dyn Fn() -> Duration + Send + Sync>,
    state: Mutex<State>,
    /// Apart from the state, so that useful work does not wait for a lock that floods take.
    weights: Mutex<Weights>,
    /// Tells [`Budget::run`] that it may have something to do.
    changed: Notify,
    spent_ns: AtomicU64,
}

#[derive(Default)]
struct State {
    bucket: TokenBucket,
    running: Duration,
    waiting: Waiters<(Allowance, oneshot::Sender<Payment>)>,
}

struct Account {
    budget: Budget,
    flows: Flows,
    earnings: Mutex<Earnings>,
    /// Once set, it takes the place of `earnings`.
    credit: OnceLock<Credit>,
    earned: Notify,
    /// How many of its payments wait for the budget.
    waiting: AtomicU64,
    right_of_way: Mutex<RightOfWay>,
}

#[derive(Default)]
struct RightOfWay {
    left: Duration,
    used: Duration,
}

#[derive(Default)]
struct Earnings {
    balance: Duration,
    /// Reservations from the budget that came back while it waited. They pay, but are no earnings.
    kept: Duration,
    as_of: Duration,
    /// The balance tends to this, from above or below.
    floor: Duration,
}

/// Gives up a place in the queue when dropped.
struct Waiting<'a>(&'a Account, u64);

impl Budget {
    /// A budget whose time is a commonware runtime's, served by a task of its own.
    pub fn start(context: impl Clock + Spawner, size: Size) -> Self {
        let (clock, start) = (Arc::new(context.child("clock")), context.current());
        let budget =
            Self::new(size, move || clock.current().duration_since(start).unwrap_or_default());
        let served = budget.clone();
        context.spawn(|clock| async move { served.run(|time| clock.sleep(time)).await });
        budget
    }

    /// A budget that pays those who wait only while [`Self::run`] is polled.
    pub fn new(size: Size, now: impl Fn() -> Duration + Send + Sync + 'static) -> Self {
        Self::with_running_parts(size, RUNNING_PARTS, now)
    }

    /// The same, with work under way for one part in `parts` of what it gives in a second.
    pub(crate) fn with_running_parts(
        size: Size,
        parts: u32,
        now: impl Fn() -> Duration + Send + Sync + 'static,
    ) -> Self {
        let (state, weights, changed, spent_ns) = Default::default();
        Self(Arc::new(Shared {
            size,
            running_max: size.per_second / parts,
            now: Box::new(now),
            state,
            weights,
            changed,
            spent_ns,
        }))
    }

    /// The allowance of a new connection from `address`. It has earned nothing.
    pub fn allowance(&self, address: IpAddr) -> Allowance {
        let (flows, (earnings, credit, earned, waiting, right_of_way)) =
            (Flows::new(Source::from(address)), Default::default());
        Allowance(Arc::new(Account {
            budget: self.clone(),
            flows,
            earnings,
            credit,
            earned,
            waiting,
            right_of_way,
        }))
    }

    /// Earnings that stand at `floor` from the start, and come back to it as fast as others fade.
    pub fn credit(&self, floor: Duration) -> Credit {
        let as_of = (self.0.now)();
        Credit(Arc::new(Mutex::new(Earnings {
            balance: floor,
            floor,
            as_of,
            ..Earnings::default()
        })))
    }

    /// Gives it `amount` beyond its rate, but not beyond its burst.
    pub fn top_up(&self, amount: Duration) {
        self.0.update(|state| state.bucket.refund(self.0.size, amount));
    }

    /// How many payments wait for it.
    pub fn waiting(&self) -> usize {
        self.0.state.lock().waiting.len()
    }

    /// All that it has ever paid, refunds not counted.
    pub fn spent(&self) -> Duration {
        Duration::from_nanos(self.0.spent_ns.load(Relaxed))
    }

    /// Pays those who wait, in turn.
    pub async fn run<F: Future>(&self, sleep: impl Fn(Duration) -> F) -> Infallible {
        let shared = &*self.0;
        loop {
            // In a flood there is always somebody to pay, and a server accepts connections in this task too.
            consume_budget().await;
            let next = {
                let state = &mut *shared.state.lock();
                match state.waiting.next_price().and_then(|it| shared.time_until_able(state, it)) {
                    Some(Duration::ZERO) => {
                        let ((payer, reply), price) = state.waiting.pop().expect("one waits");
                        Ok((reply, shared.grant(state, payer, price)))
                    }
                    wait => Err(wait),
                }
            };
            match next {
                // The payer may have left this instant, and a payment locks the state when dropped.
                Ok((reply, payment)) => drop(reply.send(payment)),
                Err(None) => shared.changed.notified().await,
                Err(Some(wait)) => select! {
                    _ = sleep(wait) => {},
                    () = shared.changed.notified() => {},
                },
            }
        }
    }
}

impl Shared {
    /// How long it is until `price` can be paid. `None` while too much work is running.
    ///
    /// A full budget pays any price. Work must leave as much room as it takes, so that dear work
    /// never shuts out cheaper.
    fn time_until_able(&self, state: &State, price: Duration) -> Option<Duration> {
        (state.running + 2 * self.weight(price) <= self.running_max)
            .then(|| state.bucket.wait(self.size, price, (self.now)()))
    }

    /// What work counts as while it runs.
    fn weight(&self, price: Duration) -> Duration {
        price.min(self.running_max / 4)
    }

    fn grant(&self, state: &mut State, payer: Allowance, price: Duration) -> Payment {
        self.spend(state, price);
        let running = self.weight(price);
        state.running += running;
        Payment {
            reservation: Reservation { payer, amount: price, earned: Duration::ZERO },
            running,
        }
    }

    fn spend(&self, state: &mut State, amount: Duration) {
        state.bucket.take(self.size, amount, (self.now)());
        self.spent_ns.fetch_add(nanoseconds(amount), Relaxed);
    }

    fn update(&self, change: impl FnOnce(&mut State)) {
        let state = &mut *self.state.lock();
        change(state);
        if state.waiting.len() > 0 {
            self.changed.notify_one();
        }
    }
}

impl Allowance {
    /// Pays from earnings, or else waits for the budget. Cancelling the wait costs only the turn.
    pub async fn pay(&self, price: Duration) -> Payment {
        let mut earned = pin!(self.0.earned.notified());
        if let Some(payment) = self.pay_at_once(price) {
            return payment;
        }
        let (shared, (reply, mut granted)) = (&*self.0.budget.0, oneshot::channel());
        let _waiting = {
            let state = &mut *shared.state.lock();
            if state.waiting.len() == 0
                && shared.time_until_able(state, price) == Some(Duration::ZERO)
            {
                return shared.grant(state, self.clone(), price);
            }
            self.0.waiting.fetch_add(1, Relaxed);
            let flows = &self.0.flows;
            let weight = shared.weights.lock().of(flows.source());
            Waiting(&self.0, state.waiting.push(flows, weight, price, (self.clone(), reply)))
        };
        shared.changed.notify_one();
        loop {
            select! {
                payment = &mut granted => return payment.expect("only we give up our place"),
                () = &mut earned => earned.set(self.0.earned.notified()),
            }
            if let Some(payment) = self.pay_at_once(price) {
                return payment;
            }
        }
    }

    /// Whether a payment from the budget would wait for its source's other work, and not only for its turn.
    pub(crate) fn has_busy_source(&self) -> bool {
        self.0.budget.0.state.lock().waiting.is_ahead(&self.0.flows)
    }

    /// Pays from earnings or by [right of way](Self::give_right_of_way), if either is enough.
    pub(crate) fn pay_at_once(&self, price: Duration) -> Option<Payment> {
        let earned = self.with_earnings(|Earnings { balance, kept, .. }| {
            let earned = price.saturating_sub(*kept);
            *balance = balance.checked_sub(earned)?;
            *kept -= price - earned;
            Some(earned)
        });
        let earned = earned.or_else(|| self.pay_out_of_turn(price).then_some(Duration::ZERO))?;
        let reservation = Reservation { payer: self.clone(), amount: price, earned };
        Some(Payment { reservation, running: Duration::ZERO })
    }

    fn pay_out_of_turn(&self, price: Duration) -> bool {
        let (shared, mut right) = (&*self.0.budget.0, self.0.right_of_way.lock());
        let Some(left) = right.left.checked_sub(price) else { return false };
        let state = &mut *shared.state.lock();
        // It leaves enough for the next in the queue, who may be waiting for the budget itself.
        let needed = price + state.waiting.next_price().unwrap_or_default();
        let is_there = state.bucket.wait(shared.size, needed, (shared.now)()).is_zero();
        if is_there {
            shared.spend(state, price);
            *right = RightOfWay { left, used: right.used + price };
        }
        is_there
    }

    /// While the budget has time left, so much of its payments need not wait for others' work to end.
    pub(crate) fn give_right_of_way(&self, amount: Duration) {
        self.0.right_of_way.lock().left = amount;
    }

    /// What is left of that.
    pub(crate) fn right_of_way(&self) -> Duration {
        self.0.right_of_way.lock().left
    }

    /// Gives the budget back what it has paid by right of way.
    pub(crate) fn refund_right_of_way(&self) {
        let amount = std::mem::take(&mut self.0.right_of_way.lock().used);
        Reservation { payer: self.clone(), amount, earned: Duration::ZERO }.refund();
    }

    /// Pays from earnings alone, if at least `rest` is left of them afterwards.
    pub fn pay_leaving(&self, price: Duration, rest: Duration) -> Option<Reservation> {
        self.with_earnings(|Earnings { balance, .. }| {
            *balance = balance.checked_sub(price).filter(|left| *left >= rest)?;
            Some(Reservation { payer: self.clone(), amount: price, earned: price })
        })
    }

    /// Pays for what has been done already, at once. The connection's next turn comes so much later.
    pub fn charge(&self, cost: Duration) {
        if self.pay_at_once(cost).is_none() {
            let shared = &*self.0.budget.0;
            let state = &mut *shared.state.lock();
            shared.spend(state, cost);
            state.waiting.charge(&self.0.flows, cost);
        }
    }

    /// Rewards the connection for useful work.
    pub fn earn(&self, amount: Duration) {
        self.with_earnings(|it| it.balance += amount);
        self.0.earned.notify_waiters();
    }

    /// From now on it pays from `credit`, and earns into it. That must be of the same budget.
    pub fn draw_on(&self, credit: &Credit) {
        self.0.credit.get_or_init(|| credit.clone());
        self.0.earned.notify_waiters();
    }

    /// Counts one piece of useful work to the weight of the connection's source.
    pub fn add_weight(&self) {
        self.0.budget.0.weights.lock().add(self.0.flows.source());
    }

    /// The same for a server that knows who its useful clients are, and counts no work.
    pub fn standing(&self) -> Standing {
        self.add_weight();
        Standing(self.0.budget.clone(), self.0.flows.source())
    }

    /// Returns once its balance is at least `amount`.
    pub async fn has_earned(&self, amount: Duration) {
        loop {
            let earned = self.0.earned.notified();
            if self.balance() >= amount {
                return;
            }
            earned.await;
        }
    }

    /// What is left of its earnings.
    pub fn balance(&self) -> Duration {
        self.with_earnings(|it| it.balance)
    }

    fn with_earnings<T>(&self, change: impl FnOnce(&mut Earnings) -> T) -> T {
        let earnings = &mut *self.0.credit.get().map_or(&self.0.earnings, |it| &it.0).lock();
        let Earnings { balance, kept, as_of, floor } = earnings;
        let now = (self.0.budget.0.now)();
        let passed = now.saturating_sub(std::mem::replace(as_of, now)).min(EARNINGS_LIFE);
        *balance -= scale(*balance, passed, EARNINGS_LIFE);
        *balance += scale(*floor, passed, EARNINGS_LIFE);
        *kept -= scale(*kept, passed, EARNINGS_LIFE);
        change(earnings)
    }
}

impl Payment {
    /// Takes up to `amount` of the price as a reservation, which may outlast the work.
    pub fn split_off(&mut self, amount: Duration) -> Reservation {
        self.reservation.split_off(amount)
    }

    /// Ends the work, and keeps all of the price as a reservation.
    pub fn into_reservation(mut self) -> Reservation {
        self.split_off(Duration::MAX)
    }
}

impl Drop for Payment {
    fn drop(&mut self) {
        if !self.running.is_zero() {
            self.reservation.payer.0.budget.0.update(|state| state.running -= self.running);
        }
    }
}

impl Reservation {
    /// Takes up to `amount` out of this reservation, as one of its own.
    pub fn split_off(&mut self, amount: Duration) -> Self {
        let amount = amount.min(self.amount);
        let earned = amount.min(self.earned);
        (self.amount, self.earned) = (self.amount - amount, self.earned - earned);
        Self { payer: self.payer.clone(), amount, earned }
    }

    /// Gives the price back to where it came from, and with it the turn that it took.
    ///
    /// A payer that is waiting to pay again keeps the budget's part for that. In a crowd it would otherwise
    /// queue anew for each reservation, and never get going.
    pub fn refund(self) {
        let (account, free) = (&*self.payer.0, self.amount - self.earned);
        if !self.earned.is_zero() {
            self.payer.earn(self.earned);
        }
        if free.is_zero() {
            return;
        }
        if account.waiting.load(Relaxed) > 0 {
            self.payer.with_earnings(|it| it.kept += free);
            return account.earned.notify_waiters();
        }
        let shared = &*account.budget.0;
        shared.update(|state| {
            state.bucket.refund(shared.size, free);
            state.waiting.refund(&account.flows, free);
        });
    }
}

impl Drop for Standing {
    fn drop(&mut self) {
        self.0.0.weights.lock().remove(self.1);
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.waiting.fetch_sub(1, Relaxed);
        self.0.budget.0.state.lock().waiting.remove(self.1);
    }
}
