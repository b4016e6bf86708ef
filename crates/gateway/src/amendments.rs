//! Keeps up with the mint's amendments, which the gateway needs itself and passes on to wallets.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use harbormint_client::amendments::follow;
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
    let (mut turns, mut saved) = (interval(AMENDMENTS_INTERVAL), 0);
    turns.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    for guardian in (0..federation.n()).cycle() {
        turns.tick().await;
        let (url, proxy) = (federation.roster().swap_remove(guardian).url, Proxy::default());
        // Another guardian is asked next, so no failure matters.
        let _ = timeout(AMENDMENTS_INTERVAL * 5, follow(&federation, &url, &proxy)).await;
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
