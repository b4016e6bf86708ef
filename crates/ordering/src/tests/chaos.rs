//! Faults drawn from a seed, then healing, after which everything must be ordered.
//!
//! `ORDERING_SEEDS=0..5000 cargo test -p harbormint-ordering chaos` tries more seeds.

use rand::RngExt as _;

use super::world::{World, ms, simulate};
use crate::{Role, limits::faults};

#[test]
fn the_chain_never_forks_and_heals_unaided() {
    sweep("0..32", |seed| drop(run(seed)));
}

/// Runs the `usual` seeds, or those that the environment names.
pub(super) fn sweep(usual: &str, run: fn(u64)) {
    let seeds = std::env::var("ORDERING_SEEDS").unwrap_or_else(|_| usual.into());
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let threads = std::thread::available_parallelism().unwrap().get().min(16);
    let failed: Vec<u64> = std::thread::scope(|scope| {
        let fails = |seed: &u64| std::panic::catch_unwind(|| run(*seed)).is_err();
        let share = |thread| seeds.clone().skip(thread).step_by(threads).filter(fails);
        let workers = (0..threads).map(share).map(|seeds| scope.spawn(|| Vec::from_iter(seeds)));
        Vec::from_iter(workers).into_iter().flat_map(|worker| worker.join().unwrap()).collect()
    });
    assert!(failed.is_empty(), "these seeds fail: {failed:?}");
}

#[test]
fn one_seed_gives_one_trace() {
    assert_eq!(run(1), run(1));
}

/// Returns a hash of all that the runtime did.
fn run(seed: u64) -> String {
    let guardians = [4, 4, 5, 7][seed as usize % 4];
    simulate(seed, guardians, async |world| {
        world.history().load = Some(ms(world.context.random_range(30..300)));
        world.history().retention = world.context.random_bool(0.5).then_some(30);

        // Each of f guardians either has a twin, or may lose its disk or get an old one.
        let first = world.context.random_range(0..guardians);
        let (mut twinned, mut forgetful) = (Vec::new(), Vec::new());
        for guardian in (first..first + faults(guardians)).map(|it| it % guardians) {
            if world.context.random_bool(0.5) {
                world.add_node(guardian).await;
                twinned.push(guardian);
            } else {
                forgetful.push(guardian);
            }
        }

        world.start_all();
        let (mut backup, mut excused) = (None, twinned);
        for _ in 0..25 {
            let pause = world.context.random_range(1..700);
            world.wait(pause).await;
            disturb(world, &forgetful);
            if let Some(&node) = forgetful.first()
                && world.context.random_bool(0.1)
                && let Some(old) = backup.replace(world.backup(node))
            {
                // It may vote twice if the peers that saw its votes have restarted since.
                excused.push(node);
                world.cut_power(node);
                world.restore(node, old);
                world.start(node);
            }
        }

        heal(world);
        world.start_all();
        let height = world.height();
        world.wait_until(60, "progress after healing", |world| world.height() > height + 5).await;
        world.settle(60, &excused).await;
        let is_back = |world: &World, node: usize| {
            world.role(node) == Some(Role::Voting) && world.memory(node).height == world.height()
        };
        world.wait_until(60, "all recover", |it| forgetful.iter().all(|n| is_back(it, *n))).await;
        world.context.auditor().state()
    })
}

fn disturb(world: &mut World, forgetful: &[usize]) {
    let nodes = world.nodes.len();
    let node = world.context.random_range(0..nodes);
    match world.context.random_range(0..12) {
        0 | 1 => world.cut_power(node),
        2 => {
            world.cut_power(node);
            if forgetful.contains(&node) {
                world.wipe(node);
            }
            world.start(node);
        }
        3 => {
            (0..nodes).for_each(|node| world.cut_power(node));
            world.start_all();
        }
        4 | 5 => {
            let sides: Vec<bool> = (0..nodes).map(|_| world.context.random()).collect();
            let both_ways = world.context.random_bool(0.7);
            let pairs = (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to)));
            let is_cut = |&(from, to): &(usize, usize)| {
                sides[from] != sides[to] && (both_ways || sides[from])
            };
            world.network.links().cut = pairs.filter(is_cut).collect();
        }
        6 => world.network.links().loss = world.context.random_range(0.0..0.3),
        7 => world.network.links().jitter = ms(world.context.random_range(0..400)),
        8 => world.start_all(),
        _ => {
            heal(world);
            world.start_all();
        }
    }
}

fn heal(world: &World) {
    let mut links = world.network.links();
    links.cut.clear();
    (links.loss, links.jitter) = (0.0, ms(1));
}
