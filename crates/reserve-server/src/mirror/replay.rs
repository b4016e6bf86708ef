//! Brings the database of a backup up to date from the guardians' copies of the log.
//!
//! Nothing here is trusted with the last word: a restored folder that lacks a pinned line is found
//! outdated at its start, like any other.

use std::{error::Error, io, time::Duration};

use futures::future::join_all;
use harbormint_crypto::ed25519::SigningKey;
use harbormint_mirror::{Head, Log, PAGE_BYTES, Record, wire::Fetch};
use harbormint_protocol::{
    CursorReport, Federation, GuardianId, JournalHead, Nonce, decode, encode,
};
use harbormint_reserve::{
    limits::{BODY_BYTES_MAX, CALL_TIMEOUT_MS},
    wire::Signed,
};
use harbormint_transport::{http::tls, read_body};
use reqwest::Client;
use rusqlite::Connection;

use super::changes::Applier;
use crate::chain;

/// Whom a restore has heard.
pub struct Heard {
    /// How many guardians have shown no more than the database now has. With t, it lacks nothing confirmed.
    pub guardians: usize,
    /// What went wrong with each of the others.
    pub failures: Vec<String>,
}

type Failure = Box<dyn Error>;

/// One guardian's copy.
#[derive(Clone, Copy)]
struct Source<'a> {
    http: &'a Client,
    key: &'a SigningKey,
    url: &'a str,
}

/// Adds to `database` the newest log that a guardian of `witness` can show whole.
pub(crate) async fn catch_up(
    database: &Connection,
    key: &SigningKey,
    witness: &Federation,
) -> io::Result<Heard> {
    let roster = witness.roster();
    let http = tls::client_for(roster.iter().map(|it| it.url.as_str()));
    let http = http.timeout(Duration::from_millis(CALL_TIMEOUT_MS)).build();
    let http = &http.map_err(io::Error::other)?;
    let sources = Vec::from_iter(roster.iter().map(|it| Source { http, key, url: &it.url }));
    // The pins come first. In a rehearsal the reserve still runs, and later ones would pass the mirrors.
    let pins = witness.guardian_ids().zip(&sources).map(|(id, it)| it.pin(witness, id));
    let pins = join_all(pins).await;
    let answers = join_all(sources.iter().map(|it| it.fetch(Fetch::Last))).await;

    let (mut shown, mut failures) = (Vec::new(), Vec::new());
    let mut fail = |Source { url, .. }, why: Failure| {
        let cause = std::iter::successors(Some(&*why), |it| Error::source(*it)).last();
        failures.push(format!("{url}: {}", cause.unwrap_or(&*why)));
    };
    for ((source, answer), pin) in sources.into_iter().zip(answers).zip(pins) {
        match answer {
            Ok(mut records) => shown.push((records.pop(), pin, source)),
            Err(why) => fail(source, why),
        }
    }
    // They are tried from the end: the newest first, and equals in the roster's order.
    shown.reverse();
    shown.sort_by_key(|(last, ..)| last.as_ref().map(|it| (it.header.time_ms, it.head().number)));
    while let Some((Some(last), _, source)) = shown.last() {
        let Err(why) = source.replay(database, last.head()).await else { break };
        fail(*source, why);
        shown.pop();
    }
    // A guardian that has lost its disk gets its ledger back from its peers, but not its mirror.
    for (last, pin, source) in shown {
        match pin {
            Some(pin) if !chain::passes(database, pin).map_err(io::Error::other)? => {
                fail(
                    source,
                    format!("no mirror reaches its pin, at movement {}", pin.length).into(),
                );
            }
            None if last.is_none() => fail(source, "it has no mirror, and shows no pin".into()),
            _ => {}
        }
    }
    Ok(Heard { guardians: roster.len() - failures.len(), failures })
}

impl Source<'_> {
    /// Brings `database` to the last whole commit up to `goal`, or changes nothing.
    async fn replay(self, database: &Connection, goal: Head) -> Result<(), Failure> {
        let transaction = database.unchecked_transaction()?;
        let (log, mut applier) = (Log(database), Applier::new(database)?);
        if goal.number < log.first()? || log.find(goal)?.is_some() {
            return Ok(());
        }
        let mut start = log.head()?;
        let next = self.fetch(Fetch::After(start.number)).await?;
        // The backup is from before there was a log, or of a folder that had gone back.
        if start.number == 0 || next.first().is_none_or(|it| it.header.previous != start) {
            start = Head::default();
            applier.clear()?;
            log.drop_after(0)?;
        }
        log.drop_after(self.download(log, start, goal).await?)?;
        let mut applied = start.number;
        while applied < log.head()?.number {
            for record in log.page(applied)? {
                applier.apply(&record.open(self.key).ok_or(FORGED)?)?;
                applied += 1;
            }
        }
        applier.finish()?;
        // The first commit has all rows of a reserve that was upgraded, and may have come only in part.
        Ok(if applied == 0 { transaction.rollback() } else { transaction.commit() }?)
    }

    /// Puts the records from `head` to `goal` in `log`, and returns the number of the last that ends a commit.
    async fn download(self, log: Log<'_>, mut head: Head, goal: Head) -> Result<u64, Failure> {
        let mut whole = head.number;
        loop {
            let page = self.fetch(Fetch::After(head.number)).await?;
            for record in &page {
                if record.header.previous != head {
                    return Err("its copy does not go on from this backup: try a later one".into());
                }
                head = log.put(record)?;
                whole = if record.header.ends_commit { head.number } else { whole };
                if head == goal {
                    return Ok(whole);
                }
            }
            // Or a cheat could hold the keeper up with one record at a time.
            if page.iter().map(Record::bytes).sum::<usize>() < PAGE_BYTES {
                return Err("it withholds records".into());
            }
        }
    }

    /// How far its ledger has pinned the journal. One that is not open does not say.
    async fn pin(self, witness: &Federation, guardian: GuardianId) -> Option<JournalHead> {
        let nonce = Nonce(rand::random());
        let url = format!("{}/pin/{nonce}", self.url.trim_end_matches('/'));
        let mut response = self.http.get(url).send().await.ok()?;
        let body = read_body(&mut response, BODY_BYTES_MAX).await.ok()??;
        Some(decode::<CursorReport>(&body).ok()?.open(witness, guardian, nonce)?.head)
    }

    /// Records that this reserve has sealed, in any order.
    async fn fetch(self, question: Fetch) -> Result<Vec<Record>, Failure> {
        let url = format!("{}/mirror", self.url.trim_end_matches('/'));
        let call = self.http.post(url).body(encode(&Signed::new(self.key, question)));
        let mut response = call.send().await?.error_for_status()?;
        let body = read_body(&mut response, BODY_BYTES_MAX).await?.ok_or(FORGED)?;
        let records: Vec<Record> = decode(&body).map_err(|_| FORGED)?;
        let is_sealed = records.iter().all(|it| it.open(self.key).is_some());
        Ok(is_sealed.then_some(records).ok_or(FORGED)?)
    }
}

const FORGED: &str = "it shows what this reserve has not written";
