//! When a connection does better on QUIC, and when on TCP again.

use std::time::Duration;

use tokio::time::Instant;

use super::{
    limits::{
        CALM_INTERVAL, CALM_PACKETS, DOUBT_TIMEOUT, LOSSY_PACKETS, ROUND_TRIP_MIN,
        SEGMENT_BYTES_MAX,
    },
    tcp_info::TcpInfo,
};

/// What TCP may send at once after a pause: RFC 6928.
const FIRST_WINDOW_SEGMENTS: u32 = 10;

/// Tells a lossy path from one that has lost a packet.
///
/// It counts packets and not seconds, so an idle link finds out before the load comes. And a new
/// connection moves at its first loss, since CUBIC would take many seconds to get over that one.
#[derive(Default)]
pub struct LossDetector {
    resent: u32,
    out_of_order: u32,
    /// Since when more have been resent than that.
    doubted_since: Option<Instant>,
    packets_at_loss: u32,
    lost_at: Option<Instant>,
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
    /// For a connection that has just come back from QUIC. What it lost before is no news.
    pub fn after(tcp: &TcpInfo) -> Self {
        Self {
            resent: tcp.resent.saturating_sub(tcp.needless),
            out_of_order: tcp.out_of_order,
            doubted_since: None,
            packets_at_loss: tcp.sent.wrapping_add(tcp.received),
            lost_at: None,
        }
    }

    /// Whether this sample shows that the connection would do better on QUIC.
    pub fn observe(&mut self, tcp: &TcpInfo, now: Instant) -> bool {
        let new = Self::after(tcp);
        let since = (new.resent > self.resent).then(|| self.doubted_since.unwrap_or(now));
        self.doubted_since = since;
        let has_lost = since.is_some_and(|it| tcp.is_recovering || now - it >= DOUBT_TIMEOUT);
        if !has_lost && new.out_of_order == self.out_of_order {
            return false;
        }
        let before = std::mem::replace(self, Self { lost_at: Some(now), ..new });
        self.packets_at_loss.wrapping_sub(before.packets_at_loss) < LOSSY_PACKETS
            // One gap lasts for a round trip, and so may show in two samples.
            && before.lost_at.is_none_or(|it| now - it > 2 * tcp.round_trip)
            && suits_quic(tcp)
    }
}

/// Whether QUIC would help if the path lost packets, and it has carried too few to tell.
pub fn is_untried(tcp: &TcpInfo) -> bool {
    suits_quic(tcp) && tcp.sent.saturating_add(tcp.received) < LOSSY_PACKETS
}

fn suits_quic(tcp: &TcpInfo) -> bool {
    tcp.least_round_trip >= ROUND_TRIP_MIN && tcp.segment_bytes <= SEGMENT_BYTES_MAX
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAR: TcpInfo = TcpInfo {
        segment_bytes: 1_448,
        round_trip: Duration::from_millis(80),
        least_round_trip: Duration::from_millis(80),
        threshold: 10,
        window: 10,
        sent: 0,
        received: 0,
        resent: 0,
        needless: 0,
        is_recovering: false,
        out_of_order: 0,
    };

    /// The samples are a second apart.
    fn verdicts<const N: usize>(samples: [TcpInfo; N]) -> [bool; N] {
        let (mut detector, mut now) = (LossDetector::default(), Instant::now());
        samples.map(|tcp| {
            now += Duration::from_secs(1);
            detector.observe(&tcp, now)
        })
    }

    #[test]
    fn only_early_or_repeated_loss_on_a_long_path_with_small_packets_is_a_reason_to_move() {
        let gap = |received, out_of_order| TcpInfo { received, out_of_order, ..FAR };
        assert_eq!(verdicts([FAR, gap(300, 5), gap(400, 5)]), [false, true, false]);
        let late = [1, 2].map(|it| gap(it * LOSSY_PACKETS, it));
        assert_eq!(
            verdicts([late[0], late[1], gap(2 * LOSSY_PACKETS + 300, 9)]),
            [false, false, true]
        );
        let near = TcpInfo { least_round_trip: Duration::from_millis(1), ..gap(300, 5) };
        assert_eq!(verdicts([near]), [false]);
        assert_eq!(verdicts([TcpInfo { segment_bytes: 8_948, ..gap(300, 5) }]), [false]);
    }

    #[test]
    fn a_packet_that_was_only_late_is_no_loss() {
        let resent = TcpInfo { resent: 1, ..FAR };
        let needless = TcpInfo { needless: 1, ..resent };
        assert_eq!(verdicts([resent, needless, needless]), [false; 3]);
        assert_eq!(verdicts([resent, resent]), [false, true]);
        assert_eq!(verdicts([TcpInfo { is_recovering: true, ..resent }]), [true]);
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
