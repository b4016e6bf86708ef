//! The judge of one guardian among seven, shown what each kind of trouble looks like.

use std::time::{Duration, SystemTime};

use Says::*;
use harbormint_ordering::Heard;
use harbormint_protocol::Position;

use super::{Judge, Observation};
use crate::{
    Obstacle, Outage, Phase, Readiness,
    limits::{PEER_SILENCE_MAX, READINESS_INTERVAL, STALL_TIMEOUT},
};

const OPEN: Verdict = (None, None);
const HOUR: Duration = Duration::from_hours(1);
/// Long enough for any trouble to show.
const A_WHILE: Duration = Duration::from_secs(4);

type Verdict = (Option<Obstacle>, Option<Outage>);

/// What a peer keeps reporting, if anything.
#[derive(Clone, Copy)]
enum Says {
    Ready,
    Unready,
    Recovering,
    /// No honest guardian does.
    ReadyWithoutVoting,
    Nothing,
}

const ALL_WORDS: [Says; 5] = [Ready, Unready, Recovering, ReadyWithoutVoting, Nothing];

struct Scene {
    judge: Judge,
    now: SystemTime,
    seen: Observation,
    peers: [Says; 6],
}

impl Scene {
    fn healthy() -> Self {
        let now = SystemTime::UNIX_EPOCH;
        let seen = Observation {
            is_live: true,
            is_voting: true,
            awaited_batch: None,
            ordered_at: None,
            is_window_full: false,
            is_disk_stuck: false,
            is_short_of_disk: false,
            is_turning_away: false,
            is_keyset_closed: false,
            finalized_height: 9,
            applied: (9, Position(90)),
            peers: vec![
                Heard {
                    at: now,
                    height: 9,
                    voting: true,
                    ready: true,
                    is_short_of_disk: false
                };
                6
            ],
        };
        let mut scene = Self { judge: Judge::new(7, 5, now), now, seen, peers: [Ready; 6] };
        scene.stays(OPEN, A_WHILE);
        scene
    }

    fn tick(&mut self) -> Readiness {
        self.now += READINESS_INTERVAL;
        for (says, heard) in self.peers.iter().zip(&mut self.seen.peers) {
            let (voting, ready) = match says {
                Ready => (true, true),
                Unready => (true, false),
                Recovering => (false, false),
                ReadyWithoutVoting => (false, true),
                Nothing => continue,
            };
            *heard = Heard { at: self.now, voting, ready, ..*heard };
        }
        self.judge.observe(&self.seen, self.now)
    }

    #[track_caller]
    fn stays(&mut self, verdict: Verdict, duration: Duration) {
        for _ in 0..duration.div_duration_f64(READINESS_INTERVAL).round() as u32 {
            let Readiness { obstacle, outage, .. } = self.tick();
            assert_eq!((obstacle, outage), verdict);
        }
    }

    /// Lets [`A_WHILE`] pass, checks the verdict, and returns it in words.
    #[track_caller]
    fn becomes(&mut self, verdict: Verdict) -> String {
        let end = self.now + A_WHILE;
        while self.now < end {
            self.tick();
        }
        self.stays(verdict, A_WHILE);
        self.tick().explain(&Phase::Live)
    }
}

#[test]
fn an_idle_mint_is_open_though_no_block_ever_comes() {
    Scene::healthy().stays(OPEN, HOUR);
}

#[test]
fn three_silent_guardians_are_no_quorum_until_one_is_back() {
    let mut scene = Scene::healthy();
    scene.peers[..3].fill(Nothing);
    scene.stays(OPEN, PEER_SILENCE_MAX);
    scene.stays((Some(Obstacle::NoQuorum), Some(Outage::NoQuorum)), A_WHILE);
    scene.peers[0] = Ready;
    scene.stays(OPEN, A_WHILE);
}

#[test]
fn a_guardian_that_hears_no_quorum_is_ready_while_its_batches_are_ordered() {
    let mut scene = Scene::healthy();
    scene.peers[..3].fill(Nothing);
    let order = |scene: &mut Scene, verdict| {
        for _ in 0..5 {
            scene.seen.ordered_at = Some(scene.now);
            scene.stays(verdict, STALL_TIMEOUT);
        }
    };
    order(&mut scene, OPEN);
    // Votes show no more than that a quorum votes.
    scene.peers[3] = Unready;
    order(&mut scene, (None, Some(Outage::TooFewReady)));
    scene.stays((Some(Obstacle::NoQuorum), Some(Outage::NoQuorum)), A_WHILE);
}

#[test]
fn a_guardian_admits_only_while_three_of_seven_have_room() {
    let mut scene = Scene::healthy();
    scene.seen.peers[..4].iter_mut().for_each(|peer| peer.is_short_of_disk = true);
    scene.stays(OPEN, A_WHILE);
    // One that is down has no room to offer.
    scene.peers[4] = Nothing;
    let words = scene.becomes((Some(Obstacle::PeersShortOfDisk), Some(Outage::Unknown)));
    assert!(words.contains("others' disks"), "{words}");
    assert_eq!(scene.tick().notice(true), harbormint_protocol::Notice::OnlySigns);

    // Two liars cannot close it, though it hears no other guardian that is ready.
    scene.seen.peers[2..].iter_mut().for_each(|peer| peer.is_short_of_disk = false);
    scene.peers[2..].fill(Unready);
    scene.becomes((None, Some(Outage::TooFewReady)));
}

#[test]
fn three_recovering_guardians_are_no_quorum() {
    let mut scene = Scene::healthy();
    scene.peers[..3].fill(Recovering);
    let words = scene.becomes((Some(Obstacle::NoQuorum), Some(Outage::NoQuorum)));
    assert!(words.contains("4 of 7") && words.contains("3 more are starting"), "{words}");
}

#[test]
fn a_window_that_stays_full_is_a_pause_even_with_no_work() {
    let mut scene = Scene::healthy();
    scene.seen.is_window_full = true;
    scene.stays(OPEN, STALL_TIMEOUT);
    scene.peers = [Ready, Ready, Unready, Unready, Unready, Nothing];
    let words = scene.becomes((Some(Obstacle::WindowFull), Some(Outage::NotCertifying)));
    assert!(words.contains("fewer than 5 guardians sign checkpoints"), "{words}");
    // A guardian that restarts meanwhile cannot go live, and gives the same reason.
    scene.seen.is_live = false;
    scene.stays((Some(Obstacle::NotLive), Some(Outage::NotCertifying)), A_WHILE);

    (scene.seen.is_live, scene.seen.is_window_full) = (true, false);
    scene.peers.fill(Ready);
    scene.stays(OPEN, A_WHILE);
}

#[test]
fn a_batch_that_waits_in_vain_is_a_halt_though_all_vote() {
    let mut scene = Scene::healthy();
    scene.seen.awaited_batch = Some(4);
    scene.stays(OPEN, STALL_TIMEOUT);
    // While the others get their batches ordered, the fault is this guardian's alone.
    scene.stays((Some(Obstacle::NotOrdered), None), A_WHILE);
    scene.peers.fill(Unready);
    scene.stays((Some(Obstacle::NotOrdered), Some(Outage::NotOrdering)), A_WHILE);
    // Blocks that order only the cheats' lanes are no progress.
    (scene.seen.finalized_height, scene.seen.applied.0) = (10, 10);
    scene.stays((Some(Obstacle::NotOrdered), Some(Outage::NotOrdering)), A_WHILE);

    // It does not wait for its peers to be ready before it is, or none would ever be.
    scene.seen.awaited_batch = None;
    scene.stays((None, Some(Outage::TooFewReady)), A_WHILE);
    scene.peers.fill(Ready);
    scene.stays(OPEN, A_WHILE);
}

#[test]
fn a_guardian_that_does_not_apply_is_unready_and_three_halt_the_mint() {
    let mut scene = Scene::healthy();
    scene.seen.finalized_height += 1;
    scene.stays(OPEN, STALL_TIMEOUT);
    scene.seen.finalized_height += 1;
    scene.peers[0] = Unready;
    let words = scene.becomes((Some(Obstacle::NotApplying), None));
    assert!(words.contains("disk may be stuck") && words.ends_with("Ordering works."), "{words}");
    scene.peers[1] = Nothing;
    scene.becomes((Some(Obstacle::NotApplying), Some(Outage::TooFewReady)));
}

#[test]
fn queues_that_never_empty_are_no_stall_while_they_move() {
    let mut scene = Scene::healthy();
    scene.seen.finalized_height = 1_000;
    for step in 0..100 {
        scene.seen.awaited_batch = Some(step);
        // A long block moves only the position, and one of refusals only the height.
        match step % 2 {
            0 => scene.seen.applied.0 += 1,
            _ => scene.seen.applied.1.0 += 1,
        }
        scene.stays(OPEN, STALL_TIMEOUT);
    }
}

#[test]
fn a_guardian_that_is_not_live_gives_its_phase_and_says_that_ordering_works() {
    let mut scene = Scene::healthy();
    scene.seen.is_live = false;
    scene.stays((Some(Obstacle::NotLive), None), A_WHILE);
    let words = scene.tick().explain(&Phase::Recovering);
    assert_eq!(words, format!("This guardian is {}. Ordering works.", Phase::Recovering));
}

#[test]
fn a_guardian_that_has_just_started_claims_no_outage() {
    let mut scene = Scene::healthy();
    scene.judge = Judge::new(7, 5, scene.now);
    scene.peers[..3].fill(Unready);
    scene.stays((None, Some(Outage::Unknown)), PEER_SILENCE_MAX - READINESS_INTERVAL);
    scene.stays((None, Some(Outage::TooFewReady)), A_WHILE);
}

#[test]
fn nothing_that_two_liars_say_turns_the_verdict() {
    for lies in ALL_WORDS.into_iter().flat_map(|one| ALL_WORDS.map(|other| [one, other])) {
        let scene = |honest: [Says; 4]| {
            let mut scene = Scene::healthy();
            scene.peers[..2].copy_from_slice(&lies);
            scene.peers[2..].copy_from_slice(&honest);
            scene
        };
        scene([Ready; 4]).stays(OPEN, 2 * A_WHILE);

        let words = scene([Nothing; 4]).becomes((Some(Obstacle::NoQuorum), Some(Outage::Unknown)));
        assert!(words.contains("it may be cut off"), "{words}");

        let mut stalled = scene([Unready; 4]);
        stalled.seen.awaited_batch = Some(1);
        stalled.becomes((Some(Obstacle::NotOrdered), Some(Outage::NotOrdering)));

        scene([Ready, Unready, Unready, Unready]).becomes((None, Some(Outage::TooFewReady)));
    }
}

#[test]
fn a_guardian_that_has_thawed_is_unready_until_it_is_near_the_others() {
    let mut scene = Scene::healthy();
    scene.seen.peers[..2].iter_mut().for_each(|liar| liar.height = u64::MAX);
    scene.stays(OPEN, A_WHILE);
    scene.seen.peers[2].height = 780;
    for height in (10..700).step_by(64) {
        scene.seen.applied.0 = height;
        scene.stays((Some(Obstacle::Behind), None), STALL_TIMEOUT);
    }
    scene.seen.applied.0 = 770;
    scene.stays(OPEN, A_WHILE);
}

#[test]
fn turning_requests_away_is_an_obstacle_only_while_none_is_decided() {
    let mut scene = Scene::healthy();
    scene.seen.is_turning_away = true;
    for _ in 0..10 {
        scene.seen.applied.1.0 += 1;
        scene.stays(OPEN, STALL_TIMEOUT);
    }
    let words = scene.becomes((Some(Obstacle::TurningAway), Some(Outage::Unknown)));
    assert!(!words.contains("works"), "{words}");
    assert_eq!(scene.tick().census.ready, 7);
}
