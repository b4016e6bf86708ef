//! Brings the database of a backup up to date from the guardians' copies of the log.
//!
//! A guardian that was off during an earlier restore may still show a branch that was abandoned. The
//! guardians' pins tell the branches apart, and failing those, how many guardians hold each. A restored
//! folder that lacks a pinned line all the same is found outdated at its start, like any other.

use std::{cmp::Reverse, error::Error, io, time::Duration};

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
    /// How many of the backup's last lines are left out, since the guardians have confirmed others in their place.
    pub left_out: usize,
    /// Whether these guardians had records that the database lacked.
    pub has_added: bool,
}

type Failure = Box<dyn Error>;

/// One guardian's copy.
#[derive(Clone, Copy)]
struct Source<'a> {
    http: &'a Client,
    key: &'a SigningKey,
    url: &'a str,
}

/// What one guardian has answered.
struct Shown<'a> {
    source: Source<'a>,
    pin: Option<JournalHead>,
    /// The end of its copy, and the journal's length there.
    last: Option<(Head, u64)>,
    failure: Option<Failure>,
}

/// How one state of the database stands to each guardian's answer.
struct Branch {
    /// Whose copy it was made from. `None` is the backup as it is.
    from: Option<usize>,
    /// Whether the journal passes that guardian's pin, if it has shown one.
    passes: Vec<Option<bool>>,
    /// Whether the log has all of that guardian's copy, if it has one.
    covers: Vec<Option<bool>>,
    left_out: usize,
    records: u64,
}

/// Brings `database` to the branch that t guardians of `witness` agree with, or else to the nearest.
///
/// Unless it `may_replace` lines, only a branch that keeps the whole journal will do.
pub(crate) async fn catch_up(
    database: &Connection,
    key: &SigningKey,
    witness: &Federation,
    may_replace: bool,
) -> io::Result<Heard> {
    let sites = Vec::from_iter(witness.guardian_ids().map(|id| (id, witness.sites(id))));
    let http = tls::client_for(sites.iter().flat_map(|it| &it.1).map(|it| it.url.as_str()));
    let http = http.timeout(Duration::from_millis(CALL_TIMEOUT_MS)).build();
    let http = &http.map_err(io::Error::other)?;
    // The pins come first. In a rehearsal the reserve still runs, and later ones would pass the mirrors.
    let pins = sites.iter().map(|(id, sites)| {
        join_all(sites.iter().map(async |site| {
            let source = Source { http, key, url: &site.url };
            (source, source.pin(witness, *id).await)
        }))
    });
    let mut shown = join_all(join_all(pins).await.into_iter().map(Shown::ask)).await;
    let chosen = choose(database, &mut shown, witness.t(), may_replace).await;
    let branch = chosen.map_err(|why| io::Error::other(cause(&why)))?;
    Ok(branch.heard(&shown))
}

/// Tries each branch in a transaction of its own, and commits the best.
async fn choose(
    database: &Connection,
    shown: &mut [Shown<'_>],
    quorum: usize,
    may_replace: bool,
) -> Result<Branch, Failure> {
    let backup = chain::last_heads(database, COMPARED_LINES_MAX)?;
    let mut tried = vec![Branch::of(database, None, shown, &backup)?];
    let untried = |shown: &[Shown], tried: &[Branch]| {
        let is_new = |at: &usize| tried.iter().all(|it| it.covers[*at] == Some(false));
        let longest =
            |at: &usize| Reverse(shown[*at].last.map(|(head, lines)| (lines, head.number)));
        (0..shown.len())
            .filter(|at| shown[*at].failure.is_none())
            .filter(is_new)
            .min_by_key(longest)
    };
    loop {
        let best = |shown: &[Shown], tried: &[Branch]| {
            (0..tried.len())
                .filter(|at| may_replace || tried[*at].left_out == 0)
                .max_by_key(|at| tried[*at].rank(shown, quorum))
        };
        let next = untried(shown, &tried).or_else(|| tried[best(shown, &tried)?].from);
        let Some(at) = next else { return Ok(tried.swap_remove(0)) };
        tried.retain(|it| it.from != Some(at));
        let transaction = database.unchecked_transaction()?;
        let (goal, _) = shown[at].last.unwrap_or_default();
        match shown[at].source.replay(database, goal).await {
            Ok(0) => shown[at].last = None,
            Ok(whole) => {
                tried.push(Branch::of(database, Some(at), shown, &backup)?);
                if untried(shown, &tried).is_none() && best(shown, &tried) == Some(tried.len() - 1)
                {
                    Log(database).drop_after(whole)?;
                    transaction.commit()?;
                    return Ok(tried.swap_remove(tried.len() - 1));
                }
            }
            Err(why) => shown[at].failure = Some(why),
        }
        // The first commit has all rows of a reserve that was upgraded, and may have come only in part.
        if shown[at].last.is_none() {
            tried.iter_mut().for_each(|it| it.covers[at] = None);
        }
    }
}

impl<'a> Shown<'a> {
    /// Asks where the guardian has signed its pin, or else at each of its sites in turn.
    async fn ask(mut sites: Vec<(Source<'a>, Option<JournalHead>)>) -> Self {
        if let Some(signed) = sites.iter().find(|(_, pin)| pin.is_some()) {
            sites = vec![*signed];
        }
        let mut failed = None;
        for (source, pin) in sites {
            match source.fetch(Fetch::Last).await {
                Ok(records) => {
                    let last = records.last().map(|it| (it.head(), it.header.journal_length));
                    return Self { source, pin, last, failure: None };
                }
                Err(why) => {
                    failed = failed.or(Some(Self { source, pin, last: None, failure: Some(why) }))
                }
            }
        }
        failed.expect("a guardian of the roster has a site")
    }
}

impl Branch {
    fn of(
        database: &Connection,
        from: Option<usize>,
        shown: &[Shown],
        backup: &[JournalHead],
    ) -> rusqlite::Result<Self> {
        let (log, passes) = (Log(database), |head| chain::passes(database, head));
        let has =
            |(head, _): (Head, u64)| Ok(head.number < log.first()? || log.find(head)?.is_some());
        let mut left_out = 0;
        while left_out < backup.len() && !passes(backup[left_out])? {
            left_out += 1;
        }
        Ok(Self {
            from,
            passes: shown
                .iter()
                .map(|it| it.pin.map(passes).transpose())
                .collect::<Result<_, _>>()?,
            covers: shown
                .iter()
                .map(|it| it.last.map(has).transpose())
                .collect::<rusqlite::Result<_>>()?,
            left_out,
            records: log.head()?.number,
        })
    }

    /// Who agrees by its pin, and who by its copy.
    ///
    /// A confirmed line is in t pins and in t copies, but not in those of the same guardians. So it
    /// takes t of one kind. A guardian that has lost its disk has its pin back before its copy.
    fn support(&self, shown: &[Shown]) -> [Vec<usize>; 2] {
        let heard = || (0..shown.len()).filter(|at| shown[*at].failure.is_none());
        let by_copy = |at: &usize| {
            let answers = [self.passes[*at], self.covers[*at]];
            answers.contains(&Some(true)) && !answers.contains(&Some(false))
        };
        [
            heard().filter(|at| self.passes[*at] == Some(true)).collect(),
            heard().filter(by_copy).collect(),
        ]
    }

    /// Of the branches that lack nothing confirmed, one that keeps the backup's entries comes first.
    fn rank(&self, shown: &[Shown], quorum: usize) -> impl Ord + use<> {
        let [by_pin, by_copy] = self.support(shown).map(|it| it.len());
        let (is_whole, keeps_backup) = (by_pin.max(by_copy) >= quorum, self.left_out == 0);
        let otherwise = (keeps_backup, self.records, Reverse(self.from));
        (is_whole, is_whole && keeps_backup, by_pin, by_copy, otherwise)
    }

    fn heard(&self, shown: &[Shown]) -> Heard {
        let agreeing = self.support(shown).into_iter().max_by_key(Vec::len).unwrap_or_default();
        let failure = |(at, Shown { source, pin, last, failure }): (usize, &Shown)| {
            let why = match (failure, pin, last) {
                (Some(why), ..) => cause(why),
                (_, Some(pin), _) if self.passes[at] == Some(false) => {
                    format!("no mirror reaches its pin, at movement {}", pin.length)
                }
                (_, None, None) => "it has no mirror, and shows no pin".into(),
                (_, None, _) => "it is not open, so it shows no pin".into(),
                _ => "its mirror is of another branch".into(),
            };
            format!("{}: {why}", source.url)
        };
        let others = shown.iter().enumerate().filter(|(at, _)| !agreeing.contains(at));
        let failures = others.map(failure).collect();
        Heard {
            guardians: agreeing.len(),
            failures,
            left_out: self.left_out,
            has_added: self.from.is_some(),
        }
    }
}

/// The number of the record that has the journal's last line.
///
/// An outdated folder still stores amendments and eras, which forks its log after that record. A
/// change names a whole row, so the guardians' records can be applied over those of such a fork.
fn last_with_a_line(log: Log) -> rusqlite::Result<u64> {
    let query = "SELECT coalesce(min(number), 0) FROM mirror
                 WHERE journal_length = (SELECT max(journal_length) FROM mirror)";
    log.0.query_row(query, (), |row| row.get(0))
}

/// The innermost error, since those of an HTTP client say little.
fn cause(why: &Failure) -> String {
    std::iter::successors(Some(&**why), |it| Error::source(*it))
        .last()
        .unwrap_or(&**why)
        .to_string()
}

impl Source<'_> {
    /// Puts its records up to `goal` in the log, and applies the whole commits among them. Returns the
    /// number of the last record of those. The caller has a transaction open.
    async fn replay(self, database: &Connection, goal: Head) -> Result<u64, Failure> {
        let (log, mut applier) = (Log(database), Applier::new(database)?);
        let mut start = log.head()?;
        let next = self.fetch(Fetch::After(start.number)).await?;
        // The backup is from before there was a log, or of a folder that had gone back.
        if start.number == 0 || next.first().is_none_or(|it| it.header.previous != start) {
            let oldest = self.fetch(Fetch::After(0)).await?;
            match oldest.first().map_or(0, |it| it.header.previous.number) {
                0 => {
                    start = Head::default();
                    applier.clear()?;
                }
                dropped => start = log.head_at(last_with_a_line(log)?.max(dropped))?,
            }
            log.drop_after(start.number)?;
        }
        let (whole, mut applied) = (self.download(log, start, goal).await?, start.number);
        while applied < whole {
            for record in log.page(applied)?.iter().take_while(|it| it.head().number <= whole) {
                applier.apply(&record.open(self.key).ok_or(FORGED)?)?;
                applied += 1;
            }
        }
        Ok(applier.finish().map(|()| whole)?)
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

/// How many of the backup's last lines are sought in each branch, to say how many that leaves out.
const COMPARED_LINES_MAX: u32 = 100_000;

const FORGED: &str = "it shows what this reserve has not written";
