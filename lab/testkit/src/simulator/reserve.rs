//! The reserve as guardians reach it: after a while, and not always.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use commonware_runtime::{Clock, deterministic};
use harbormint_protocol::{Approval, Bulletin, Eras, Excerpt, Link, Paid, Receipt, ReserveCursor};
use harbormint_reserve::{
    Board, Error, LinkReport, Minutes, RecordedTip, RecordedTips, Reserve, Subject, TipKeeper,
};
use harbormint_reserve_server::LocalReserve;

#[derive(Clone)]
pub struct RemoteReserve {
    pub local: LocalReserve,
    clock: Arc<deterministic::Context>,
    is_reachable: Arc<AtomicBool>,
}

const ONE_WAY_TIME: Duration = Duration::from_millis(15);

impl RemoteReserve {
    pub fn new(local: LocalReserve, clock: deterministic::Context) -> Self {
        Self { local, clock: Arc::new(clock), is_reachable: Arc::new(AtomicBool::new(true)) }
    }

    pub fn set_reachable(&self, is_reachable: bool) {
        self.is_reachable.store(is_reachable, Ordering::Relaxed);
    }

    /// The call may be lost on its way there, or its answer on the way back.
    async fn call<T>(&self, call: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        self.travel().await?;
        let answer = call.await;
        self.travel().await.and(answer)
    }

    async fn travel(&self) -> Result<(), Error> {
        self.clock.sleep(ONE_WAY_TIME).await;
        let is_reachable = self.is_reachable.load(Ordering::Relaxed);
        is_reachable.then_some(()).ok_or_else(|| Error::Unknown("it cannot be reached".into()))
    }
}

impl Reserve for RemoteReserve {
    async fn excerpt(&self, pin: ReserveCursor, subject: Subject) -> Result<Excerpt, Error> {
        self.call(self.local.excerpt(pin, subject)).await
    }

    async fn endorse(&self, bulletins: Vec<Bulletin>) -> Result<Paid, Error> {
        self.call(self.local.endorse(bulletins)).await
    }

    async fn present(&self, receipt: Receipt) -> Result<bool, Error> {
        self.call(self.local.present(receipt)).await
    }

    async fn latest_payouts(&self) -> Result<Vec<Receipt>, Error> {
        self.call(self.local.latest_payouts()).await
    }
}

impl TipKeeper for RemoteReserve {
    async fn record_tip(&self, row: RecordedTip) -> Result<(), Error> {
        self.call(self.local.record_tip(row)).await
    }

    async fn rows(&self) -> Result<RecordedTips, Error> {
        self.call(self.local.rows()).await
    }
}

impl Board for RemoteReserve {
    async fn approve(&self, approval: Approval) -> Result<(), Error> {
        self.call(self.local.approve(approval)).await
    }

    async fn remind(&self, eras: Eras) -> Result<(), Error> {
        self.call(self.local.remind(eras)).await
    }

    async fn amend(&self, link: Link, report: Option<LinkReport>) -> Result<u64, Error> {
        self.call(self.local.amend(link, report)).await
    }

    async fn link(&self, number: u64) -> Result<Option<Link>, Error> {
        self.call(self.local.link(number)).await
    }

    async fn minutes(&self) -> Result<Minutes, Error> {
        self.call(self.local.minutes()).await
    }
}
