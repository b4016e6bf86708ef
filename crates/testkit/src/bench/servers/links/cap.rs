//! One direction of a link of limited rate, with one queue for all connections: first in, first out.

use std::time::Duration;

use commonware_utils::sync::Mutex;
use tokio::time::Instant;

use crate::bench::limits::{
    CAP_PIECE, CAP_WINDOW_PACKETS_MIN, LINK_READ_BYTES, PACKET_HEADER_BYTES, PACKET_PAYLOAD_BYTES,
};

/// It only keeps the time. The caller holds the bytes, and must stop adding to a full queue.
pub struct Cap {
    bytes_per_s: f64,
    /// When the last byte in the queue will have left.
    empty_at: Mutex<Instant>,
}

impl Cap {
    pub fn new(mbit_s: f64) -> Self {
        Self { bytes_per_s: mbit_s * 1e6 / 8.0, empty_at: Mutex::new(Instant::now()) }
    }

    /// Puts `len` bytes at the end of the queue, with their packets' headers. Returns when they leave it.
    pub fn enqueue(&self, len: usize, now: Instant) -> Instant {
        let on_wire = len + len.div_ceil(PACKET_PAYLOAD_BYTES) * PACKET_HEADER_BYTES;
        let mut empty_at = self.empty_at.lock();
        *empty_at = now.max(*empty_at) + Duration::from_secs_f64(on_wire as f64 / self.bytes_per_s);
        *empty_at
    }

    /// What a connection may enqueue in one turn.
    pub fn piece_bytes(&self) -> usize {
        self.whole_packets(CAP_PIECE, 1).min(LINK_READ_BYTES)
    }

    /// What a proxy's socket must hold to keep the link busy, if the other end is `round_trip` away.
    pub fn window_bytes(&self, round_trip: Duration) -> u32 {
        self.whole_packets(round_trip, CAP_WINDOW_PACKETS_MIN).try_into().unwrap_or(u32::MAX)
    }

    /// The payload of the packets that pass in `time`, and of at least `least`.
    fn whole_packets(&self, time: Duration, least: usize) -> usize {
        let packets = (self.bytes_per_s * time.as_secs_f64()) as usize / PACKET_PAYLOAD_BYTES;
        packets.max(least) * PACKET_PAYLOAD_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_packet_takes_a_millisecond_at_12_mbit_s_and_idle_time_is_not_saved_up() {
        let (cap, ms) = (Cap::new(12.0), Duration::from_millis);
        let later = Instant::now() + ms(1000);
        assert_eq!(cap.enqueue(100 * PACKET_PAYLOAD_BYTES, later), later + ms(100));
        assert_eq!(cap.enqueue(PACKET_PAYLOAD_BYTES, later + ms(50)), later + ms(101));
        assert_eq!(cap.enqueue(PACKET_PAYLOAD_BYTES, later + ms(500)), later + ms(501));
    }
}
