//! Up to f guardians misbehave.

use std::collections::BTreeSet;

use bytes::Bytes;
use commonware_codec::{DecodeExt as _, Encode as _};
use commonware_consensus::{
    Viewable as _,
    simplex::{
        scheme::ed25519::Scheme,
        types::{Finalize, Notarize, Nullify, Proposal},
    },
    types::{Epoch, Round, View},
};
use commonware_cryptography::{Signer as _, blake3::Digest, ed25519::PrivateKey};
use commonware_p2p::{Recipients, Sender as _};
use commonware_runtime::Clock as _;
use commonware_utils::ordered::Set;

use super::{
    guardian::POISON,
    network::{BULK, CONTROL, Packet, VOTES},
    world::{NAMESPACE, World, ms, signers, simulate},
};
use crate::{
    Evidence, Header, LaneName, PAYLOAD_BYTES_MAX, SignedBatch, Timing, Verdict, Vote, vote_domain,
    wire::{Bulk, Control, Spares, encode},
};

fn bulk(packet: &Packet) -> Option<Bulk> {
    (packet.channel == BULK).then(|| borsh::from_slice(&packet.bytes).unwrap())
}

fn sign(header: Header, payload: &'static [u8], signer: &PrivateKey) -> SignedBatch {
    let header = Header { payload: blake3::hash(payload).into(), ..header };
    SignedBatch { signed: header.sign(&NAMESPACE, signer), payload: Bytes::from_static(payload) }
}

fn first_header(author: u8, number: u64) -> Header {
    let lane = LaneName { number, nonce: 0 };
    Header { author, lane, sequence: 1, parent: [0; 32], payload: [0; 32] }
}

/// The first leader has lost its term, and the second has kept its own.
async fn assert_replaced_once(world: &mut World) {
    world.wait(3000).await;
    assert_eq!(world.leader(0), 2);
    world.settle(2, &[1]).await;
}

#[test]
fn a_leader_that_censors_a_lane_loses_its_term() {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        assert_eq!(world.leader(0), 1);
        world.network.links().tamper = Box::new(|packet| {
            let author = match bulk(packet) {
                Some(Bulk::Push(batch, _)) => Some(batch.signed.header.author),
                Some(Bulk::Batches(all)) => all.first().map(|batch| batch.signed.header.author),
                _ => None,
            };
            packet.to != 1 || author != Some(4)
        });
        assert_replaced_once(world).await;
        let slowest = world.history().slowest;
        assert!(slowest < ms(2000), "{slowest:?}");
    });
}

/// A lane that came in a burst is given time to travel, but no more than a full window takes.
#[test]
fn a_leader_that_censors_a_heavy_lane_loses_its_term() {
    for (bytes, gap, limit) in [(20_000, 5, 1600), (PAYLOAD_BYTES_MAX, 40, 3000)] {
        simulate(0, 4, async |world| {
            world.warm_up().await;
            world.network.links().tamper = Box::new(|packet| {
                let is_fetched = !Bulk::is_push(&packet.bytes);
                (packet.to, packet.channel) != (1, BULK) || packet.from != 3 && !is_fetched
            });
            world.history().payload_bytes = bytes;
            world.history().load = Some(ms(gap));
            world.wait(400).await;
            if bytes == PAYLOAD_BYTES_MAX {
                world.history().load = None;
            }
            world.wait(limit - 400).await;
            assert_eq!(world.leader(0), 2, "with batches of {bytes} bytes");
        });
    }
}

#[test]
fn a_leader_that_paces_just_under_the_timeout_loses_its_term() {
    simulate(0, 7, async |world| {
        let pace = ms(235);
        world.nodes[1].timing = Timing { heartbeat: pace, block_gap: pace, ..Timing::default() };
        world.start_all();
        world.wait(1000).await;
        assert_eq!((world.leader(0), world.height() > 1), (1, true), "it meets the timeout");
        world.wait_until(5, "the next term", |world| world.leader(0) != 1).await;
        assert_replaced_once(world).await;
    });
}

#[test]
fn authors_that_withhold_batches_cannot_unseat_an_honest_leader() {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        // Guardian 5 sends to the leader alone, and 6 to all but the leader. Both complain.
        world.network.links().tamper = Box::new(|packet| {
            if packet.from >= 5
                && packet.channel == CONTROL
                && let Control::Report(mut report) = borsh::from_slice(&packet.bytes).unwrap()
            {
                report.complaint = Some(1);
                packet.bytes = encode(&Control::Report(report)).into();
            }
            packet.channel != BULK || packet.from < 5 || (packet.from == 5) == (packet.to == 1)
        });
        world.wait(8000).await;
        assert_eq!(world.leader(0), 1);
        world.settle(2, &[5, 6]).await;
        let slowest = world.history().slowest;
        assert!(slowest < ms(1000), "{slowest:?}");
    });
}

/// Each vote of guardians 5 and 6 becomes one to end its view.
fn vote_to_end_every_view(world: &World) {
    let (roster, signers) = (Set::from_iter_dedup(world.roster.clone()), world.signers.clone());
    let scheme = |signer| Scheme::signer(&vote_domain(&NAMESPACE), roster.clone(), signer);
    let schemes: Vec<_> = signers.into_iter().map(|it| scheme(it).unwrap()).collect();
    world.network.links().tamper = Box::new(move |packet| {
        if packet.from >= 5 && packet.channel == VOTES {
            let view = Vote::decode(packet.bytes.clone()).unwrap().view();
            let scheme = &schemes[packet.from];
            let vote = Nullify::sign::<Digest>(scheme, Round::new(Epoch::zero(), view));
            packet.bytes = Vote::Nullify(vote.unwrap()).encode();
        }
        true
    });
}

#[test]
fn cheats_that_vote_to_end_every_view_cannot_unseat_an_honest_leader() {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        vote_to_end_every_view(world);
        world.wait(3000).await;
        assert_eq!(world.leader(0), 1);
        world.settle(2, &[5, 6]).await;
    });
}

/// One link after another holds its packets for as long as TCP does after a loss.
#[test]
fn a_cheat_that_votes_to_end_every_view_does_not_make_a_lost_packet_cost_a_term() {
    for is_one_dead in [true, false] {
        simulate(0, 7, async |world| {
            world.warm_up().await;
            if is_one_dead {
                world.cut_power(5);
            }
            vote_to_end_every_view(world);
            let links = (0..5).flat_map(|from| (0..5).map(move |to| (from, to)));
            for link in links.filter(|(from, to)| from != to) {
                world.wait(400).await;
                let until = world.context.current() + ms(200);
                world.network.links().held.insert(link, until);
            }
            assert_eq!(world.metric("leader_changes_total").into_iter().max(), Some(0));
            world.settle(2, &[5, 6]).await;
        });
    }
}

#[test]
fn a_forked_lane_convicts_its_author_and_one_branch_is_ordered() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        let signer = world.signers[3].clone();
        world.network.links().tamper = Box::new(move |packet| {
            if let (3, 0 | 2, Some(Bulk::Push(batch, _))) = (packet.from, packet.to, bulk(packet)) {
                packet.bytes = encode(&Bulk::Push(
                    sign(batch.signed.header, b"fork", &signer),
                    Spares::default(),
                ))
                .into();
            }
            true
        });
        world.wait(2000).await;
        world.settle(2, &[3]).await;
        assert_eq!(world.convicted(), BTreeSet::from([3]));
    });
}

#[test]
fn an_invalid_batch_convicts_its_author_even_if_it_leads() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        world.history().poisoner = Some(1);
        world.wait(500).await;
        assert_eq!(world.convicted(), BTreeSet::from([1]));
        world.wait(1000).await;
        assert_ne!(world.leader(0), 1);
        world.settle(2, &[1]).await;
    });
}

#[test]
fn a_flood_of_batches_that_cannot_be_ordered_fills_neither_memory_nor_disk() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        world.cut_power(3);
        world.settle(2, &[]).await;
        world.wait(2000).await;
        let before = world.nodes[0].disk.bytes();
        let mut port = world.network.port(3, BULK);
        for number in 0..4000 {
            let header = Header { sequence: 2, ..first_header(3, u64::MAX / 2 + number) };
            let batch = sign(header, b"orphan", &world.signers[3]);
            port.send(
                Recipients::One(world.roster[0].clone()),
                encode(&Bulk::Push(batch, Spares::default())),
                false,
            );
            world.wait(1).await;
            if number % 100 == 0 {
                let held = world.metric("peer_held_bytes").into_iter().max();
                assert!(held <= Some(super::world::LANE_PUSHED_BYTES_MAX as u64));
            }
        }
        assert!(world.metric("peer_held_bytes").into_iter().max() > Some(0));
        assert!(world.nodes[0].disk.bytes() < before + 4096);
    });
}

#[test]
fn twins_are_convicted_and_cannot_fork_the_chain() {
    simulate(0, 4, async |world| {
        world.add_node(1).await;
        world.warm_up().await;
        world.wait(2000).await;
        world.settle(5, &[1]).await;
        assert_eq!(world.convicted(), BTreeSet::from([1]));
    });
}

#[test]
fn a_leader_that_tells_each_half_another_story_is_convicted() {
    simulate(0, 4, async |world| {
        // No guardian hears the votes of both twins.
        let twin = world.add_node(1).await;
        let unheard = [(1, 0), (twin, 2), (twin, 3)];
        world.network.links().tamper = Box::new(move |packet| {
            packet.channel != VOTES || !unheard.contains(&(packet.from, packet.to))
        });
        world.warm_up().await;
        world.settle(5, &[1]).await;
        assert!(world.history().evidence.iter().any(|it| matches!(it, Evidence::DoubleVote(_))));
        assert_eq!(world.convicted(), BTreeSet::from([1]));
    });
}

#[test]
fn nothing_that_an_honest_guardian_signs_is_evidence() {
    let signers = signers(4);
    let roster: Vec<_> = signers.iter().map(PrivateKey::public_key).collect();
    let verdict = |evidence: Evidence| evidence.verify(&NAMESPACE, &roster);

    let fork = |a: &SignedBatch, b: &SignedBatch| Evidence::ForkedLane([a.signed, b.signed].into());
    let header = first_header(0, 1);
    let (a, b) = (sign(header, b"a", &signers[0]), sign(header, b"b", &signers[0]));
    assert_eq!(verdict(fork(&a, &b)), Some(Verdict::Guilty(0)));
    assert_eq!(fork(&a, &b).verify(&[0; 32], &roster), None);
    let next = sign(Header { sequence: 2, ..header }, b"b", &signers[0]);
    let rebooted = sign(first_header(0, 2), b"b", &signers[0]);
    let forged = sign(header, b"b", &signers[1]);
    let neighbour = sign(first_header(1, 1), b"b", &signers[1]);
    for other in [&a, &next, &rebooted, &forged, &neighbour] {
        assert_eq!(verdict(fork(&a, other)), None);
    }

    let invalid = |batch: &SignedBatch, payload: &'static [u8]| Evidence::InvalidBatch {
        header: batch.signed.into(),
        payload: Bytes::from_static(payload),
    };
    assert_eq!(verdict(invalid(&a, &[POISON])), None);
    assert_eq!(verdict(invalid(&forged, b"b")), None);
    assert_eq!(verdict(invalid(&sign(header, b"", &signers[0]), b"")), None);

    let scheme = |guardian: usize| {
        let participants = Set::from_iter_dedup(roster.clone());
        Scheme::signer(&vote_domain(&NAMESPACE), participants, signers[guardian].clone()).unwrap()
    };
    let round = |view| Round::new(Epoch::zero(), View::new(view));
    let proposal = |view, block| Proposal::new(round(view), View::zero(), Digest([block; 32]));
    let notarize = |by, view, block| {
        Vote::Notarize(Notarize::sign(&scheme(by), proposal(view, block)).unwrap())
    };
    let finalize =
        |view, block| Vote::Finalize(Finalize::sign(&scheme(0), proposal(view, block)).unwrap());
    let nullify = |view| Vote::Nullify(Nullify::sign::<Digest>(&scheme(0), round(view)).unwrap());
    let double = |a: Vote, b: Vote| verdict(Evidence::DoubleVote([a.encode(), b.encode()]));
    assert_eq!(double(notarize(0, 1, 1), notarize(0, 1, 2)), Some(Verdict::Guilty(0)));
    assert_eq!(double(nullify(1), finalize(1, 1)), Some(Verdict::Guilty(0)));
    assert_eq!(double(notarize(0, 1, 1), notarize(0, 1, 1)), None);
    assert_eq!(double(notarize(0, 1, 1), notarize(0, 2, 2)), None);
    assert_eq!(double(notarize(0, 1, 1), notarize(1, 1, 2)), None);
    assert_eq!(double(notarize(0, 1, 1), nullify(1)), None);
    assert_eq!(double(notarize(0, 1, 1), finalize(1, 2)), None);
    assert_eq!(double(nullify(1), finalize(2, 1)), None);
}
