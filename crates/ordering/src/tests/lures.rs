//! The first leader, guardian 1, shows single guardians blocks that it never means to have ordered.
//!
//! The others finalize its real proposals meanwhile. The victim then mutes it for a while, and it
//! loses its term if more than f do so at once. So it takes its time.

use std::sync::Arc;

use bytes::Bytes;
use commonware_codec::{Decode as _, DecodeExt as _, Encode as _};
use commonware_consensus::{
    Viewable as _,
    simplex::{
        scheme::ed25519::Scheme,
        types::{Certificate, Notarize, Proposal},
    },
};
use commonware_cryptography::blake3::Digest;
use commonware_p2p::{Recipients, Sender as _};
use commonware_runtime::Clock as _;
use commonware_utils::{ordered::Set, sync::Mutex};
use harbormint_transport::policer::MUTE_DURATION;

use super::{
    network::{BULK, CERTIFICATES, CONTROL, Packet, RESOLVER, VOTES},
    world::{LANE_HELD_BYTES_MAX, LANE_PUSHED_BYTES_MAX, NAMESPACE, World, ms, simulate},
};
use crate::{
    Cut, Header, LaneName, PAYLOAD_BYTES_MAX, SignedBatch, Tip, Vote, vote_domain,
    wire::{Activity, Bulk, Control, Report, Spares, encode},
};

/// Who is to be shown which block, in place of the leader's next proposal.
struct Lures(Arc<Mutex<Option<(usize, Digest)>>>);

impl Lures {
    /// From now on only the packets pass that `passes` lets through.
    fn lay(world: &World, mut passes: impl FnMut(&Packet) -> bool + Send + 'static) -> Self {
        let roster = Set::from_iter_dedup(world.roster.clone());
        let scheme = Scheme::signer(&vote_domain(&NAMESPACE), roster, world.signers[1].clone());
        let (scheme, next, mut shown) = (scheme.unwrap(), Arc::new(Mutex::new(None)), Vec::new());
        let lures = Self(next.clone());
        world.network.links().tamper = Box::new(move |packet| {
            // A lure takes the place of a proposal, so the leader keeps the mint from falling quiet.
            if (packet.from, packet.channel) == (1, CONTROL)
                && let Ok(Control::Report(report)) = borsh::from_slice(&packet.bytes)
            {
                let report = Report { activity: Activity::Waiting, ..report };
                packet.bytes = encode(&Control::Report(report)).into();
            }
            if (packet.from, packet.channel) != (1, VOTES) {
                return passes(packet);
            }
            let vote = Vote::decode(packet.bytes.clone()).unwrap();
            let view = vote.view();
            if let Vote::Notarize(vote) = vote
                && let Some((_, payload)) = next.lock().take_if(|(victim, _)| *victim == packet.to)
            {
                let vote = Notarize::sign(&scheme, Proposal { payload, ..vote.proposal });
                packet.bytes = Vote::Notarize(vote.unwrap()).encode();
                shown.push((packet.to, view));
                return true;
            }
            // A vote that contradicts the lure would get the leader muted.
            !shown.contains(&(packet.to, view))
        });
        lures
    }

    fn show(&self, world: &World, victim: usize, lure: Cut) {
        *self.0.lock() = Some((victim, Digest(lure.digest())));
        send(world, 1, CONTROL, victim, encode(&Control::Proposal(lure)));
    }
}

pub fn send(world: &World, from: usize, channel: usize, to: usize, bytes: Vec<u8>) {
    world.network.port(from, channel).send(Recipients::One(world.roster[to].clone()), bytes, true);
}

/// A batch in a lane of its own. Unless its `sequence` is 1, it can never be ordered.
pub fn batch(world: &World, author: u8, lane: u64, sequence: u64, payload: Bytes) -> SignedBatch {
    let lane = LaneName { number: u64::MAX / 2 + lane, nonce: 0 };
    let hash = blake3::hash(&payload).into();
    let header = Header { author, lane, sequence, parent: [0; 32], payload: hash };
    SignedBatch { signed: header.sign(&NAMESPACE, &world.signers[usize::from(author)]), payload }
}

/// The block after the last final one that orders `batch`.
fn block_with(world: &World, batch: &SignedBatch) -> Cut {
    let head = world.history().blocks.values().next_back().unwrap().0.clone();
    let mut cut = Cut { height: head.height + 1, parent: head.digest, tips: head.tips };
    cut.tips[usize::from(batch.signed.header.author)] = batch.signed.header.tip();
    cut
}

#[test]
fn a_censor_loses_its_term_although_it_once_showed_a_block_that_orders_everything() {
    simulate(0, 7, async |world| {
        world.come_to_rest().await;
        let lane = LaneName { number: u64::MAX, nonce: u64::MAX };
        let tips = vec![Tip { lane, sequence: u64::MAX, digest: [0; 32] }; 7];
        let lure = Cut { height: u64::MAX, parent: [0; 32], tips };
        let lures = Lures::lay(world, |_| true);
        for victim in [0, 2, 3, 4, 5, 6] {
            lures.show(world, victim, lure.clone());
            world.context.sleep(MUTE_DURATION + ms(500)).await;
        }
        assert_eq!(world.leader(0), 1, "the lures have cost it nothing");

        world.network.links().tamper = Box::new(|it| (it.to, it.channel) != (1, BULK));
        world.history().load = Some(ms(40));
        // It is found out as soon as any other censor.
        world.wait(1700).await;
        assert_ne!(world.leader(0), 1);
        world.settle(2, &[1]).await;
    });
}

/// It is not enough to count only the latest proposal, or only those that are valid.
#[test]
fn a_censor_loses_its_term_although_it_keeps_showing_each_guardian_a_valid_block() {
    simulate(0, 7, async |world| {
        world.come_to_rest().await;
        let lures = Lures::lay(world, |it| (it.to, it.channel) != (1, BULK));
        let request = batch(world, 4, 0, 1, Bytes::from_static(b"request"));
        let lure = block_with(world, &request);
        world.network.port(4, BULK).send(
            Recipients::All,
            encode(&Bulk::Push(request, Spares::default())),
            false,
        );
        world.wait(150).await;
        for victim in [0, 2, 3, 4, 5, 6].into_iter().cycle().take(40) {
            lures.show(world, victim, lure.clone());
            world.wait(110).await;
        }
        assert!(world.height() >= lure.height, "it has waited 4 s, and {} leads", world.leader(0));
    });
}

/// The same, but no guardian hears what became of a view in which it was lured. So none mutes the
/// leader, and each sees the batch proposed in time, again and again. Only the commit is missing.
#[test]
fn a_censor_that_nobody_mutes_loses_its_term_for_what_it_never_has_committed() {
    simulate(0, 4, async |world| {
        world.network.links().delay = ms(2);
        world.nodes.iter_mut().for_each(|node| node.timing.heartbeat = ms(40));
        world.come_to_rest().await;
        // An empty one calls for no canary, which the lure would leave out.
        let request = batch(world, 3, 0, 1, Bytes::new());
        let lure = block_with(world, &request);
        let lures = Lures::lay(world, |it| (it.to, it.channel) != (1, BULK));
        let mut luring = std::mem::replace(&mut world.network.links().tamper, Box::new(|_| true));
        let (payload, mut lured) = (Digest(lure.digest()), Vec::new());
        world.network.links().tamper = Box::new(move |packet| {
            let passes = luring(packet);
            let view = match packet.channel {
                VOTES => match Vote::decode(packet.bytes.clone()).unwrap() {
                    Vote::Notarize(it) if packet.from == 1 && it.proposal.payload == payload => {
                        lured.push((packet.to, it.view()));
                        return true;
                    }
                    vote => vote.view(),
                },
                CERTIFICATES => Certificate::<Scheme, Digest>::decode_cfg(packet.bytes.clone(), &4)
                    .unwrap()
                    .view(),
                channel => return passes && channel != RESOLVER,
            };
            passes && !lured.contains(&(packet.to, view))
        });
        world.network.port(3, BULK).send(
            Recipients::All,
            encode(&Bulk::Push(request, Spares::default())),
            true,
        );
        world.wait(50).await;
        for (turn, victim) in [0, 2, 3].into_iter().cycle().take(24).enumerate() {
            assert!(turn > 15 || world.leader(0) == 1, "another rule has caught it");
            lures.show(world, victim, lure.clone());
            world.wait(120).await;
        }
        assert_eq!(world.muted().len(), 0);
        assert_ne!(world.leader(0), 1, "it has kept a batch waiting for 3 s");
    });
}

/// The guardian fetches each block's batch, which can never be ordered.
#[test]
fn a_leader_cannot_fill_a_guardians_memory_with_blocks_that_only_it_is_shown() {
    simulate(0, 4, async |world| {
        world.come_to_rest().await;
        let (lures, junk) = (Lures::lay(world, |_| true), Bytes::from(vec![1; PAYLOAD_BYTES_MAX]));
        let mut most = 0;
        for sequence in 0..(LANE_PUSHED_BYTES_MAX / PAYLOAD_BYTES_MAX) as u64 {
            let orphan = batch(world, 1, 100, 2 + sequence, junk.clone());
            send(world, 1, BULK, 0, encode(&Bulk::Push(orphan, Spares::default())));
        }
        for round in 0..20 {
            world.context.sleep(MUTE_DURATION + ms(500)).await;
            let junk = batch(world, 1, round, 2, junk.clone());
            lures.show(world, 0, block_with(world, &junk));
            let answer = encode(&Bulk::Batches(vec![junk]));
            for _ in 0..8 {
                world.wait(25).await;
                send(world, 1, BULK, 0, answer.clone());
            }
            most = most.max(world.metric("peer_held_bytes").into_iter().max().unwrap() as usize);
        }
        assert!(most >= LANE_HELD_BYTES_MAX - PAYLOAD_BYTES_MAX, "the lures have not worked");
        assert!(most <= LANE_HELD_BYTES_MAX + PAYLOAD_BYTES_MAX, "it held {} MiB", most >> 20);
    });
}

/// The guardian would write each of these to its log, and vote for it.
#[test]
fn a_leader_cannot_fill_a_guardians_disk_with_valid_blocks_that_only_it_is_shown() {
    simulate(0, 4, async |world| {
        world.come_to_rest().await;
        // Nobody else gets the junk from the victim, so it is never ordered.
        let lures = Lures::lay(world, |it| (it.from, it.channel) != (0, BULK));
        let (junk, before) = (Bytes::from(vec![1; 256 << 10]), world.nodes[0].disk.bytes());
        for round in 0..5 {
            let junk = batch(world, 1, round, 1, junk.clone());
            let lure = block_with(world, &junk);
            send(world, 1, BULK, 0, encode(&Bulk::Push(junk, Spares::default())));
            world.wait(200).await;
            lures.show(world, 0, lure);
            world.context.sleep(MUTE_DURATION + ms(500)).await;
        }
        let grown = world.nodes[0].disk.bytes().saturating_sub(before);
        assert!(grown > junk.len() / 2, "the lures have not worked");
        assert!(grown < 2 * junk.len(), "its disk has grown by {} KiB", grown >> 10);
    });
}
