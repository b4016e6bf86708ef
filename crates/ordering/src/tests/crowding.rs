//! Guardian 1, which leads first, tries to keep others from fetching a block.

use bytes::Bytes;
use commonware_codec::{DecodeExt as _, Encode as _};
use commonware_consensus::simplex::{
    scheme::ed25519::Scheme,
    types::{Notarize, Proposal},
};
use commonware_cryptography::blake3::Digest;
use commonware_p2p::{Recipients, Sender as _};
use commonware_utils::ordered::Set;

use super::{
    network::{BULK, CONTROL, VOTES},
    world::{LANE_PUSHED_BYTES_MAX, NAMESPACE, World, ms, simulate},
};
use crate::{
    Cut, Header, LaneName, SignedBatch, Vote,
    limits::{BATCH_WEIGHT_BYTES_MIN, LOOSE_BLOCKS_MAX},
    vote_domain,
    wire::{Bulk, Control, Spares, encode},
};

/// An empty batch of the first leader's.
fn empty_batch(world: &World, number: u64, sequence: u64, parent: [u8; 32]) -> SignedBatch {
    let (lane, payload) = (LaneName { number, nonce: 0 }, blake3::hash(b"").into());
    let header = Header { author: 1, lane, sequence, parent, payload };
    SignedBatch { signed: header.sign(&NAMESPACE, &world.signers[1]), payload: Bytes::new() }
}

fn send(world: &World, channel: usize, to: &[usize], bytes: Vec<u8>) {
    let to = Recipients::Some(to.iter().map(|it| world.roster[*it].clone()).collect());
    world.network.port(1, channel).send(to, bytes, true);
}

const HOLDERS: [usize; 4] = [0, 2, 3, 4];
const VICTIMS: [usize; 2] = [5, 6];
const HIDDEN_LANE: u64 = u64::MAX / 4;
const DECOY_LANE: u64 = u64::MAX / 2;

/// Pushes a new lane of `count` batches to the `holders` alone.
async fn hide(world: &World, holders: &[usize], count: u64) -> Vec<SignedBatch> {
    let (mut hidden, mut parent) = (Vec::new(), [0; 32]);
    for sequence in 1..=count {
        let batch = empty_batch(world, HIDDEN_LANE, sequence, parent);
        parent = batch.signed.header.tip().digest;
        hidden.push(batch);
    }
    // The first comes last, so that no part can be ordered before the whole.
    hidden[1..].iter().for_each(|it| {
        send(world, BULK, holders, encode(&Bulk::Push(it.clone(), Spares::default())))
    });
    world.wait(2).await;
    send(world, BULK, holders, encode(&Bulk::Push(hidden[0].clone(), Spares::default())));
    hidden
}

/// The leader gets a block notarized with `count` batches that the victims lack, and votes no more.
/// The holders store it and go on to the next view, so all now hangs on the victims' fetching.
async fn split_the_honest(world: &mut World, count: u64) -> (Cut, Vec<SignedBatch>) {
    let head = world.history().blocks.values().next_back().unwrap().0.clone();
    // Reports name only an author's latest lane, so this keeps the holders from showing the other.
    let decoy = empty_batch(world, DECOY_LANE, 1, [0; 32]);
    send(world, BULK, &[0, 2, 3, 4, 5, 6], encode(&Bulk::Push(decoy, Spares::default())));
    world.wait(5).await;
    let hidden = hide(world, &HOLDERS, count).await;
    let mut cut = Cut { height: head.height + 1, parent: head.digest, tips: head.tips };
    cut.tips[1] = hidden.last().unwrap().signed.header.tip();
    send(world, CONTROL, &[0, 2, 3, 4, 5, 6], encode(&Control::Proposal(cut.clone())));

    let roster = Set::from_iter_dedup(world.roster.clone());
    let scheme = Scheme::signer(&vote_domain(&NAMESPACE), roster, world.signers[1].clone());
    let (scheme, payload, mut last) = (scheme.unwrap(), Digest(cut.digest()), None);
    world.network.links().tamper = Box::new(move |packet| {
        if (packet.from, packet.channel) == (1, VOTES)
            && let Ok(Vote::Notarize(vote)) = Vote::decode(packet.bytes.clone())
            && *last.get_or_insert(vote.proposal.round) == vote.proposal.round
        {
            let vote = Notarize::sign(&scheme, Proposal { payload, ..vote.proposal });
            packet.bytes = Vote::Notarize(vote.unwrap()).encode();
            return true;
        }
        match packet.from {
            1 => [BULK, CONTROL].contains(&packet.channel),
            _ => (packet.to, packet.channel) != (1, BULK),
        }
    });
    world.history().load = Some(ms(500));
    (cut, hidden)
}

/// The victims need the block, then its batches, then the block again. Each new need is put to the
/// leader first, and none lasts long enough for anyone else to be asked.
#[test]
fn a_notarized_block_is_fetched_although_its_leader_keeps_crowding_it_out() {
    simulate(0, 7, async |world| {
        world.come_to_rest().await;
        let (cut, _) = split_the_honest(world, 2).await;
        for _ in 0..600 {
            world.wait(100).await;
            for junk in 0..LOOSE_BLOCKS_MAX as u64 {
                let junk = Cut { height: u64::MAX - junk, ..cut.clone() };
                send(world, CONTROL, &VICTIMS, encode(&Control::Proposal(junk)));
            }
            world.wait(100).await;
            send(world, CONTROL, &VICTIMS, encode(&Control::Proposal(cut.clone())));
            if world.height() > cut.height + 5 {
                return;
            }
        }
        panic!("no block in 120 s, and {:?} are convicted", world.convicted());
    });
}

/// The same with the later of its two batches, so it is not enough to keep the block.
#[test]
fn a_notarized_block_is_fetched_although_its_leader_keeps_crowding_out_a_batch() {
    simulate(0, 7, async |world| {
        let orphan = |world: &World, lane, sequence| {
            encode(&Bulk::Push(empty_batch(world, lane, sequence, [1; 32]), Spares::default()))
        };
        world.come_to_rest().await;
        // This leaves room for the decoy and a few more.
        for sequence in 0..(LANE_PUSHED_BYTES_MAX / BATCH_WEIGHT_BYTES_MIN) as u64 - 8 {
            send(world, BULK, &VICTIMS, orphan(world, DECOY_LANE - 1, 2 + sequence));
            world.wait(2).await;
        }
        let (cut, hidden) = split_the_honest(world, 2).await;
        // Or the leader's own batches would take up that room.
        world.history().load = None;
        for round in 0..150 {
            (2..10).for_each(|it| send(world, BULK, &VICTIMS, orphan(world, HIDDEN_LANE - 1, it)));
            world.wait(5).await;
            // The lane is full, so this takes the place of all that the last round has brought.
            send(world, BULK, &VICTIMS, orphan(world, HIDDEN_LANE + 1 + round, 2));
            world.wait(100).await;
            send(world, BULK, &VICTIMS, encode(&Bulk::Push(hidden[1].clone(), Spares::default())));
            world.wait(100).await;
            if world.height() >= cut.height {
                return assert_eq!(world.history().blocks[&cut.height].0.digest, cut.digest());
            }
        }
        panic!("no block in 30 s, and {:?} are convicted", world.convicted());
    });
}

/// The leader hands over each batch just as it is missed, so that no request is ever overdue.
#[test]
fn a_notarized_block_is_fetched_although_its_leader_hands_it_over_batch_by_batch() {
    for gap in [30, 200] {
        simulate(0, 7, async |world| {
            world.come_to_rest().await;
            let (cut, hidden) = split_the_honest(world, 200).await;
            for batch in hidden.into_iter().rev().take(5000 / gap) {
                world.wait(gap as u64).await;
                send(world, BULK, &VICTIMS, encode(&Bulk::Push(batch, Spares::default())));
            }
            assert!(world.height() > cut.height + 5, "no block in 5 s");
            assert_eq!(world.history().blocks[&cut.height].0.digest, cut.digest());
        });
    }
}

/// Guardian 1 no longer leads or votes, and nor does 6. It has the honest leader propose a long
/// stretch of its lane, and hands that to guardian 5 a batch at a time, before any is asked for.
#[test]
fn a_proposal_is_fetched_although_an_author_hands_it_over_batch_by_batch() {
    simulate(0, 7, async |world| {
        world.come_to_rest().await;
        world.network.links().tamper =
            Box::new(|packet| packet.channel >= BULK || ![1, 6].contains(&packet.from));
        world.wait(3000).await;
        assert_eq!(world.leader(0), 2);
        let (height, hidden) = (world.height(), hide(world, &[0, 2, 3, 4, 6], 200).await);
        for batch in hidden.into_iter().rev().take(100) {
            world.wait(20).await;
            send(world, BULK, &[5], encode(&Bulk::Push(batch, Spares::default())));
        }
        assert!(world.height() > height, "no block in 2 s");
        assert_eq!(world.leader(0), 2);
    });
}
