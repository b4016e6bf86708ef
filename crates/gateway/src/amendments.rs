//! Keeps up with the mint's amendments, which the gateway needs itself and passes on to wallets.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use harbormint_client::{
    Config, Error,
    amendments::{follow_guardian, follow_guardians, follow_mint, remind_guardian},
};
use harbormint_protocol::Federation;
use harbormint_transport::http::proxy::Proxy;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, interval, sleep_until, timeout},
};

use crate::limits::{AMENDMENTS_INTERVAL, CATCH_UP_GAP, CATCH_UP_TIMEOUT};

/// Asks all guardians for amendments when a member names a keyset that the gateway does not know.
/// The member may be ahead, and a sound request must never be rejected.
pub struct CatchUp {
    wanted: Arc<Notify>,
    last: watch::Receiver<Option<Round>>,
}

#[derive(Clone, Copy)]
struct Round {
    began: Instant,
    had_quorum: bool,
}

impl CatchUp {
    pub fn start(federation: Arc<Federation>) -> Self {
        let (wanted, (rounds, last)) = (Arc::new(Notify::new()), watch::channel(None));
        let catch_up = Self { wanted: wanted.clone(), last };
        tokio::spawn(async move {
            loop {
                wanted.notified().await;
                let (began, proxy) = (Instant::now(), Proxy::default());
                let had_quorum = follow_guardians(&federation, &proxy, CATCH_UP_TIMEOUT).await;
                rounds.send_replace(Some(Round { began, had_quorum }));
                sleep_until(began + CATCH_UP_GAP).await;
            }
        });
        catch_up
    }

    /// Returns once a call's keysets `are_known`, or t guardians have since shown all that there are.
    pub async fn unless(&self, are_known: impl Fn() -> bool) -> Result<(), Error> {
        if are_known() {
            return Ok(());
        }
        let (asked, mut last) = (Instant::now(), self.last.clone());
        self.wanted.notify_one();
        let round = last.wait_for(|it| it.is_some_and(|it| it.began >= asked) || are_known());
        let had_quorum = round.await.is_ok_and(|it| it.is_some_and(|it| it.had_quorum));
        let why =
            "this gateway does not know the keyset, and cannot ask enough guardians for new ones";
        (had_quorum || are_known()).then_some(()).ok_or_else(|| Error::Unknown(why.into()))
    }
}

/// Fails if an address is given for a guardian that the mint has never had. It may have been added since the file.
pub async fn check_numbers(Config { federation, addresses, .. }: &Config) -> io::Result<()> {
    let unknown = || {
        let numbers = federation.under_each_roster().flat_map(|it| it.join_numbers());
        let last = numbers.max();
        addresses.keys().find(|it| Some(it.index()) > last)
    };
    if unknown().is_some() {
        follow_mint(federation, None, CATCH_UP_TIMEOUT).await;
    }
    unknown().map_or(Ok(()), |it| Err(io::Error::other(format!("there is no guardian {it}"))))
}

/// Asks the guardians in turn, for ever. Those that an earlier run saw move are asked where they are now.
pub async fn keep_up(federation: Arc<Federation>) {
    let (mut turns, heard) = (interval(AMENDMENTS_INTERVAL), Arc::new(AtomicBool::new(true)));
    turns.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let failures_in_a_row = Arc::new(AtomicUsize::new(0));
    for turn in 0.. {
        turns.tick().await;
        let mut roster = federation.roster();
        // A signed restart may have brought back guardians that had left.
        if failures_in_a_row.load(Relaxed) >= roster.len() {
            let earlier = federation.under_each_roster().flat_map(|it| it.roster());
            roster.extend(earlier.filter(|it| federation.find(&it.identity).is_none()));
        }
        let (url, proxy) = (roster[turn % roster.len()].url.clone(), Proxy::default());
        let (federation, heard, failures) =
            (federation.clone(), heard.clone(), failures_in_a_row.clone());
        // A guardian that hangs must not hold up the news of a rotation from the next.
        tokio::spawn(async move {
            let (answer, _) = tokio::join!(
                timeout(AMENDMENTS_INTERVAL * 5, follow_guardian(&federation, &url, &proxy)),
                timeout(AMENDMENTS_INTERVAL * 5, remind_guardian(&federation, &url, &proxy))
            );
            let has_answered = matches!(answer, Ok(Ok(())));
            failures.update(Relaxed, Relaxed, |count| if has_answered { 0 } else { count + 1 });
            // All guardians may have moved, or be in reach only at the addresses that it was given.
            let hears = has_answered || follow_mint(&federation, None, AMENDMENTS_INTERVAL).await;
            if heard.swap(hears, Relaxed) && !hears {
                tracing::warn!(
                    "cannot ask for amendments, at the guardians' pages or at the reserve"
                );
            }
        });
    }
}
