//! What the reserve asks each mint's guardians before it moves money.
//!
//! The mint may have wound down, or written off receipts. And the folder may be old although it has its
//! anchor, as the image of a disk has, and the folder that a move leaves behind. The pin shows that.

use std::{convert::Infallible, future::pending, sync::Arc};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use harbormint_audit::inventory;
use harbormint_client::amendments::{follow, follow_guardians};
use harbormint_protocol::{
    Account, Chain, Era, Federation, FederationId, GuardianId, Nonce, Pin, PinReport, decode,
};
use harbormint_reserve::{
    Pass,
    limits::{FIRST_ROWS_PATIENCE, GUARDIAN_PATIENCE, PIN_REPORT_BYTES_MAX, ROUND_GAP},
};
use harbormint_transport::{proxy::Proxy, read_body};
use reqwest::{Client, Response};
use rusqlite::Result;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout_at},
};

use crate::{
    book::Book,
    copies::COPY_ADVICE,
    hearing::{Heard, Hearing},
    server::Desk,
};

/// How far one mint's guardians have been asked.
pub(crate) struct Asked {
    /// Whether transfers and payouts ask them first, as they may know more than the folder does.
    may_be_ahead: bool,
    /// Until then, calls that fail do not show the mint to be closed: its guardians may yet call in.
    rows_due_at: Instant,
    hearing: watch::Sender<Hearing>,
    wants_round: Notify,
}

impl Asked {
    pub fn new(book: &Book, mint: FederationId) -> Result<Self> {
        let may_be_ahead = book.expects_to_hear(mint)?;
        let rows_due_at = Instant::now() + FIRST_ROWS_PATIENCE;
        let (hearing, wants_round) = Default::default();
        Ok(Self { may_be_ahead, rows_due_at, hearing, wants_round })
    }

    /// Whether `holds` is so now, or comes true before a round of calls that begins after now has ended.
    /// Just after the start, rounds go on until the guardians' rows are due.
    async fn hears(&self, holds: impl Fn(&Hearing) -> bool) -> bool {
        let mut hearing = self.hearing.subscribe();
        while !holds(&hearing.borrow()) {
            let begun = hearing.borrow().rounds_begun;
            self.wants_round.notify_one();
            _ = hearing.wait_for(|it| holds(it) || it.rounds_ended > begun).await;
            if !self.may_be_ahead || Instant::now() >= self.rows_due_at {
                break;
            }
        }
        holds(&hearing.borrow())
    }
}

impl Desk {
    /// Calls each mint's guardians until enough agree with the journal, and then whenever a call needs it.
    ///
    /// No handler does so itself, since its caller could hang up and have the next begin again.
    pub async fn call_guardians(&self) -> Infallible {
        let call = async |(mint, asked): (&Federation, &Asked)| -> Infallible {
            loop {
                asked.hearing.send_modify(|it| it.rounds_begun += 1);
                let proxy = Proxy::default();
                tokio::join!(
                    follow_guardians(mint, &proxy, GUARDIAN_PATIENCE),
                    self.call_once(mint, asked)
                );
                self.meet_asked_pins(mint, asked).await;
                let mut is_done = false;
                asked.hearing.send_modify(|it| {
                    it.rounds_ended += 1;
                    it.has_eras |= it.count(Instant::now()) >= mint.t();
                    is_done = it.has_eras && it.has_pin(mint.t());
                });
                sleep(ROUND_GAP).await;
                tokio::select! {
                    () = asked.wants_round.notified() => {}
                    () = sleep(GUARDIAN_PATIENCE), if !is_done => {}
                }
            }
        };
        join_all(self.each_mint().map(call)).await;
        pending().await
    }

    /// Hears guardians until t agree with this folder, or else all that answer.
    async fn call_once(&self, mint: &Federation, asked: &Asked) -> Option<()> {
        let (id, began) = (mint.id(), Instant::now());
        self.meet_asked_pins(mint, asked).await?;
        let call = async |guardian, url: String| {
            Some((guardian, hear(mint, guardian, url.trim_end_matches('/')).await?))
        };
        let mut calls: FuturesUnordered<_> =
            mint.guardian_ids().zip(mint.roster()).map(|(id, it)| call(id, it.url)).collect();
        let (mut sound, mut lacking) = (0, 0);
        while sound < mint.t() {
            let Some((guardian, (pin, era))) = calls.next().await? else { continue };
            let has_pin = self.meet_pin(mint, asked, guardian, pin).await?;
            lacking += usize::from(!has_pin);
            if lacking > mint.f() {
                self.work(move |book| book.lack_pin(id), ()).await.ok()?;
            }
            let eras = self.work(move |book| book.eras(id), ()).await.ok()?;
            if era == Some(eras.current()) {
                asked.hearing.send_modify(|it| it.note_heard(guardian, began));
                sound += usize::from(has_pin);
            } else if era.is_some_and(|it| !eras.has_ended(it)) {
                asked.hearing.send_modify(|it| _ = it.in_unknown_era.insert(guardian));
            }
        }
        Some(())
    }

    /// These are not signed, so they make no copy of the folder.
    async fn meet_asked_pins(&self, mint: &Federation, asked: &Asked) -> Option<()> {
        let asked_pins = asked.hearing.borrow().asked_pins.clone();
        for (guardian, pin) in asked_pins {
            self.meet_pin(mint, asked, guardian, pin).await?;
        }
        Some(())
    }

    /// Returns whether the journal extends the `pin` of a guardian that has caught up.
    async fn meet_pin(
        &self,
        mint: &Federation,
        asked: &Asked,
        guardian: GuardianId,
        pin: Pin,
    ) -> Option<bool> {
        if !self.work(move |book| book.tables.extends(pin.head), ()).await.ok()? {
            asked.hearing.send_modify(|it| _ = it.disagreeing.insert(guardian));
            return Some(false);
        }
        let mut agreeing = asked.hearing.borrow().agreeing.clone();
        if agreeing.insert(guardian) && agreeing.len() == mint.t() {
            self.work(|book| book.tables.end_excuse(), ()).await.ok()?;
        }
        asked.hearing.send_modify(|it| it.agreeing = agreeing);
        Some(true)
    }

    /// Notes that `guardian` itself has stored its row, which it does only once it has caught up.
    pub fn note_row(&self, mint: &Federation, guardian: GuardianId, has_links: Option<bool>) {
        if let Some((_, asked)) = self.mint_at(mint.account()) {
            asked.hearing.send_modify(|it| it.note_row(guardian, has_links, Instant::now()));
        }
    }

    /// Notes the pin that the holder of `pass` has asked about.
    pub fn note_question(&self, pass: &Pass, pin: Pin) {
        let (mint, guardian) = pass.holder;
        if let Some((mint, asked)) = self.mint_at(Account(mint.0))
            && asked.hearing.borrow().is_news(guardian, pin)
            && pass.verify(mint)
        {
            asked.hearing.send_modify(|it| {
                if it.asked_pins.insert(guardian, pin).is_none() && !it.has_eras {
                    asked.wants_round.notify_one();
                }
            });
        }
    }

    fn mint_at(&self, account: Account) -> Option<(&Federation, &Asked)> {
        self.each_mint().find(|(it, _)| it.account() == account)
    }

    /// Waits for the first round of calls to each mint, whether or not its guardians have answered.
    pub async fn pins_compared(&self) {
        for asked in &self.asked {
            _ = asked.hearing.subscribe().wait_for(|it| it.rounds_ended > 0).await;
        }
    }

    /// Whether the reserve takes itself to know all that `mint` has written off.
    ///
    /// If too few guardians answer, only a copy doubts that. Members are paid while a mint is closed.
    pub async fn has_eras(&self, mint: FederationId) -> bool {
        let Some((mint, asked)) = self.mint_at(Account(mint.0)) else { return true };
        !asked.may_be_ahead
            || asked.hears(|it| it.has_eras).await
            || self.work(|book| book.tables.is_copy(), ()).await == Ok(false)
                && asked.hearing.borrow().in_unknown_era.len() <= mint.f()
    }

    /// Whether an honest guardian of each mint has pinned what the journal lacks.
    pub fn lacks_pins(&self) -> bool {
        self.each_mint().all(|(mint, asked)| asked.hearing.borrow().disagreeing.len() > mint.f())
    }

    /// What a verdict can rely on now, and the amendments of `payee` if that is a mint.
    ///
    /// Each mint pins the whole journal. So one is enough, and none can stop another's members.
    pub fn heard(&self, payee: Option<Account>) -> (Heard, Option<(FederationId, Arc<Chain>)>) {
        let has_pin = self.asked.iter().all(|it| !it.may_be_ahead)
            || self.each_mint().any(|(mint, asked)| asked.hearing.borrow().has_pin(mint.t()));
        let mint = payee.and_then(|it| self.mint_at(it));
        // Before the chain is read, which may grow in between.
        let has_links = mint.is_none_or(|(mint, asked)| asked.hearing.borrow().has_links(mint.t()));
        (Heard { has_pin, has_links }, mint.map(|(mint, _)| (mint.id(), mint.amendments())))
    }

    /// Asks once more for what [`Self::heard`] lacks.
    pub async fn hear_again(&self, payee: Option<Account>) {
        let rounds = FuturesUnordered::new();
        for (mint, asked) in self.each_mint() {
            rounds.push(asked.hears(|it| it.has_pin(mint.t())));
        }
        let links = async {
            if let Some((mint, asked)) = payee.and_then(|it| self.mint_at(it)) {
                asked.hears(|it| it.has_links(mint.t())).await;
            }
        };
        tokio::join!(rounds.any(std::future::ready), links);
    }

    fn each_mint(&self) -> impl Iterator<Item = (&Federation, &Asked)> {
        self.mints.iter().zip(&self.asked)
    }
}

impl Book {
    /// Whether `mint` has opened with guardians that can be heard. Those of `977a911` store no row,
    /// and have no pin, eras or amendments.
    pub fn expects_to_hear(&self, mint: FederationId) -> Result<bool> {
        let rows = self.rows(mint)?;
        Ok(!rows.rows.is_empty() || rows.era != Era::FIRST || self.tables.is_copy()?)
    }

    /// More than f of `mint`'s guardians have signed a pin that the journal lacks.
    fn lack_pin(&self, mint: FederationId) -> Result<()> {
        // The guardians of one mint must not stop another's members.
        if self.federations().count() > 1 || self.tables.is_copy()? || self.tables.is_excused()? {
            return Ok(());
        }
        tracing::error!(%mint, "the journal lacks what guardians have pinned. {COPY_ADVICE}");
        self.become_copy()
    }
}

/// The pin of a guardian that has caught up, and its era if it has also shown all its links.
async fn hear(mint: &Federation, guardian: GuardianId, url: &str) -> Option<(Pin, Option<Era>)> {
    let (proxy, deadline) = (Proxy::default(), Instant::now() + GUARDIAN_PATIENCE);
    let http = proxy.client_for(url).build().ok()?;
    let pin = async {
        // An earlier release shows its pin and its links while it is behind, but gives no report.
        let nonce = Nonce(rand::random());
        get(&http, format!("{url}/report/{nonce}")).await?;
        let mut response = get(&http, format!("{url}/pin/{nonce}")).await?;
        let bytes = read_body(&mut response, PIN_REPORT_BYTES_MAX).await.ok()??;
        decode::<PinReport>(&bytes).ok()?.open(mint, guardian, nonce)
    };
    let pin = timeout_at(deadline, pin).await.ok()??;
    let era = async {
        let (links, inventory) =
            tokio::join!(follow(mint, url, &proxy), inventory(&http, mint, guardian, url));
        links.ok().and(inventory.ok()).map(|it| it.era)
    };
    Some((pin, timeout_at(deadline, era).await.ok().flatten()))
}

async fn get(http: &Client, url: String) -> Option<Response> {
    http.get(url).send().await.ok()?.error_for_status().ok()
}
