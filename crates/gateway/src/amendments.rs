//! Keeps up with the mint's amendments, which the gateway needs itself and passes on to wallets.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use harbormint_client::{
    Error,
    amendments::{follow_guardian, follow_guardians, follow_mint},
};
use harbormint_protocol::{Chain, Digest, Federation, decode, encode};
use harbormint_transport::http::proxy::Proxy;
use tokio::{
    sync::{Notify, watch},
    task::{JoinError, spawn_blocking},
    time::{Instant, interval, sleep, sleep_until, timeout},
};

use crate::{
    limits::{AMENDMENTS_INTERVAL, CATCH_UP_GAP, CATCH_UP_TIMEOUT, RECEIPT_SAVE_GAP},
    receipt_file,
};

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

/// Asks the guardians in turn, for ever. Those that an earlier run saw move are asked where they are now.
pub async fn keep_up(federation: Arc<Federation>, receipt_file: Option<PathBuf>) {
    if let Some(file) = receipt_file {
        tokio::spawn(keep(file.with_added_extension("amendments"), federation.clone()));
    }
    let (mut turns, heard) = (interval(AMENDMENTS_INTERVAL), Arc::new(AtomicBool::new(true)));
    turns.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    for turn in 0.. {
        turns.tick().await;
        let roster = federation.roster();
        let (url, proxy) = (roster[turn % roster.len()].url.clone(), Proxy::default());
        let (federation, heard) = (federation.clone(), heard.clone());
        // A guardian that hangs must not hold up the news of a rotation from the next.
        tokio::spawn(async move {
            let answer =
                timeout(AMENDMENTS_INTERVAL * 5, follow_guardian(&federation, &url, &proxy)).await;
            // All guardians may have moved, or be in reach only at the addresses that it was given.
            let hears = matches!(answer, Ok(Ok(())))
                || follow_mint(&federation, None, AMENDMENTS_INTERVAL).await;
            if heard.swap(hears, Relaxed) && !hears {
                tracing::warn!(
                    "cannot ask for amendments, at the guardians' pages or at the reserve"
                );
            }
        });
    }
}

/// Reads the file, and then saves each new chain until that succeeds. One step follows another,
/// so a slow disk never puts an older chain over a newer one.
async fn keep(file: PathBuf, federation: Arc<Federation>) -> Result<(), JoinError> {
    let (path, followed) = (file.clone(), federation.clone());
    let mut saved = spawn_blocking(move || load(&path, &followed)).await?;
    loop {
        let chain = federation.amendments();
        let head = chain.head(federation.id());
        if head != saved {
            let path = file.clone();
            match spawn_blocking(move || receipt_file::replace(&path, &encode(&*chain))).await? {
                Ok(()) => saved = head,
                Err(error) => {
                    tracing::warn!(file = %file.display(), %error, "cannot save the amendments");
                    sleep(AMENDMENTS_INTERVAL).await;
                }
            }
        }
        sleep(RECEIPT_SAVE_GAP).await;
    }
}

/// Returns the head of what it held. A file that is missing or damaged costs only its links.
fn load(file: &Path, federation: &Federation) -> Digest {
    let chain = fs::read(file).ok().and_then(|bytes| decode::<Chain>(&bytes).ok());
    let chain = chain.unwrap_or_default();
    federation.follow(&chain.0);
    chain.head(federation.id())
}
