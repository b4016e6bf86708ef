//! Guardian 3 of four sends what is false or useless. The others must not pay for it.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use commonware_codec::{DecodeExt as _, Encode as _};
use commonware_consensus::Viewable as _;
use commonware_p2p::{Recipients, Sender as _};
use commonware_runtime::Clock as _;
use commonware_utils::sync::Mutex;
use harbormint_protocol::{Digest, Era, LedgerHead, Position, Restart};
use harbormint_transport::policer::MUTE_DURATION;

use super::{
    network::{BULK, CERTIFICATES, CONTROL, Packet, VOTES},
    world::{World, ms, simulate},
};
use crate::{
    Tip, Vote,
    wire::{Bulk, Control, encode},
};

const CHEAT: usize = 3;

fn send(world: &World, channel: usize, bytes: impl Into<Bytes>) {
    world.network.port(CHEAT, channel).send(Recipients::All, bytes.into(), false);
}

/// Every message of these tests ends with a signature or with what one covers.
pub(super) fn spoil(bytes: &[u8]) -> Bytes {
    let mut bytes = bytes.to_vec();
    *bytes.iter_mut().nth_back(8).unwrap() ^= 1;
    bytes.into()
}

/// What the cheat sends on `channel` in the next second.
async fn record(world: &World, channel: usize) -> Vec<Bytes> {
    let sent = Arc::new(Mutex::new(Vec::new()));
    let log = sent.clone();
    world.network.links().tamper = Box::new(move |packet| {
        if (packet.from, packet.to, packet.channel) == (CHEAT, 0, channel) {
            log.lock().push(packet.bytes.clone());
        }
        true
    });
    world.wait(1000).await;
    std::mem::take(&mut sent.lock())
}

fn sum(world: &World, metric: &str) -> u64 {
    world.metric(metric).into_iter().sum()
}

/// The cheat is muted and not convicted. Once it has stopped, it is needed and heard.
async fn assert_muted_for_a_while(world: &mut World) {
    assert_eq!((world.muted(), world.convicted()), (BTreeSet::from([CHEAT]), BTreeSet::new()));
    assert_eq!(world.named(), world.muted());
    world.network.links().tamper = Box::new(|_| true);
    world.context.sleep(MUTE_DURATION).await;
    world.cut_power(2);
    let height = world.height();
    world.wait_until(2, "blocks with its votes", |world| world.height() > height + 10).await;
    world.settle(2, &[CHEAT]).await;
}

#[test]
fn false_certificates_cost_one_check_and_mute_their_sender() {
    // A notarization is left to the engine. A finalization that is far ahead is checked before it.
    for kind in [0, 2] {
        simulate(0, 4, async |world| {
            world.warm_up().await;
            let sent = record(world, CERTIFICATES).await;
            let mut forged = sent.iter().find(|it| it[0] == kind).unwrap().to_vec();
            // After the kind and the epoch comes the view, which was below 128.
            forged.splice(2..3, [0xff, 0x7f]);
            for _ in 0..100 {
                (0..10).for_each(|_| send(world, CERTIFICATES, forged.clone()));
                world.wait(5).await;
            }
            world.wait(100).await;
            assert_eq!(sum(world, "peer_mutes_total"), 3);
            assert!(sum(world, "peer_discarded_total") >= 3 * 999);
            assert_muted_for_a_while(world).await;
        });
    }
}

#[test]
fn a_false_vote_or_batch_mutes_its_sender() {
    for channel in [VOTES, BULK] {
        simulate(0, 4, async |world| {
            world.warm_up().await;
            world.network.links().tamper = Box::new(move |packet: &mut Packet| {
                if (packet.from, packet.channel) == (CHEAT, channel) {
                    packet.bytes = spoil(&packet.bytes);
                }
                true
            });
            world.wait(1000).await;
            assert_muted_for_a_while(world).await;
        });
    }
}

fn deny_voting(world: &World) {
    world.network.links().tamper = Box::new(|packet| {
        if (packet.from, packet.channel) == (CHEAT, CONTROL)
            && let Ok(Control::Report(mut report)) = borsh::from_slice(&packet.bytes)
        {
            report.voting = false;
            packet.bytes = encode(&Control::Report(report)).into();
        }
        true
    });
}

#[test]
#[should_panic = "honest guardians were muted"]
fn a_story_fails_if_an_honest_guardian_is_muted() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        send(world, CERTIFICATES, vec![0xff]);
        world.context.sleep(MUTE_DURATION + ms(500)).await;
        world.settle(10, &[CHEAT]).await;
        world.settle(1, &[]).await;
    });
}

#[test]
fn a_cheat_that_says_that_it_does_not_vote_is_named_at_once() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        deny_voting(world);
        send(world, CERTIFICATES, vec![0xff]);
        world.wait(200).await;
        assert_eq!((world.muted(), world.named()), ([CHEAT].into(), [CHEAT].into()));
    });
}

/// Starts all, of which the first `count` know of a signed restart.
fn start_after_a_restart(world: &mut World, count: usize) {
    let block = Digest([0; 32]);
    let ledger = LedgerHead { position: Position(0), head: block };
    let restart = Restart {
        previous: Era::FIRST,
        height: 0,
        block,
        ledger,
        writes_off: false,
        amendments: None,
    };
    world.nodes[..count].iter_mut().for_each(|node| node.restart = Some(restart));
    world.start_all();
}

#[test]
fn nobody_is_muted_while_a_sound_guardian_goes_on_voting_in_another_era() {
    for count in [3, 1] {
        simulate(0, 4, async |world| {
            start_after_a_restart(world, count);
            for _ in 0..20 {
                world.wait(1000).await;
                assert_eq!((world.muted(), world.named()), Default::default());
            }
            assert!(world.height() > 0, "the three of one era make no block");
        });
    }
}

#[test]
fn a_false_vote_of_a_later_era_mutes_its_sender() {
    simulate(0, 4, async |world| {
        start_after_a_restart(world, 4);
        world.wait_until(10, "blocks", |world| world.height() > 0).await;
        world.network.links().tamper = Box::new(|packet| {
            if (packet.from, packet.channel) == (CHEAT, VOTES) {
                packet.bytes = spoil(&packet.bytes);
            }
            true
        });
        world.wait(1000).await;
        assert_eq!((world.muted(), world.named()), ([CHEAT].into(), [CHEAT].into()));
    });
}

#[test]
fn a_leader_cannot_have_those_muted_who_pass_on_its_false_proposal() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        // Guardian 0 gets a rival proposal with no valid signature, and shows it to the voters.
        let disputes = Arc::new(Mutex::new(0));
        let seen = disputes.clone();
        world.network.links().tamper = Box::new(move |packet| {
            if (packet.from, packet.to, packet.channel) == (1, 0, VOTES)
                && let Ok(Vote::Notarize(mut vote)) = Vote::decode(packet.bytes.clone())
                && vote.view().get() % 2 == 0
            {
                vote.proposal.payload.0[0] ^= 1;
                packet.bytes = Vote::Notarize(vote).encode();
            }
            let is_dispute = matches!(borsh::from_slice(&packet.bytes), Ok(Control::Dispute(_)));
            *seen.lock() +=
                usize::from(packet.from == 0 && packet.channel == CONTROL && is_dispute);
            true
        });
        world.wait(2000).await;
        assert!(*disputes.lock() > 0);
        world.network.links().tamper = Box::new(|_| true);
        world.settle(10, &[1]).await;
    });
}

#[test]
fn an_answer_that_nobody_asked_for_is_not_read() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        let push = spoil(&record(world, BULK).await[0]);
        let Ok(Bulk::Push(forged, _)) = borsh::from_slice(&push) else { panic!("it pushes") };
        (0..100).for_each(|_| send(world, BULK, encode(&Bulk::Batches(vec![forged.clone()]))));
        world.wait(100).await;
        assert_eq!(sum(world, "peer_dropped_total"), 3 * 100);
        // Reading one would have muted it.
        world.settle(1, &[]).await;
    });
}

#[test]
fn probes_are_answered_at_their_price_and_delay_nobody_else() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        let answers = Arc::new(Mutex::new(0));
        let seen = answers.clone();
        world.network.links().tamper = Box::new(move |packet| {
            let is_answer = matches!(borsh::from_slice(&packet.bytes), Ok(Control::Signed { .. }));
            *seen.lock() += usize::from(packet.from == 0 && packet.channel == CONTROL && is_answer);
            true
        });
        for _ in 0..200 {
            (0..20).for_each(|_| send(world, CONTROL, encode(&Control::Probe(0))));
            world.wait(10).await;
        }
        // Two seconds' worth, and the one that it had saved.
        assert!((550..=600).contains(&*answers.lock()), "{answers:?}");
        // Five hops, and the wait for an attester: the cheat's reports are behind its probes.
        assert!(world.history().slowest < ms(5 * 40 + 50 + 150), "{:?}", world.history().slowest);
        assert_eq!(world.muted(), BTreeSet::new());
    });
}

#[test]
fn tiny_batches_are_read_back_no_faster_than_large_ones() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        world.wait(3000).await;
        let tip: Tip = world.history().blocks.values().next_back().unwrap().0.tips[0];
        assert!(tip.sequence >= 64);
        let answers = Arc::new(Mutex::new(0));
        let seen = answers.clone();
        world.network.links().tamper = Box::new(move |packet| {
            let is_answer = packet.channel == BULK && !Bulk::is_push(&packet.bytes);
            *seen.lock() += usize::from(packet.from == 0 && is_answer);
            true
        });
        for _ in 0..1000 {
            send(world, CONTROL, encode(&Control::GetBatches { author: 0, tip, above: 0 }));
            world.wait(1).await;
        }
        // Each takes 64 reads.
        assert!((50..=70).contains(&*answers.lock()), "{answers:?}");
    });
}

#[test]
fn the_largest_federation_is_never_held_back_or_discarded() {
    simulate(0, 31, async |world| {
        world.history().load = Some(ms(400));
        world.start_all();
        world.wait_until(5, "the first blocks", |world| world.height() >= 3).await;
        // Its probe is answered with the longest control message, and it fetches what it missed.
        world.cut_power(5);
        world.wait(200).await;
        world.start(5);
        world.settle(3, &[]).await;
        assert_eq!(sum(world, "peer_delayed_total") + sum(world, "peer_discarded_total"), 0);
    });
}

#[test]
fn what_piles_up_in_a_pause_is_neither_held_back_nor_discarded() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        world.history().load = Some(ms(10));
        let until = world.context.current() + ms(3000);
        let links = (0..3).flat_map(|peer| [(peer, CHEAT), (CHEAT, peer)]);
        world.network.links().held.extend(links.map(|link| (link, until)));
        world.wait(3200).await;
        world.settle(3, &[]).await;
        assert_eq!(sum(world, "peer_delayed_total") + sum(world, "peer_discarded_total"), 0);
    });
}
