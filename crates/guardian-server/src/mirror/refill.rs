//! Fills this guardian's copy from its peers' while the reserve is away.
//!
//! Their copies may then be the last, and replacing their disks one at a time must not lose those. A
//! guardian cannot open a record, so it takes one only if more than f peers show it. It replaces none.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use commonware_runtime::Clock;
use futures::{StreamExt, stream::FuturesUnordered};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_guardian::limits::RESERVE_RETRY_INTERVAL;
use harbormint_mirror::{Head, Log, Record, wire::Fetch};
use harbormint_protocol::{Federation, Guardian, decode, encode};
use harbormint_reserve::{
    limits::{BODY_BYTES_MAX, CALL_TIMEOUT_MS},
    wire::Signed,
};
use harbormint_transport::{http::tls, read_body};

use super::{Failure, Store, store};
use crate::limits::MIRROR_REFILL_GAP;

/// What one question to all peers has brought.
enum Round {
    Grown,
    /// All have answered, and have nothing to add.
    Level,
    Open,
}

impl Store {
    /// Asks in the reserve's absence until all peers have no more, and again if the copy is discarded.
    pub(super) async fn refill(
        &self,
        clock: &impl Clock,
        (federation, key): (&Federation, &SigningKey),
        is_disk_short: impl Fn() -> bool,
    ) {
        loop {
            while !self.is_unserved.load(Relaxed) {
                clock.sleep(RESERVE_RETRY_INTERVAL).await;
            }
            match self.round(federation, key, is_disk_short()).await {
                Ok(Round::Grown) => {}
                Ok(Round::Level) => {
                    while self.is_filled() {
                        clock.sleep(MIRROR_REFILL_GAP).await;
                    }
                }
                Ok(Round::Open) | Err(_) => clock.sleep(MIRROR_REFILL_GAP).await,
            }
        }
    }

    async fn round(
        &self,
        federation: &Federation,
        key: &SigningKey,
        is_disk_short: bool,
    ) -> Result<Round, Failure> {
        let held = if self.exists() { self.with(|log| log.head()).await? } else { Head::default() };
        let (me, body) =
            (key.public(), encode(&(key.public(), Signed::new(key, Fetch::After(held.number)))));
        let peers = federation.guardian_ids().filter(|id| federation.find(&me) != Some(*id));
        let ask = |id| federation.reach(id, |site| fetch(site, body.clone()));
        let mut calls = FuturesUnordered::from_iter(peers.map(ask));
        let (mut pages, mut records) = (Vec::new(), Vec::new());
        // A peer that hangs must not hold up every page.
        while (records.is_empty() || pages.len() + 1 < federation.t())
            && let Some(page) = calls.next().await
        {
            pages.extend(page);
            records = agreed(&pages, held, federation.f());
        }
        let is_all = pages.len() + 1 >= federation.n();
        if records.is_empty() {
            if is_all || pages.iter().filter(|it| it.is_empty()).count() + 1 >= federation.t() {
                self.note_filled().await?;
            }
            return Ok(if is_all { Round::Level } else { Round::Open });
        }
        let add = move |log: Log| match log.head()? == held {
            true => store(log, 0, &records, is_disk_short),
            // The reserve is back.
            false => Ok(Ok(None)),
        };
        if let Some(Head { number, .. }) = self.with(add).await?? {
            tracing::info!(
                number,
                "the reserve's mirror has been filled from peers up to this record"
            );
        }
        Ok(Round::Grown)
    }
}

async fn fetch(site: Guardian, body: Vec<u8>) -> Result<Vec<Record>, Failure> {
    let http = tls::client_for([site.url.as_str()]).timeout(Duration::from_millis(CALL_TIMEOUT_MS));
    let call = http.build()?.post(format!("{}/mirror", site.url.trim_end_matches('/'))).body(body);
    let mut response = call.send().await?.error_for_status()?;
    let page = read_body(&mut response, BODY_BYTES_MAX).await?.ok_or("its page is too large")?;
    Ok(decode(&page)?)
}

/// The records with which more than `f` of `pages` begin, if they go on from `held`.
///
/// They may also begin later: an honest peer has then dropped what a backup covers.
fn agreed(pages: &[Vec<Record>], held: Head, f: usize) -> Vec<Record> {
    let (mut pages, mut agreed) = (Vec::from_iter(pages), Vec::<Record>::new());
    loop {
        let (at, last) = (agreed.len(), agreed.last().map(Record::head));
        let follows = |Record { header, .. }: &&Record| match last {
            Some(last) => header.previous == last,
            None => header.previous == held || header.previous.number > held.number,
        };
        let offered = Vec::from_iter(pages.iter().filter_map(|it| it.get(at)).filter(follows));
        let support = |one: &&Record| offered.iter().filter(|it| *it == one).count();
        let Some(next) = offered.iter().copied().max_by_key(support).filter(|it| support(it) > f)
        else {
            return agreed;
        };
        agreed.push(next.clone());
        pages.retain(|it| it.get(at) == agreed.last());
    }
}

#[cfg(test)]
mod tests {
    use harbormint_mirror::Header;

    use super::*;

    fn chain(mut previous: Head, count: usize) -> Vec<Record> {
        let mut next = |_| {
            let header = Header { previous, ..Header::default() };
            let record = Record::seal(&SigningKey::from_seed([1; 32]), header, &[]);
            previous = record.head();
            record
        };
        (0..count).map(&mut next).collect()
    }

    #[test]
    fn f_peers_can_neither_add_a_record_nor_hide_one_nor_make_a_gap() {
        let (empty, log) = (Head::default(), chain(Head::default(), 4));
        for lie in [chain(empty, 9), log[3..].to_vec(), Vec::new()] {
            let pages = vec![lie.clone(), lie, log.clone(), log[..3].to_vec(), log[..3].to_vec()];
            assert_eq!(agreed(&pages, empty, 2), log[..3]);
        }
    }

    #[test]
    fn peers_replace_no_record_but_may_have_dropped_old_ones() {
        let (log, other) = (chain(Head::default(), 4), chain(Head::default(), 1));
        assert_eq!(agreed(&vec![log[1..].to_vec(); 3], other[0].head(), 1), []);
        assert_eq!(agreed(&vec![log[2..].to_vec(); 3], log[0].head(), 1), log[2..]);
    }
}
