//! How long a wallet stays away from a mint that has turned it away.

use std::{
    cell::Cell,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::FutureExt;
use harbormint_client::Error;
use harbormint_wallet::{Party, Routes};
use tokio::{
    runtime::Builder,
    time::{Instant, sleep},
};

/// What a gateway asks for late in a burst.
const HINT: Duration = Duration::from_secs(10);
/// What `workloads/overload.toml` allows after one.
const RECOVERY: Duration = Duration::from_secs(5);

#[tokio::test(start_paused = true)]
async fn one_who_was_turned_away_twice_is_served_soon_after_the_burst() {
    let (refusals, room_since) = (Cell::new(0), Cell::new(Instant::now()));
    let mint = async |(): &()| {
        if refusals.replace(refusals.get() + 1) < 2 {
            room_since.set(Instant::now());
            return Err(Error::Busy { retry_after: HINT }.into());
        }
        Ok(room_since.get().elapsed())
    };
    let routes = Routes::new(Party::Mint, vec![()]);
    let waited = routes.ask(Duration::from_secs(30), mint).await.unwrap();
    assert!(waited < RECOVERY, "it pauses for {waited:?} although there is room");
}

/// All four gateways are behind: each answers a probe after 1 s, and a request after 10 s.
#[test]
fn a_wallet_does_not_multiply_its_calls_to_gateways_that_are_behind() {
    let calls = Arc::new(AtomicU32::new(0));
    async fn call(calls: &AtomicU32, seconds: u64) {
        calls.fetch_add(1, Relaxed);
        sleep(Duration::from_secs(seconds)).await;
    }
    let routes = Routes::new(Party::Mint, vec![calls.clone(); 4])
        .with_probe(|calls| call(calls, 1).map(|()| true).boxed());
    let runtime = Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    runtime.block_on(routes.ask(Duration::from_secs(30), |calls| call(calls, 10).map(Ok))).unwrap();

    // That is room for a second gateway, and for one probe.
    assert!(calls.load(Relaxed) <= 3, "{calls:?} calls for one request");
}
