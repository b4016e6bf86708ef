//! What a session may use of this guardian's time and memory.
//!
//! A session pays for all that it asks, by the rules of [`fair`](harbormint_transport::fair) and at
//! the [prices](harbormint_protocol::price) of the protocol. It earns by requests that are accepted.
//! So a busy gateway seldom waits for its means, and all floods together get a fixed part of the cores.
//! A gateway that the operator has listed has earnings before it has brought anything. Any other
//! may [borrow](Resources::borrow) what its requests must reserve, until it has earned that.

use std::{
    collections::BTreeMap,
    net::IpAddr,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use commonware_runtime::{Error, IoBufs, Sink, Stream};
use futures::FutureExt;
use harbormint_crypto::ed25519::PublicKey;
use harbormint_runtime::{Link, Trust};
use harbormint_transport::{
    Holder, Permit, Quota,
    fair::{Allowance, Budget, Credit, Reservation, Size},
    peers::Links,
    price,
};
use tokio::sync::Notify;

use crate::{
    Runtime,
    limits::{
        ESTABLISHED_BALANCE_MIN, FRAME_HEADER_BYTES_MAX, FRAME_WEIGHT, LISTED_CREDIT,
        LOAN_FUND_PARTS, PLACE_BYTES, RESERVE_TIME_PER_SECOND, SESSION_BYTES_MAX,
    },
};

/// What all sessions share.
pub(crate) struct Commons {
    pub time: Budget,
    /// Apart, because calls to a reserve that is down take long to end.
    reserve: Budget,
    /// Apart, so that a flood which takes all the free time leaves it full.
    loans: Budget,
    /// For the sessions that are not established, and for those that are.
    memory: [Quota; 2],
    listed: Arc<Listed>,
}

/// Each listed gateway's credit, for each of a session's [allowances](Resources::allowances).
type Listed = BTreeMap<PublicKey, [Credit; 4]>;

/// One session's part. Each kind of work has an allowance of its own, so that a flood of one kind
/// through a gateway holds up no other.
pub(crate) struct Resources {
    /// Reading frames, what memory alone can answer, and replying.
    pub frames: Allowance,
    /// Verifying requests, and having them ordered.
    pub requests: Allowance,
    /// Reading the disk, signing again, and checking proofs.
    pub answers: Allowance,
    /// Asking the reserve.
    pub deposits: Allowance,
    pub holder: Holder,
    loans: Allowance,
    memory: [Quota; 2],
    listed: Arc<Listed>,
    has_earned: AtomicBool,
    is_exempt: AtomicBool,
    first_earning: Notify,
    /// Its connection, unless that is simulated.
    link: OnceLock<(Link, Links)>,
}

/// Has a frame paid for when it is announced, and counts its bytes until the next is asked for.
pub(crate) struct Metered<I> {
    stream: I,
    resources: Arc<Resources>,
    frame: Option<Permit>,
}

impl Commons {
    pub fn start(
        context: impl Runtime,
        time_per_second: Duration,
        gateways: &[PublicKey],
        memory: crate::Memory,
    ) -> Self {
        let budget = |name, per_second| {
            Budget::start(context.child(name), Size { per_second, burst: per_second })
        };
        let (time, reserve) =
            (budget("time", time_per_second), budget("reserve", RESERVE_TIME_PER_SECOND));
        let fund = Size {
            per_second: time_per_second / LOAN_FUND_PARTS,
            burst: time_per_second * LOAN_FUND_PARTS,
        };
        let loans = Budget::start(context.child("loans"), fund);
        let credit = || [&time, &time, &time, &reserve].map(|it| it.credit(LISTED_CREDIT));
        Self {
            listed: Arc::new(gateways.iter().map(|key| (*key, credit())).collect()),
            time,
            reserve,
            loans,
            memory: [(); 2].map(|()| Quota::new(memory.part(8, SESSION_BYTES_MAX))),
        }
    }

    pub fn enter(&self, address: IpAddr) -> Arc<Resources> {
        let [frames, requests, answers] = [(); 3].map(|()| self.time.allowance(address));
        let (deposits, memory) = (self.reserve.allowance(address), self.memory.clone());
        Arc::new(Resources {
            frames,
            requests,
            answers,
            deposits,
            holder: Holder::new(address),
            loans: self.loans.allowance(address),
            memory,
            listed: self.listed.clone(),
            has_earned: AtomicBool::new(false),
            is_exempt: AtomicBool::new(false),
            first_earning: Notify::new(),
            link: OnceLock::new(),
        })
    }
}

impl Resources {
    /// Gives the session its gateway's credit, if `client` is listed.
    pub fn identify(&self, client: PublicKey) {
        if let Some(credit) = self.listed.get(&client) {
            self.allowances().into_iter().zip(credit).for_each(|(it, credit)| it.draw_on(credit));
            self.allow_quic(Trust::Known);
            self.earn(Duration::ZERO);
        }
    }

    /// The connection may move to QUIC once the session is listed, or has brought an accepted request.
    pub fn attach(&self, sink: &impl Sink, links: &Links) {
        Link::of(sink).map(|link| self.link.set((link, links.clone())));
    }

    fn allow_quic(&self, trust: Trust) {
        self.link.get().inspect(|(link, links)| links.add_client(link, trust));
    }

    fn allowances(&self) -> [&Allowance; 4] {
        [&self.frames, &self.requests, &self.answers, &self.deposits]
    }

    /// Rewards the session for a request that has been accepted.
    pub fn earn(&self, reward: Duration) {
        self.allowances().into_iter().for_each(|allowance| allowance.earn(reward));
        self.link.get().inspect(|(link, _)| link.add_work());
        if !self.has_earned.swap(true, Relaxed) {
            self.first_earning.notify_one();
            self.allow_quic(Trust::Earned);
        }
    }

    /// Reserves `price` from the fund that all sessions share, if that has so much now.
    ///
    /// The reservation on an accepted request goes back, so honest sessions do not use the fund up.
    pub fn borrow(&self, price: Duration) -> Option<Reservation> {
        Some(self.loans.pay(price).now_or_never()?.into_reservation())
    }

    /// Returns once in a session's life, when it has brought its first accepted request.
    pub async fn first_earning(&self) {
        self.first_earning.notified().await;
    }

    /// Whether it has ever brought an accepted request. Its earnings may have faded to nothing.
    pub fn has_earned(&self) -> bool {
        self.has_earned.load(Relaxed)
    }

    /// Counts an accepted request to the weight of the session's source, in each of the two budgets.
    pub fn add_weight(&self) {
        self.frames.add_weight();
        self.deposits.add_weight();
    }

    /// Counts memory. Strangers who fill theirs throw out no session that is established.
    pub fn hold(&self, bytes: usize) -> Permit {
        let [others, established] = &self.memory;
        if self.frames.balance() >= ESTABLISHED_BALANCE_MIN {
            return established.take(&self.holder, PLACE_BYTES + bytes);
        }
        let place = others.take(&self.holder, 0);
        self.grow(&place, PLACE_BYTES + bytes);
        place
    }

    /// Counts more memory in one of its places.
    ///
    /// A gateway that is not established holds more than each of a crowd's many addresses. So a
    /// session that has ever earned is excused, or it would be the first to make way.
    pub fn grow(&self, place: &Permit, bytes: usize) {
        if !self.has_earned() || self.frames.balance() >= ESTABLISHED_BALANCE_MIN {
            place.grow(bytes);
        } else {
            place.grow_excused(bytes);
        }
    }

    /// Its frames are free from now on, since it is the operator's own worker.
    pub fn exempt(&self) {
        self.is_exempt.store(true, Relaxed);
        self.allow_quic(Trust::Known);
    }

    pub fn meter<I>(self: &Arc<Self>, stream: I) -> Metered<I> {
        Metered { stream, resources: self.clone(), frame: None }
    }

    #[cfg(test)]
    pub fn plenty() -> Arc<Self> {
        Self::with_memory(usize::MAX)
    }

    #[cfg(test)]
    pub fn with_memory(bytes: usize) -> Arc<Self> {
        let size = Size { per_second: Duration::from_secs(1), burst: Duration::from_secs(1) };
        let (budget, memory) = (Budget::new(size, || Duration::ZERO), Quota::new(bytes));
        let memory = [memory.clone(), memory];
        let [time, reserve, loans] = [(); 3].map(|()| budget.clone());
        Commons { time, reserve, loans, memory, listed: Arc::default() }.enter([10, 0, 0, 1].into())
    }
}

impl<I: Stream> Stream for Metered<I> {
    async fn recv(&mut self, len: usize) -> Result<IoBufs, Error> {
        self.frame = None;
        if len > FRAME_HEADER_BYTES_MAX && !self.resources.is_exempt.load(Relaxed) {
            drop(self.resources.frames.pay(price::bytes(len)).await);
            self.frame = Some(self.resources.hold(len * FRAME_WEIGHT));
        }
        self.stream.recv(len).await
    }

    fn peek(&self, max_len: usize) -> &[u8] {
        self.stream.peek(max_len)
    }
}
