//! When a connection does better on QUIC, and when on TCP again.

use std::time::Duration;

use tokio::time::Instant;

use super::{
    limits::{CALM_INTERVAL, CALM_PACKETS, LOSS_MEMORY, ROUND_TRIP_MIN, SEGMENT_BYTES_MAX},
    tcp_info::TcpInfo,
};

/// What TCP may send at once after a pause: RFC 6928.
const FIRST_WINDOW_SEGMENTS: u32 = 10;

/// Tells a lossy path from one that has lost a packet.
#[derive(Default)]
pub struct LossDetector {
    counts: [u32; 2],
    last_loss: Option<Instant>,
}

/// Tells that a path has stopped losing packets.
#[derive(Default)]
pub struct CalmDetector {
    last: Totals,
    packets_at_loss: u64,
}

/// What a QUIC connection has done so far.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    /// In both directions.
    pub packets: u64,
    pub lost_packets: u64,
    pub sent_bytes: u64,
}

impl CalmDetector {
    /// Takes a sample each [`CALM_INTERVAL`], and says whether TCP could take over unnoticed.
    ///
    /// TCP remembers its losses. It grows fast only to `threshold` segments, and takes seconds for
    /// more. So a busy link waits for a quieter hour.
    pub fn observe(&mut self, totals: Totals, round_trip: Duration, threshold: u32) -> bool {
        let last = std::mem::replace(&mut self.last, totals);
        if totals.lost_packets != last.lost_packets {
            self.packets_at_loss = totals.packets;
        }
        let window = f64::from(threshold.max(FIRST_WINDOW_SEGMENTS)) * f64::from(SEGMENT_BYTES_MAX);
        let sent = (totals.sent_bytes - last.sent_bytes) as f64;
        totals.packets - self.packets_at_loss >= CALM_PACKETS
            && sent * round_trip.div_duration_f64(CALM_INTERVAL) <= window
    }
}

impl LossDetector {
    /// Whether this sample shows that the connection would do better on QUIC.
    pub fn observe(&mut self, tcp: &TcpInfo, now: Instant) -> bool {
        let counts = [tcp.resent, tcp.out_of_order];
        std::mem::replace(&mut self.counts, counts) != counts
            && self.last_loss.replace(now).is_some_and(|last| now - last < LOSS_MEMORY)
            && tcp.least_round_trip >= ROUND_TRIP_MIN
            && tcp.segment_bytes <= SEGMENT_BYTES_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAR: TcpInfo = TcpInfo {
        segment_bytes: 1_448,
        round_trip: Duration::from_millis(80),
        least_round_trip: Duration::from_millis(80),
        threshold: 10,
        sent: 0,
        resent: 0,
        out_of_order: 0,
    };

    /// Each sample is its second, and the segments resent and received out of order so far.
    fn verdicts<const N: usize>(path: TcpInfo, samples: [(u64, u32, u32); N]) -> [bool; N] {
        let (mut detector, start) = (LossDetector::default(), Instant::now());
        samples.map(|(second, resent, out_of_order)| {
            let now = start + Duration::from_secs(second);
            detector.observe(&TcpInfo { resent, out_of_order, ..path }, now)
        })
    }

    #[test]
    fn only_repeated_loss_on_a_long_path_with_small_packets_is_a_reason_to_move() {
        let samples = [(0, 0, 0), (1, 9, 0), (2, 9, 0), (20, 10, 0), (21, 10, 5), (22, 11, 5)];
        assert_eq!(verdicts(FAR, samples), [false, false, false, false, true, true]);
        let near = TcpInfo { least_round_trip: Duration::from_millis(1), ..FAR };
        assert_eq!(verdicts(near, samples), [false; 6]);
        assert_eq!(verdicts(TcpInfo { segment_bytes: 8_948, ..FAR }, samples), [false; 6]);
    }

    #[test]
    fn a_link_returns_after_many_packets_without_a_loss_once_tcp_can_carry_its_rate() {
        let (mut detector, mut totals) = (CalmDetector::default(), Totals::default());
        let mut after = |packets, lost_packets, mbit_s: u64, threshold| {
            totals.packets += packets;
            totals.lost_packets += lost_packets;
            totals.sent_bytes += mbit_s * 125_000 * CALM_INTERVAL.as_secs();
            detector.observe(totals, FAR.round_trip, threshold)
        };
        assert!(!after(CALM_PACKETS, 1, 1, 2) && !after(CALM_PACKETS - 1, 0, 1, 2));
        assert!(after(1, 0, 1, 2));
        assert!(!after(1, 0, 10, 20) && after(1, 0, 10, 100));
        assert!(!after(1, 1, 1, 100));
    }
}
