//! Long storms that lose messages by their kind and slow disks down. Then f guardians die for good,
//! so each of the others is needed, whatever it has missed.
//!
//! `ORDERING_SEEDS=0..500 cargo test -p harbormint-ordering storms` tries more seeds.

use harbormint_crypto::Committee;
use rand::{RngExt as _, seq::IndexedRandom as _};

use super::{
    chaos::sweep,
    network::{BULK, CERTIFICATES, CONTROL, RESOLVER, VOTES},
    world::{World, ms, simulate},
};

/// A channel, and the first byte of an encoding, which gives its kind. `None` stands for all.
type Kind = (usize, Option<u8>);

/// What is lost together.
const LOSSES: [&[Kind]; 9] = [
    &[(VOTES, Some(2)), (CERTIFICATES, Some(2)), (RESOLVER, None)],
    &[(VOTES, Some(1)), (CERTIFICATES, Some(1))],
    &[(VOTES, Some(0)), (CERTIFICATES, Some(0))],
    &[(CERTIFICATES, None), (RESOLVER, None)],
    &[(BULK, Some(0))],
    &[(BULK, Some(1)), (BULK, Some(2))],
    &[(BULK, None)],
    &[(CONTROL, Some(0))],
    &[(CONTROL, Some(1))],
];

#[test]
fn a_bare_quorum_goes_on_after_selective_loss_and_slow_disks() {
    sweep("0..8", |seed| {
        let guardians = [4, 4, 5, 7][seed as usize % 4];
        simulate(seed, guardians, async |world| {
            world.history().load = Some(ms(world.context.random_range(20..200)));
            world.warm_up().await;
            let mut losses = Vec::new();
            for _ in 0..12 {
                disturb(world, &mut losses);
                let pause = world.context.random_range(100..3000);
                world.wait(pause).await;
            }

            let first = world.context.random_range(0..guardians);
            (first..first + Committee::of(guardians).faults())
                .for_each(|node| world.cut_power(node % guardians));
            world.network.links().tamper = Box::new(|_| true);
            let height = world.height();
            world.wait_until(60, "new blocks", |world| world.height() > height + 5).await;
            world.settle(60, &[]).await;
        });
    });
}

/// `losses` says what is lost on the way to which node, or to all.
fn disturb(world: &mut World, losses: &mut Vec<(Option<usize>, &'static [Kind])>) {
    let node = world.context.random_range(0..world.nodes.len());
    let kinds = *LOSSES.choose(&mut world.context).unwrap();
    match world.context.random_range(0..10) {
        0..4 => losses.push((Some(node), kinds)),
        4 => losses.push((None, kinds)),
        5 | 6 => losses.clear(),
        7 | 8 => world.nodes[node].disk.slow_down(ms(world.context.random_range(0..50))),
        _ => {
            world.cut_power(node);
            world.start(node);
        }
    }
    let losses = losses.clone();
    world.network.links().tamper = Box::new(move |packet| {
        let is_it = |(channel, first): &Kind| {
            *channel == packet.channel && first.is_none_or(|it| it == packet.bytes[0])
        };
        !losses.iter().any(|(to, all)| to.is_none_or(|to| to == packet.to) && all.iter().any(is_it))
    });
}
