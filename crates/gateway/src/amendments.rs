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
    task::spawn_blocking,
    time::{interval, timeout},
};

use crate::{limits::AMENDMENTS_INTERVAL, receipt_file};

/// Asks the guardians in turn, for ever. Those that an earlier run saw move are asked where they are now.
pub async fn keep_up(federation: Arc<Federation>, receipt_file: Option<PathBuf>) {
    let file = receipt_file.map(|file| file.with_added_extension("amendments"));
    if let Some(file) = file.clone() {
        let federation = federation.clone();
        // A hung disk must not keep the guardians from being asked.
        spawn_blocking(move || load(&file, &federation));
    }
    let (mut turns, mut saved, mut heard) = (interval(AMENDMENTS_INTERVAL), 0, true);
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
        let chain = federation.amendments();
        if let Some(file) = file.clone().filter(|_| chain.0.len() > saved) {
            saved = chain.0.len();
            spawn_blocking(move || {
                if let Err(error) = receipt_file::replace(&file, &encode(&*chain)) {
                    tracing::warn!(file = %file.display(), %error, "cannot save the amendments");
                }
            });
        }
    }
}

/// A file that is missing or damaged costs only the links that it held.
fn load(file: &Path, federation: &Federation) {
    let chain = fs::read(file).ok().and_then(|bytes| decode::<Chain>(&bytes).ok());
    federation.follow(&chain.unwrap_or_default().0);
}
