//! Guardians that have started, and that their callers have not let vote.

use commonware_codec::DecodeExt as _;

use super::{
    network::{CERTIFICATES, CONTROL, RESOLVER, VOTES},
    world::{World, ms, simulate},
};
use crate::{Role, Vote, wire::Control};

/// Only node 3 learns that a block is final. After a power cut, only its certificate is left.
#[test]
fn a_certificate_alone_has_waiting_guardians_deliver_its_block_and_they_sign_nothing() {
    for seed in 0..4 {
        simulate(seed, 4, async |world| {
            world.warm_up().await;
            world.come_to_rest().await;
            world.network.links().tamper = Box::new(|it| match it.channel {
                VOTES => {
                    it.to == 3 || !matches!(Vote::decode(it.bytes.clone()), Ok(Vote::Finalize(_)))
                }
                CERTIFICATES | RESOLVER => it.from != 3,
                _ => true,
            });
            let before = world.height();
            world.history().load = Some(ms(20));
            world.wait_until(5, "one has a block", |it| it.memory(3).height > before).await;
            world.history().load = None;
            world.wait(100).await;
            let proof = world.memory(3).status.unwrap().proof.unwrap();
            (0..4).for_each(|node| world.cut_power(node));
            world.wait(1000).await;
            assert!((0..3).all(|node| world.memory(node).height < proof.height()));

            world.network.links().tamper = Box::new(|it| {
                let is_milestone =
                    matches!(borsh::from_slice(&it.bytes), Ok(Control::Milestone(_)));
                assert!(it.channel != VOTES && !(it.channel == CONTROL && is_milestone));
                true
            });
            for node in 0..3 {
                world.nodes[node].memory.lock().waits_with = Some(proof.clone());
                world.start(node);
            }
            let have_it = |it: &World| (0..3).all(|node| it.memory(node).height == proof.height());
            world.wait_until(5, "all have the block", have_it).await;
            world.wait(5000).await;
            assert!((0..3).all(|node| world.role(node) == Some(Role::Waiting)));

            world.network.links().tamper = Box::new(|_| true);
            for node in 0..3 {
                world.cut_power(node);
                world.nodes[node].memory.lock().waits_with = None;
            }
            world.start_all();
            world.settle(10, &[]).await;
        });
    }
}

/// Their journals alone know that the newest block is final, and no engine runs to say so again.
#[test]
fn an_older_certificate_does_not_make_waiting_guardians_with_rotten_logs_forget_the_newest() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        let older = world.memory(0).status.unwrap().proof.unwrap();
        world.wait(500).await;
        world.settle(2, &[]).await;
        world.wait(1000).await;
        let height = world.height();
        assert!(height > older.height());
        for node in 0..4 {
            world.nodes[node].disk.write_back();
            world.cut_power(node);
            let disk = &world.nodes[node].disk;
            disk.flip("ordering-log", &disk.files("ordering-log")[0].0, 30);
            let mut memory = world.nodes[node].memory.lock();
            (memory.seen_height, memory.waits_with) = (0, Some(older.clone()));
        }
        world.start_all();
        let have_it = |it: &World| (0..4).all(|node| it.memory(node).height == height);
        world.wait_until(20, "all have the newest block", have_it).await;
    });
}
