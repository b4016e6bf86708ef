//! How long a wallet stays away from a mint that has turned it away.

use std::{cell::Cell, time::Duration};

use harbormint_client::Error;
use harbormint_wallet::{Party, Routes};
use tokio::time::Instant;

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
