//! Notices a firewall that lets through too little UDP to carry a link, and too much to end it.

use tokio::time::sleep;

use crate::network::limits::{SILENCE_TIMEOUT, THROTTLED_LOSS_MIN, THROTTLED_PACKETS_MIN};

/// Returns once this end has twice in a row lost far more of its packets than the share `tcp_loss`.
/// Once may be an outage of the whole path.
pub async fn notice(connection: &quinn::Connection, tcp_loss: f64) {
    let (mut before, mut was_bad) = (connection.stats().path, false);
    loop {
        sleep(SILENCE_TIMEOUT).await;
        let now = connection.stats().path;
        let lost = now.lost_packets - before.lost_packets;
        let loss = lost as f64 / (now.sent_packets - before.sent_packets) as f64;
        let is_bad = lost >= THROTTLED_PACKETS_MIN && loss > THROTTLED_LOSS_MIN + 2.0 * tcp_loss;
        if is_bad && was_bad {
            return;
        }
        (before, was_bad) = (now, is_bad);
    }
}
