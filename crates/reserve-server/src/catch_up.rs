//! What the reserve asks each mint's guardians after a start, before it gives a verdict.
//!
//! The mint may have wound down meanwhile. And the folder may be old although it has its anchor, as
//! the image of a disk has, and the folder that a move leaves behind. The mint's pin shows that.

use std::{collections::BTreeSet, convert::Infallible, future::pending, sync::Arc};

use futures::{
    StreamExt,
    future::{join_all, ready},
    stream::FuturesUnordered,
};
use harbormint_client::amendments::{follow, follow_guardians};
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
    sync::{SetOnce, watch},
    time::{sleep, timeout},
};

use crate::{book::Book, copies::COPY_ADVICE, server::Desk};

/// How far one mint's guardians have been asked.
#[derive(Default)]
pub(crate) struct Asked {
    pins: SetOnce<()>,
    heard: SetOnce<()>,
    agreed: SetOnce<()>,
    first_deposit: SetOnce<()>,
    for_first_deposit: SetOnce<()>,
    /// Who has stored its row since the start. A guardian does so only once it has caught up.
    serving: watch::Sender<BTreeSet<GuardianId>>,
}

impl Desk {
    /// Holds the journal against each mint's pin, and again until enough guardians agree with it.
    pub async fn compare_pins(&self) -> Infallible {
        let compare = async |(mint, asked): (&Federation, &Asked)| {
            let until_agreed = async {
                while !asked.agreed.initialized() || !asked.heard.initialized() {
                    self.compare_once(mint, asked).await;
                    sleep(GUARDIAN_PATIENCE).await;
                }
            };
            // Not in a handler, whose caller could hang up and have the next begin again.
            let for_first_deposit = async {
                asked.first_deposit.wait().await;
                self.compare_once(mint, asked).await;
                _ = asked.for_first_deposit.set(());
            };
            // Guardians that the reserve cannot call have brought their links before their rows.
            // Those of an earlier release may not have, so it tries all the same.
            let once_serving = async {
                _ = asked.serving.subscribe().wait_for(|it| it.len() > mint.f()).await;
                self.compare_once(mint, asked).await;
                _ = asked.heard.set(());
            };
            tokio::join!(until_agreed, for_first_deposit, once_serving);
        };
        join_all(self.mints.iter().zip(&self.asked).map(compare)).await;
        pending().await
    }

    async fn compare_once(&self, mint: &Federation, asked: &Asked) {
        let (id, f, t, proxy) = (mint.id(), mint.f(), mint.t(), Proxy::default());
        let agree = |pins: Vec<Pin>| async move {
            self.work(move |book| book.meet_pins(id, (f, t), &pins), ()).await == Ok(true)
        };
        let moves = follow_guardians(mint, &proxy, GUARDIAN_PATIENCE);
        let ((), first, is_heard) = tokio::join!(moves, pins(mint, t), hear(mint));
        let count = first.len();
        // The first t may be f liars and a guardian that lags.
        if agree(first).await || count == t && agree(pins(mint, mint.n()).await).await {
            _ = asked.agreed.set(());
        }
        if is_heard {
            _ = asked.heard.set(());
        }
        _ = asked.pins.set(());
    }

    /// Notes that `guardian` itself has stored its row.
    pub fn note_serving(&self, mint: &Federation, guardian: GuardianId) {
        if let Some((_, asked)) = self.mint_at(mint.account()) {
            asked.serving.send_if_modified(|it| it.insert(guardian));
        }
    }

    fn mint_at(&self, account: Account) -> Option<(&Federation, &Asked)> {
        self.mints.iter().zip(&self.asked).find(|(it, _)| it.account() == account)
    }

    /// Waits for the first comparison with each mint, whether or not its guardians have answered.
    pub async fn pins_compared(&self) {
        for asked in &self.asked {
            asked.pins.wait().await;
        }
    }

    /// If `account` is a mint's, its amendments, and whether the reserve would have heard of a later one.
    pub async fn amendments(&self, account: Account) -> Option<(FederationId, Arc<Chain>, bool)> {
        let (mint, asked) = self.mint_at(account)?;
        _ = asked.first_deposit.set(());
        if asked.serving.borrow().len() > mint.f() {
            asked.heard.wait().await;
        }
        asked.for_first_deposit.wait().await;
        // Before the chain is read, which may grow in between.
        let is_heard = asked.heard.initialized();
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

/// Returns whether more than f guardians have shown all their links after they had caught up.
async fn hear(mint: &Federation) -> bool {
    let ask = async |guardian: GuardianId, url: String| {
        // An earlier release shows its pin and its links while it is behind, but gives no report.
        get(&url, "report", Nonce(rand::random())).await?;
        pin(mint, guardian, url.clone()).await?;
        follow(mint, &url, &Proxy::default()).await.ok()
    };
    let urls = mint.guardian_ids().zip(mint.roster());
    let calls: FuturesUnordered<_> =
        urls.map(|(id, it)| timeout(GUARDIAN_PATIENCE, ask(id, it.url))).collect();
    calls.filter_map(|it| ready(it.ok().flatten())).take(mint.t()).count().await > mint.f()
}

/// The pins of the first `count` guardians that answer.
async fn pins(mint: &Federation, count: usize) -> Vec<Pin> {
    let urls = mint.guardian_ids().zip(mint.roster());
    let calls: FuturesUnordered<_> = urls.map(|(id, it)| pin(mint, id, it.url)).collect();
    calls.filter_map(ready).take(count).collect().await
}

async fn pin(mint: &Federation, guardian: GuardianId, url: String) -> Option<Pin> {
    let nonce = Nonce(rand::random());
    let mut response = get(&url, "pin", nonce).await?;
    let bytes = read_body(&mut response, PIN_REPORT_BYTES_MAX).await.ok()??;
    decode::<PinReport>(&bytes).ok()?.open(mint, guardian, nonce)
}

async fn get(url: &str, page: &str, nonce: Nonce) -> Option<reqwest::Response> {
    let http = Proxy::default().client_for(url).build().ok()?;
    let call = http.get(format!("{}/{page}/{nonce}", url.trim_end_matches('/')));
    call.timeout(GUARDIAN_PATIENCE).send().await.ok()?.error_for_status().ok()
}
