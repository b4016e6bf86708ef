//! What a peer may send on each of ordering's channels.
//!
//! Votes and certificates have no price. The engine verifies a true one once, however often it
//! comes, and a false one mutes its sender. `docs/limits.md` has what these rest on.

use std::time::Duration;

use commonware_runtime::Quota;
use commonware_utils::NZU32;
use harbormint_transport::policer::Tariff;

use crate::{
    era_tag::TAG_BYTES_MAX,
    limits::{
        ANSWER_BATCHES_MAX, CHANNEL_COUNT, CONTROL_BYTES_MAX, MESSAGE_BYTES_MAX,
        SMALL_QUEUE_BYTES_MAX, UNSENT_ANSWER_BYTES_MAX, VOTE_BYTES_MAX, certificate_bytes_max,
    },
    wire::{Bulk, Control},
};

/// A signature to check and a batch to file, however small. An honest lane has 200 a second.
const PUSH_PRICE: Duration = Duration::from_millis(1);
/// A signature in an answer. An honest peer reads back 4,096 batches a second at most.
const ANSWERED_BATCH_PRICE: Duration = Duration::from_micros(100);
/// Copying and hashing, up to 250 MB a second. An honest peer answers at 67.
const BULK_BYTE_PRICE: Duration = Duration::from_nanos(4);
/// Signatures to check or to send. An honest peer sends 20 of each such kind a second, at most.
const SIGNED_CONTROL_PRICE: Duration = Duration::from_millis(5);
/// A certificate to send or to check. An honest engine lacks one now and then.
const RESOLVER_PRICE: Duration = Duration::from_millis(2);

/// The tariffs for votes, certificates, missed certificates, bulk data and the rest, in that order.
///
/// No more waits on the bulk channel than [a lane's window](crate::Config::lane_window_bytes) and a few answers.
pub fn tariffs(guardians: usize, lane_window_bytes: usize) -> [Tariff; CHANNEL_COUNT] {
    let small = |message_bytes_max, price| Tariff {
        quota: Quota::per_second(NZU32!(2048)).allow_burst(NZU32!(256)),
        message_bytes_max,
        queue_bytes_max: SMALL_QUEUE_BYTES_MAX,
        price,
    };
    let bulk = Tariff {
        quota: Quota::per_second(NZU32!(4096)).allow_burst(NZU32!(128)),
        message_bytes_max: MESSAGE_BYTES_MAX,
        queue_bytes_max: lane_window_bytes + UNSENT_ANSWER_BYTES_MAX,
        price: bulk_price,
    };
    [
        small(TAG_BYTES_MAX + VOTE_BYTES_MAX, Tariff::FREE),
        small(TAG_BYTES_MAX + certificate_bytes_max(guardians), Tariff::FREE),
        small(TAG_BYTES_MAX + certificate_bytes_max(guardians), |_| RESOLVER_PRICE),
        bulk,
        small(CONTROL_BYTES_MAX, control_price),
    ]
}

/// An answer pays less than a push: it is not read unless we have asked for one.
fn bulk_price(bytes: &[u8]) -> Duration {
    let push = if Bulk::is_push(bytes) { PUSH_PRICE } else { Duration::ZERO };
    let batches = Bulk::batches_claimed(bytes).min(ANSWER_BATCHES_MAX as u32);
    push + ANSWERED_BATCH_PRICE * batches + BULK_BYTE_PRICE * bytes.len() as u32
}

fn control_price(bytes: &[u8]) -> Duration {
    match borsh::from_slice(bytes) {
        Ok(Control::Probe(_) | Control::Signed { .. } | Control::Dispute(_)) => {
            SIGNED_CONTROL_PRICE
        }
        _ => Duration::ZERO,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Header, SignedBatch, SignedHeader, wire::encode};

    #[test]
    fn an_answer_pays_for_each_signature_in_it() {
        let (lane, parent, payload) = Default::default();
        let header = Header { author: 0, lane, sequence: 1, parent, payload };
        let signed = SignedHeader { header, signature: [0; 64] };
        let batches = vec![SignedBatch { signed, payload: Default::default() }; 50];
        let price = bulk_price(&encode(&Bulk::Batches(batches)));
        assert!((ANSWERED_BATCH_PRICE * 50..ANSWERED_BATCH_PRICE * 51).contains(&price));
    }
}
