//! Reading and casting ballots, at all guardians. No single one is believed.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::{FutureExt as _, StreamExt, future::ready, stream::FuturesUnordered};
use harbormint_client::amendments::{ANNOUNCED_HEADER, CARRIED_HEADER, follow_guardians};
use harbormint_ledger::Amendments;
use harbormint_protocol::{
    Amendment, Ballot, Digest, Federation, Guardian, GuardianId, decode, encode,
    limits::AMENDMENT_BYTES_MAX,
};
use harbormint_transport::{
    http::{proxy::Proxy, tls},
    read_body,
};
use reqwest::{Client, Method};
use tokio::time::{sleep, timeout};

use crate::operator::{Operator, PATIENCE};

/// How long the mint may take to order a ballot, and to endorse what it carries.
const ORDERING_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_GAP: Duration = Duration::from_millis(200);

/// A guardian's page of ballots.
struct Page {
    /// Those in its ledger.
    ordered: Vec<Ballot>,
    handed_in: Vec<Ballot>,
    carried: Option<Digest>,
    announced_s: Option<u64>,
}

/// What is carried, when keys were announced, and the body.
type Answer = (Option<Digest>, Option<u64>, Vec<u8>);

/// What the guardians show.
pub struct Seen {
    /// The chain, and each operator's newest ballot that a ledger has.
    pub ledger: Amendments,
    /// The amendment that has had its approvals, whatever the ballots are now, and is no link yet.
    pub carried: Option<Digest>,
    /// When the keys that wait for their notice to end were announced.
    pub announced_s: Option<u64>,
}

pub struct Guardians<'a> {
    federation: &'a Federation,
    http: Client,
}

impl<'a> Guardians<'a> {
    pub fn of(federation: &'a Federation) -> Result<Self> {
        let roster = federation.all_sites();
        let http = tls::client_for(roster.iter().map(|it| it.url.as_str())).timeout(PATIENCE);
        Ok(Self { federation, http: http.build()? })
    }

    pub async fn read(&self) -> Result<Seen> {
        Ok(self.sum_up(self.pages().await?).await)
    }

    /// Replaces this operator's ballot, and waits until that has had its effect.
    pub async fn cast(&self, operator: &Operator, choice: Option<Amendment>) -> Result<Seen> {
        let Operator { federation, guardian, keys, .. } = operator;
        let all = self.pages().await?.into_iter().flat_map(|it| [it.ordered, it.handed_in]);
        let last = self.newest(all.flatten()).remove(guardian);
        // The guardians may have lost a ballot that a cheat has kept, so the clock counts too.
        let number = last.map_or(0, |ballot| ballot.number.saturating_add(1));
        let number = number.max(harbormint_wallet::now_s() * 1000);
        let ballot = Ballot::sign(&keys.identity, federation.id(), *guardian, number, choice);
        let settled = async {
            self.ask_all(Method::POST, encode(&ballot)).await?;
            loop {
                // Guardians that have fallen behind meanwhile will answer again.
                let pages = self.pages().await.unwrap_or_default();
                // One honest ledger that has it is enough.
                let count = pages.iter().filter(|it| it.ordered.contains(&ballot)).count();
                if federation.committee().includes_honest(count) {
                    let seen = self.sum_up(pages).await;
                    let pending = seen.ledger.pending(federation);
                    if seen.carried.is_none()
                        && pending.iter().all(|it| it.1.len() < federation.t())
                    {
                        return Ok(seen);
                    }
                } else if pages.iter().any(|it| !it.handed_in.contains(&ballot)) {
                    // Until it is ordered it is only in their memory, and a restart loses it.
                    _ = self.ask_all(Method::POST, encode(&ballot)).await;
                }
                sleep(POLL_GAP).await;
            }
        };
        timeout(ORDERING_TIMEOUT, settled).await.context(
            "the guardians have your word, but the mint has not acted on it yet. It may still: \
             see `harbormint status`, and later `harbormint amend list`",
        )?
    }

    /// The chain is read after the pages, so it has whatever they no longer show as carried.
    async fn sum_up(&self, pages: Vec<Page>) -> Seen {
        let federation = self.federation;
        follow_guardians(federation, &Proxy::default(), PATIENCE).await;
        let chain = (*federation.amendments()).clone();
        let is_believed = |id: &Digest| {
            let count = pages.iter().filter(|it| it.carried == Some(*id)).count();
            federation.committee().includes_honest(count)
                && chain.0.iter().all(|link| link.amendment.id() != *id)
        };
        let carried = pages.iter().filter_map(|it| it.carried).find(is_believed);
        let announced_s = pages.iter().filter_map(|it| it.announced_s).find(|time_s| {
            let count = pages.iter().filter(|it| it.announced_s == Some(*time_s)).count();
            federation.committee().includes_honest(count)
        });
        let ballots = self.newest(pages.into_iter().flat_map(|it| it.ordered));
        Seen {
            ledger: Amendments { chain, ballots, ..Amendments::default() },
            carried,
            announced_s,
        }
    }

    fn newest(&self, ballots: impl Iterator<Item = Ballot>) -> BTreeMap<GuardianId, Ballot> {
        let mut all = Amendments::default();
        for ballot in ballots {
            if all.is_news(&ballot) && ballot.verify(self.federation) {
                all.ballots.insert(ballot.guardian, ballot);
            }
        }
        all.ballots
    }

    async fn pages(&self) -> Result<Vec<Page>> {
        let pages = self.ask_all(Method::GET, Vec::new()).await?;
        let read = |(carried, announced_s, body): Answer| {
            decode(&body).ok().map(|(ordered, handed_in)| Page {
                ordered,
                handed_in,
                carried,
                announced_s,
            })
        };
        Ok(pages.into_iter().filter_map(read).collect())
    }

    /// The answers of t guardians, or of as many as answer if one of them must be honest.
    async fn ask_all(&self, method: Method, body: Vec<u8>) -> Result<Vec<Answer>> {
        let federation = self.federation;
        let ask = async |url: String| {
            let url = format!("{}/ballots", url.trim_end_matches('/'));
            let call = self.http.request(method.clone(), url).body(body.clone());
            let mut response = call.send().await.ok()?.error_for_status().ok()?;
            let carried = response.headers().get(CARRIED_HEADER);
            let carried = carried.and_then(|it| it.to_str().ok()?.parse().ok());
            let announced = response.headers().get(ANNOUNCED_HEADER);
            let announced_s = announced.and_then(|it| it.to_str().ok()?.parse().ok());
            let body = read_body(&mut response, 2 * federation.n() * AMENDMENT_BYTES_MAX).await;
            Some((carried, announced_s, body.ok()??))
        };
        let ask = |site: Guardian| ask(site.url).map(|answer| answer.ok_or(()));
        let calls: FuturesUnordered<_> =
            federation.guardian_ids().map(|id| federation.reach(id, ask)).collect();
        let answers: Vec<_> =
            calls.filter_map(|it| ready(it.ok())).take(federation.t()).collect().await;
        ensure!(
            federation.committee().includes_honest(answers.len()),
            "only {} of the {} guardians answer, and have caught up",
            answers.len(),
            federation.n()
        );
        Ok(answers)
    }
}

/// The amendment that this operator approves, if it can still come into force.
pub fn approved_by<'a>(
    operator: GuardianId,
    federation: &Federation,
    seen: &'a Amendments,
) -> Option<&'a Amendment> {
    let amendment = seen.ballots.get(&operator)?.amendment.as_ref();
    amendment.filter(|it| it.previous == seen.chain.head(federation.id()))
}
