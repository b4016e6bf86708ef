//! Begins the client's state anew when a guardian is added or removed, since guardians' numbers change then.
//!
//! Calls that were under way end with an unknown outcome, as if the mint had not answered.

use std::{
    iter::{once, repeat},
    sync::Arc,
};

use harbormint_protocol::GuardianId;
use tokio::sync::mpsc;

use super::event::Event;
use crate::{Config, Runtime, limits::TURN_GAP};

pub type Inbox = mpsc::UnboundedReceiver<Event>;

/// Has `run` serve the calls in `inbox` for each size of the roster in turn, until it keeps `inbox`.
///
/// `run` is also told whether the size has just changed.
pub async fn for_each_size<E: Runtime, F: Future<Output = Option<Inbox>> + Send + 'static>(
    runtime: E,
    mut config: Config,
    (events, mut inbox): (mpsc::UnboundedSender<Event>, Inbox),
    run: impl Fn(E, Config, Inbox, bool) -> F + Send + Sync + 'static,
) {
    let (mint, run) = (config.federation.clone(), Arc::new(run));
    let addresses = std::mem::take(&mut config.addresses);
    for has_resized in once(false).chain(repeat(true)) {
        config.federation = Arc::new(mint.at_this_size());
        // A wallet holds its receipt without the request, and does not show it. That would link its sessions.
        let held = mint.held_receipt().filter(|it| it.summary.is_some());
        config.shown = held.map(Box::new).or(config.shown);
        let seats = config.federation.guardian_ids().zip(config.federation.join_numbers());
        let address = |number| addresses.get(&GuardianId(u8::try_from(number).ok()?)).cloned();
        config.addresses = seats.filter_map(|(seat, it)| Some((seat, address(it)?))).collect();

        let senders = events.strong_count();
        let (run, sized) = (run.clone(), config.clone());
        let task =
            runtime.child("roster").spawn(move |runtime| run(runtime, sized, inbox, has_resized));
        let Ok(Some(given_back)) = task.await else { return };
        inbox = given_back;

        // What its sessions and workers still report names guardians by their old numbers.
        while events.strong_count() > senders {
            runtime.sleep(TURN_GAP).await;
        }
        for _ in 0..inbox.len() {
            if let Ok(event @ (Event::Call(_) | Event::Furthest(_) | Event::Stop)) =
                inbox.try_recv()
            {
                _ = events.send(event);
            }
        }
    }
}
