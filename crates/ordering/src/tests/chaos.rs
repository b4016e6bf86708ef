//! Faults drawn from a seed, then healing, after which everything must be ordered.
//!
//! `ORDERING_SEEDS=0..5000 cargo test -p harbormint-ordering chaos` tries more seeds.

use std::collections::BTreeSet;

use bytes::Bytes;
use harbormint_crypto::Committee;
use rand::RngExt as _;

use super::world::{Backup, World, ms, simulate};
use crate::Role;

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
        for guardian in (first..first + Committee::of(guardians).faults()).map(|it| it % guardians)
        {
            if world.context.random_bool(0.5) {
                world.add_node(guardian).await;
                twinned.push(guardian);
            } else {
                forgetful.push(guardian);
            }
        }

        world.start_all();
        let (mut backup, mut beyond_notice) = (None, BTreeSet::new());
        for _ in 0..25 {
            let pause = world.context.random_range(1..700);
            world.wait(pause).await;
            disturb(world, &forgetful);
            if let Some(&node) = forgetful.first()
                && world.context.random_bool(0.1)
                && let Some((old, remembered)) = backup.replace(copy(world, node))
            {
                let forgotten = &votes_of(world, node) - &remembered;
                if !is_saved_by_enough(world, node, &forgotten, &twinned) {
                    beyond_notice.extend(forgotten.iter().map(|(view, _)| (node, *view)));
                }
                world.cut_power(node);
                world.restore(node, old);
                world.start(node);
            }
        }

        heal(world);
        world.start_all();
        let height = world.height();
        world.wait_until(60, "progress after healing", |world| world.height() > height + 5).await;
        let doubles = |world: &World| {
            BTreeSet::from_iter(forgetful.iter().flat_map(|node| double_votes(world, *node)))
        };
        let excused = twinned.iter().copied().chain(doubles(world).into_iter().map(|it| it.0));
        world.settle(60, &Vec::from_iter(excused)).await;
        assert!(doubles(world).is_subset(&beyond_notice), "voted twice: {:?}", doubles(world));
        let is_back = |world: &World, node: usize| {
            world.role(node) == Some(Role::Voting) && world.memory(node).height == world.height()
        };
        world.wait_until(60, "all recover", |it| forgetful.iter().all(|n| is_back(it, *n))).await;
        world.context.auditor().state()
    })
}

/// Votes, each with its view.
type Votes = BTreeSet<(u64, Bytes)>;

/// A copy of the disk of `node`, and the votes that it had sent by then.
fn copy(world: &mut World, node: usize) -> (Backup, Votes) {
    (world.backup(node), votes_of(world, node))
}

fn votes_of(world: &World, node: usize) -> Votes {
    let links = world.network.links();
    let views = links.votes.range((node, 0)..(node + 1, 0));
    views.flat_map(|((_, view), votes)| votes.iter().map(|vote| (*view, vote.clone()))).collect()
}

/// Whether more than f honest peers have fsynced one of these votes.
///
/// If not, a quorum may answer `node` just as it would had `node` crashed when the copy was made.
/// It must then vote, or no joint restart could end. So only there may it contradict one of them.
fn is_saved_by_enough(world: &World, node: usize, votes: &Votes, twinned: &[usize]) -> bool {
    let has_saved = |peer: &usize| {
        let files = world.nodes[*peer].disk.files("ordering-peers");
        let holds = |file: &[u8], vote: &Bytes| file.windows(vote.len()).any(|bytes| bytes == vote);
        files.iter().any(|(_, file)| votes.iter().any(|(_, vote)| holds(file, vote)))
    };
    let guardians = world.roster.len();
    let peers = (0..guardians).filter(|peer| *peer != node && !twinned.contains(peer));
    peers.filter(has_saved).count() > Committee::of(guardians).faults()
}

/// `node`, with each view in which it has contradicted itself.
fn double_votes(world: &World, node: usize) -> Vec<(usize, u64)> {
    // Encodings start with the kind: 0 to notarize, 1 to nullify, 2 to finalize.
    let is_sound = |votes: &BTreeSet<Bytes>| {
        matches!(Vec::from_iter(votes.iter().map(|vote| vote[0]))[..], [_] | [0, 1] | [0, 2])
    };
    let links = world.network.links();
    let views = links.votes.range((node, 0)..(node + 1, 0));
    views.filter(|(_, votes)| !is_sound(votes)).map(|(key, _)| *key).collect()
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
