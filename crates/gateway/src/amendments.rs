//! Keeps up with the mint's amendments, which the gateway needs itself and passes on to wallets.

use std::{
    fs, mem,
    path::{Path, PathBuf},
    sync::Arc,
};

use harbormint_client::amendments::{follow, follow_mint};
use harbormint_protocol::{Chain, Federation, decode, encode};
use harbormint_transport::proxy::Proxy;
use tokio::{
    task::{JoinError, spawn_blocking},
    time::{interval, sleep, timeout},
};

use crate::{
    limits::{AMENDMENTS_INTERVAL, RECEIPT_SAVE_GAP},
    receipt_file,
};

/// Asks the guardians in turn, for ever. Those that an earlier run saw move are asked where they are now.
pub async fn keep_up(federation: Arc<Federation>, receipt_file: Option<PathBuf>) {
    if let Some(file) = receipt_file {
        tokio::spawn(keep(file.with_added_extension("amendments"), federation.clone()));
    }
    let (mut turns, mut heard) = (interval(AMENDMENTS_INTERVAL), true);
    turns.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    for guardian in (0..federation.n()).cycle() {
        turns.tick().await;
        let (url, proxy) = (federation.roster().swap_remove(guardian).url, Proxy::default());
        let answer = timeout(AMENDMENTS_INTERVAL * 5, follow(&federation, &url, &proxy)).await;
        // All guardians may have moved, or be in reach only at the addresses that it was given.
        let hears = matches!(answer, Ok(Ok(())))
            || follow_mint(&federation, None, AMENDMENTS_INTERVAL).await;
        if mem::replace(&mut heard, hears) && !hears {
            tracing::warn!("cannot ask for amendments, at the guardians' pages or at the reserve");
        }
    }
}

/// Reads the file, and then saves each longer chain until that succeeds. One step follows another,
/// so a slow disk never puts a shorter chain over a longer one.
async fn keep(file: PathBuf, federation: Arc<Federation>) -> Result<(), JoinError> {
    let (path, followed) = (file.clone(), federation.clone());
    spawn_blocking(move || load(&path, &followed)).await?;
    let mut saved = 0;
    loop {
        let chain = federation.amendments();
        let length = chain.0.len();
        if length > saved {
            let path = file.clone();
            match spawn_blocking(move || receipt_file::replace(&path, &encode(&*chain))).await? {
                Ok(()) => saved = length,
                Err(error) => {
                    tracing::warn!(file = %file.display(), %error, "cannot save the amendments");
                    sleep(AMENDMENTS_INTERVAL).await;
                }
            }
        }
        sleep(RECEIPT_SAVE_GAP).await;
    }
}

/// A file that is missing or damaged costs only the links that it held.
fn load(file: &Path, federation: &Federation) {
    let chain = fs::read(file).ok().and_then(|bytes| decode::<Chain>(&bytes).ok());
    federation.follow(&chain.unwrap_or_default().0);
}
