//! What the reserve asks each mint's guardians after a start, before it gives a verdict.
//!
//! The mint may have wound down meanwhile. And the folder may be old although it has its anchor, as
//! the image of a disk has, and the folder that a move leaves behind. The mint's pin shows that.

use std::{convert::Infallible, future::pending, sync::Arc};

use futures::{
    StreamExt,
    future::{join_all, ready},
    stream::FuturesUnordered,
};
use harbormint_client::amendments::follow_guardians;
use harbormint_protocol::{
    Account, Chain, Federation, FederationId, GuardianId, Nonce, Pin, PinReport, decode,
};
use harbormint_reserve::{
    Transfer,
    limits::{GUARDIAN_PATIENCE, PIN_REPORT_BYTES_MAX},
};
use harbormint_transport::{proxy::Proxy, read_body};
use rusqlite::Result;
use tokio::{
    sync::{OnceCell, SetOnce},
    time::sleep,
};

use crate::{book::Book, copies::COPY_ADVICE, server::Desk};

/// How far one mint's guardians have been asked.
#[derive(Clone, Default)]
pub(crate) struct Asked {
    pins: SetOnce<()>,
    agreed: SetOnce<()>,
    amendments: OnceCell<()>,
}

impl Desk {
    /// Holds the journal against each mint's pin, and again until enough guardians agree with it.
    pub async fn compare_pins(&self) -> Infallible {
        let compare = async |(mint, asked): (&Federation, &Asked)| {
            while !asked.agreed.initialized() {
                self.compare_once(mint, asked).await;
                sleep(GUARDIAN_PATIENCE).await;
            }
        };
        join_all(self.mints.iter().zip(&self.asked).map(compare)).await;
        pending().await
    }

    /// Returns how many guardians have answered.
    async fn compare_once(&self, mint: &Federation, asked: &Asked) -> usize {
        let (id, f, t, pins) = (mint.id(), mint.f(), mint.t(), pins(mint).await);
        let count = pins.len();
        if self.work(move |book| book.meet_pins(id, (f, t), &pins), ()).await == Ok(true) {
            _ = asked.agreed.set(());
        }
        _ = asked.pins.set(());
        count
    }

    /// Waits for the first comparison with each mint, whether or not its guardians have answered.
    pub async fn pins_compared(&self) {
        for asked in &self.asked {
            asked.pins.wait().await;
        }
    }

    /// If `account` is a mint's, its amendments, and whether the reserve would have heard of a later one.
    pub async fn amendments(&self, account: Account) -> Option<(FederationId, Arc<Chain>, bool)> {
        let mut mints = self.mints.iter().zip(&self.asked);
        let (mint, asked) = mints.find(|(it, _)| it.account() == account)?;
        let ask = || async {
            let proxy = Proxy::default();
            let follow = follow_guardians(mint, &proxy, GUARDIAN_PATIENCE);
            let ((), answers) = tokio::join!(follow, self.compare_once(mint, asked));
            // Guardians that the reserve cannot call bring their amendments themselves.
            (answers.max(self.known.count(mint.id())) > mint.f()).then_some(()).ok_or(())
        };
        let is_heard = asked.amendments.get_or_try_init(ask).await.is_ok();
        Some((mint.id(), mint.amendments(), is_heard))
    }
}

impl Book {
    /// Whether the answer to `deposit` depends on a wind-down that the reserve may have missed.
    pub fn needs_guardians(&self, mint: FederationId, deposit: &Transfer) -> Result<bool> {
        Ok(self.rows(mint)?.has_opened
            && !self.is_winding_down(deposit.to)
            && !self.tables.is_copy()?
            && self.recorded(deposit.id(&self.identity.public()))?.is_none())
    }

    /// Returns whether the guardians need not be asked again.
    fn meet_pins(&self, mint: FederationId, (f, t): (usize, usize), pins: &[Pin]) -> Result<bool> {
        let lacks = |pin: &Pin| self.tables.extends(pin.head).map(|it| usize::from(!it));
        if pins.iter().map(lacks).sum::<Result<usize>>()? > f {
            if !self.tables.is_copy()? && !self.tables.is_excused(mint)? {
                tracing::error!(%mint, "the journal lacks what guardians have pinned. {COPY_ADVICE}");
                self.become_copy()?;
            }
        } else if pins.len() >= t {
            return self.tables.end_excuse(mint).map(|()| true);
        }
        Ok(false)
    }
}

/// The pins of the first t guardians that answer.
async fn pins(mint: &Federation) -> Vec<Pin> {
    let urls = mint.guardian_ids().zip(mint.roster());
    let calls: FuturesUnordered<_> = urls.map(|(id, it)| pin(mint, id, it.url)).collect();
    calls.filter_map(ready).take(mint.t()).collect().await
}

async fn pin(mint: &Federation, guardian: GuardianId, url: String) -> Option<Pin> {
    let (http, nonce) = (Proxy::default().client_for(&url).build().ok()?, Nonce(rand::random()));
    let call = http.get(format!("{}/pin/{nonce}", url.trim_end_matches('/')));
    let mut response = call.timeout(GUARDIAN_PATIENCE).send().await.ok()?;
    let bytes = read_body(&mut response, PIN_REPORT_BYTES_MAX).await.ok()??;
    decode::<PinReport>(&bytes).ok()?.open(mint, guardian, nonce)
}
