//! Links that are too slow for what is sent on them, so that it queues.

use std::{
    ops::Range,
    time::{Duration, SystemTime},
};

use super::MachineId;

/// For a while, one machine can send and receive only so much.
#[derive(Clone, Debug)]
pub struct SlowLink {
    /// Whose link it is.
    pub machine: MachineId,
    /// When it is slow, from the start of the storm.
    pub during: Range<Duration>,
    /// In each direction, for all its connections together.
    pub bytes_per_s: u32,
}

/// The queues of one [`SlowLink`].
pub(super) struct Queues {
    link: SlowLink,
    start: SystemTime,
    /// When what it sends, and what it receives, will have crossed.
    idle_at: [SystemTime; 2],
}

impl Queues {
    pub fn new(link: SlowLink, start: SystemTime) -> Self {
        Self { link, start, idle_at: [start; 2] }
    }

    /// How long the link holds up a packet between `ends`. It holds none once it is fast again.
    pub fn wait(&mut self, ends: [MachineId; 2], bytes: usize, now: SystemTime) -> Duration {
        let slow = self.start + self.link.during.start..self.start + self.link.during.end;
        let direction = ends.iter().position(|end| *end == self.link.machine);
        let Some(direction) = direction.filter(|_| slow.contains(&now)) else {
            return Duration::ZERO;
        };
        let crossing = Duration::from_secs(bytes as u64) / self.link.bytes_per_s;
        let idle_at = &mut self.idle_at[direction];
        *idle_at = (now.max(*idle_at) + crossing).min(slow.end);
        idle_at.duration_since(now).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_share_one_queue_each_way_until_the_link_is_fast_again() {
        let (start, s) = (SystemTime::UNIX_EPOCH, Duration::from_secs);
        let link = SlowLink { machine: 0, during: s(1)..s(6), bytes_per_s: 100 };
        let mut queues = Queues::new(link, start);
        assert_eq!(queues.wait([0, 1], 200, start), s(0));
        let ends = [[0, 1], [0, 2], [1, 0], [1, 2], [0, 1]];
        assert_eq!(ends.map(|ends| queues.wait(ends, 200, start + s(1))), [2, 4, 2, 0, 5].map(s));
        assert_eq!(queues.wait([0, 1], 200, start + s(6)), s(0));
    }
}
