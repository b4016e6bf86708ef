//! Reading and casting ballots, at all guardians. No single one is believed.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use harbormint_client::amendments::follow_guardians;
use harbormint_ledger::Amendments;
use harbormint_protocol::{
    Amendment, Ballot, GuardianId, decode, encode, limits::AMENDMENT_BYTES_MAX,
};
use harbormint_transport::{proxy::Proxy, read_body, tls};
use reqwest::{Client, Method};
use tokio::time::{sleep, timeout};

use crate::operator::{Operator, PATIENCE};

/// How long the mint may take to order a ballot, and to endorse what it carries.
const ORDERING_PATIENCE: Duration = Duration::from_secs(60);
const POLL_GAP: Duration = Duration::from_millis(200);

/// A guardian's page of ballots: those in its ledger, and those that it was handed.
type Page = (Vec<Ballot>, Vec<Ballot>);

pub struct Guardians<'a> {
    operator: &'a Operator,
    http: Client,
}

impl<'a> Guardians<'a> {
    pub fn of(operator: &'a Operator) -> Result<Self> {
        let roster = operator.federation.roster();
        let http = tls::client_for(roster.iter().map(|it| it.url.as_str())).timeout(PATIENCE);
        Ok(Self { operator, http: http.build()? })
    }

    /// The chain, and each operator's newest ballot that a ledger shows.
    pub async fn read(&self) -> Result<Amendments> {
        let ordered = self.pages().await?.into_iter().flat_map(|(ordered, _)| ordered);
        let ballots = self.newest(ordered);
        follow_guardians(&self.operator.federation, &Proxy::default(), PATIENCE).await;
        let chain = (*self.operator.federation.amendments()).clone();
        Ok(Amendments { chain, ballots, ..Amendments::default() })
    }

    /// Replaces this operator's ballot, and waits until that has had its effect.
    pub async fn cast(&self, choice: Option<Amendment>) -> Result<Amendments> {
        let Operator { federation, guardian, keys, .. } = self.operator;
        let all = self.pages().await?.into_iter().flat_map(|(ordered, waiting)| [ordered, waiting]);
        let last = self.newest(all.flatten()).remove(guardian);
        // The guardians may have lost a ballot that a cheat has kept, so the clock counts too.
        let number = last.map_or(0, |ballot| ballot.number.saturating_add(1));
        let number = number.max(harbormint_wallet::now_s() * 1000);
        let ballot = Ballot::sign(&keys.identity, federation.id(), *guardian, number, choice);
        let settled = async {
            self.ask_all(Method::POST, encode(&ballot)).await?;
            // One honest ledger that has it is enough.
            let is_in = |pages: Vec<Page>| {
                let count = pages.iter().filter(|(ordered, _)| ordered.contains(&ballot)).count();
                federation.committee().includes_honest(count)
            };
            while !is_in(self.pages().await?) {
                sleep(POLL_GAP).await;
            }
            loop {
                let seen = self.read().await?;
                if seen.pending(federation).iter().all(|(_, votes)| votes.len() < federation.t()) {
                    return Ok(seen);
                }
                sleep(POLL_GAP).await;
            }
        };
        timeout(ORDERING_PATIENCE, settled).await.context(
            "the guardians have your word, but the mint has not acted on it yet. It may still: \
             see `harbormint status`, and later `harbormint amend list`",
        )?
    }

    fn newest(&self, ballots: impl Iterator<Item = Ballot>) -> BTreeMap<GuardianId, Ballot> {
        let mut all = Amendments::default();
        for ballot in ballots {
            if all.is_news(&ballot) && ballot.verify(&self.operator.federation) {
                all.ballots.insert(ballot.guardian, ballot);
            }
        }
        all.ballots
    }

    async fn pages(&self) -> Result<Vec<Page>> {
        let pages = self.ask_all(Method::GET, Vec::new()).await?;
        Ok(pages.iter().filter_map(|page| decode(page).ok()).collect())
    }

    /// The answers of t guardians, or of as many as answer if one of them must be honest.
    async fn ask_all(&self, method: Method, body: Vec<u8>) -> Result<Vec<Vec<u8>>> {
        let federation = &self.operator.federation;
        let ask = async |url: String| {
            let url = format!("{}/ballots", url.trim_end_matches('/'));
            let call = self.http.request(method.clone(), url).body(body.clone());
            let mut response = call.send().await.ok()?.error_for_status().ok()?;
            read_body(&mut response, 2 * federation.n() * AMENDMENT_BYTES_MAX).await.ok()?
        };
        let calls: FuturesUnordered<_> =
            federation.roster().into_iter().map(|it| ask(it.url)).collect();
        let answers: Vec<_> = calls.filter_map(ready).take(federation.t()).collect().await;
        ensure!(
            federation.committee().includes_honest(answers.len()),
            "only {} of the {} guardians answer",
            answers.len(),
            federation.n()
        );
        Ok(answers)
    }
}
