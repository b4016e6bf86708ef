//! The ledger grows for ever, and the number of files that a process may hold open does not.

use harbormint_protocol::EpochRules;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::stage::{node, play};

const DESCRIPTORS: u64 = 256;

#[test]
fn a_guardian_can_have_more_segments_than_descriptors() {
    let a_segment_each = EpochRules { blocks_max: 1, segment_entries_min: 1, ..Default::default() };
    play(4, a_segment_each, |stage| {
        let pid = Pid::from_raw(stage.local.pid(node(3)).unwrap() as i32);
        let limit = Rlimit { current: Some(DESCRIPTORS), maximum: Some(DESCRIPTORS) };
        prlimit(pid, Resource::Nofile, limit).unwrap();
        for _ in 0..DESCRIPTORS + 20 {
            stage.members.spend();
            stage.local.check_running().unwrap();
        }
    });
}
