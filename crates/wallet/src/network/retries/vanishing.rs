//! Telling a gateway that is gone from one that is slow.
//!
//! No fixed wait could tell it from a member's slow link, a slow mint, or a crowd at every gateway. All
//! those delay the other gateways too. So a silent gateway is probed, and is passed over only if it
//! leaves that unanswered while another one answers.

use std::{pin::pin, time::Duration};

use futures::{
    StreamExt,
    future::{BoxFuture, pending},
    stream::FuturesUnordered,
};
use tokio::time::{Instant, sleep, sleep_until};

use super::ROUTE_TIMEOUT;
use crate::limits::{PROBE_AFTER_MS, PROBE_HEAD_START_MS, PROBE_QUICK_MS, PROBE_SLOWNESS_FACTOR};

/// Whether a route's first hop answers at all, however slow the party behind it is.
pub(super) type Probe<T> = for<'a> fn(&'a T) -> BoxFuture<'a, bool>;

const PROBE_AFTER: Duration = Duration::from_millis(PROBE_AFTER_MS);

/// Returns if the `silent` route seems to be gone, with the place of the `rivals` that has answered.
///
/// If none answers, it returns only for a wallet that `has_fallback`, or a route that fails its probe.
pub(super) async fn vanishes<T>(
    probe: Probe<T>,
    silent: &T,
    rivals: Vec<&T>,
    has_fallback: bool,
) -> Option<usize> {
    let (began, mut head_start) = (Instant::now(), Duration::from_millis(PROBE_HEAD_START_MS));
    let rivals = &rivals;
    loop {
        sleep(PROBE_AFTER).await;
        let probed_at = Instant::now();
        let mut others = pin!(async move {
            sleep(head_start).await;
            match first_to_answer(probe, rivals, has_fallback).await {
                None if has_fallback => sleep_until(began + ROUTE_TIMEOUT).await,
                None => pending().await,
                rival => return rival,
            }
            None
        });
        let is_there = tokio::select! {
            biased;
            is_there = probe(silent) => is_there,
            rival = &mut others => return rival,
        };
        if !is_there {
            tokio::select! {
                rival = others => return rival,
                () = sleep_until(began + ROUTE_TIMEOUT) => return None,
            }
        }
        // The gateway is behind, or the link is slow. Further probes would only add to that.
        if probed_at.elapsed() > PROBE_AFTER {
            return pending().await;
        }
        head_start = head_start.max(probed_at.elapsed() * 2);
    }
}

/// Probes one after the other, while those before fail or are silent. If it `may_give_up`, it waits
/// no longer for the last than for the others.
async fn first_to_answer<T>(probe: Probe<T>, rivals: &[&T], may_give_up: bool) -> Option<usize> {
    let (mut unprobed, mut probing) = (rivals.iter().enumerate(), FuturesUnordered::new());
    loop {
        probing.extend(unprobed.next().map(|(place, rival)| async move {
            let began = Instant::now();
            (probe(rival).await, place, began.elapsed())
        }));
        tokio::select! {
            answer = probing.next() => if let (true, place, took) = answer? {
                // Where all are slow, one that is a little slower is not gone.
                let slowness = took.saturating_sub(Duration::from_millis(PROBE_QUICK_MS));
                sleep(slowness * PROBE_SLOWNESS_FACTOR).await;
                return Some(place);
            },
            () = sleep(ROUTE_TIMEOUT) => if may_give_up && unprobed.len() == 0 {
                return None;
            },
        }
    }
}
