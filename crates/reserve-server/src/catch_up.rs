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
    heard: SetOnce<()>,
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

    async fn compare_once(&self, mint: &Federation, asked: &Asked) {
        let (id, f, t, proxy) = (mint.id(), mint.f(), mint.t(), Proxy::default());
        let agree = |pins: Vec<Pin>| async move {
            self.work(move |book| book.meet_pins(id, (f, t), &pins), ()).await == Ok(true)
        };
        let ((), first) =
            tokio::join!(follow_guardians(mint, &proxy, GUARDIAN_PATIENCE), pins(mint, t));
        let count = first.len();
        if count > f {
            _ = asked.heard.set(());
        }
        // The first t may be f liars and a guardian that lags.
        if agree(first).await || count == t && agree(pins(mint, mint.n()).await).await {
            _ = asked.agreed.set(());
        }
        _ = asked.pins.set(());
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
        asked.amendments.get_or_init(|| self.compare_once(mint, asked)).await;
        // Guardians that the reserve cannot call bring their amendments themselves.
        let is_heard = asked.heard.initialized() || self.known.count(mint.id()) > mint.f();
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
        let lacking = pins.iter().map(lacks).sum::<Result<usize>>()?;
        if lacking > f {
            // The guardians of one mint must not stop another's members.
            if self.federations().count() == 1
                && !self.tables.is_copy()?
                && !self.tables.is_excused(mint)?
            {
                tracing::error!(%mint, "the journal lacks what guardians have pinned. {COPY_ADVICE}");
                self.become_copy()?;
            }
        } else if pins.len() - lacking >= t {
            return self.tables.end_excuse(mint).map(|()| true);
        }
        Ok(false)
    }
}

/// The pins of the first `count` guardians that answer.
async fn pins(mint: &Federation, count: usize) -> Vec<Pin> {
    let urls = mint.guardian_ids().zip(mint.roster());
    let calls: FuturesUnordered<_> = urls.map(|(id, it)| pin(mint, id, it.url)).collect();
    calls.filter_map(ready).take(count).collect().await
}

async fn pin(mint: &Federation, guardian: GuardianId, url: String) -> Option<Pin> {
    let (http, nonce) = (Proxy::default().client_for(&url).build().ok()?, Nonce(rand::random()));
    let call = http.get(format!("{}/pin/{nonce}", url.trim_end_matches('/')));
    let mut response = call.timeout(GUARDIAN_PATIENCE).send().await.ok()?;
    let bytes = read_body(&mut response, PIN_REPORT_BYTES_MAX).await.ok()??;
    decode::<PinReport>(&bytes).ok()?.open(mint, guardian, nonce)
}
