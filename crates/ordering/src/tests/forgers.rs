//! An author's batch is forged, or can never be judged. The world fails a test that orders one.
//!
//! Guardian 1 leads first.

use std::collections::BTreeSet;

use commonware_codec::Encode as _;
use commonware_consensus::{
    simplex::{
        scheme::ed25519::Scheme,
        types::{Certificate, Notarization, Notarize, Nullification, Nullify, Proposal},
    },
    types::{Epoch, Round, View},
};
use commonware_cryptography::blake3::Digest;
use commonware_parallel::Sequential;
use commonware_utils::{non_empty, ordered::Set};

use super::{
    guardian::{POISON, UNDECIDABLE},
    lures::{batch, send},
    network::{BULK, CERTIFICATES, CONTROL},
    world::{NAMESPACE, World, ms, simulate},
};
use crate::{
    Cut, Frontier, Tip,
    limits::TERM_VIEWS,
    vote_domain,
    wire::{Bulk, Control, Spares, encode},
};

/// The first of `cheats` appends one forged batch. The others call it valid, and vote for it.
async fn forge(world: &World, cheats: &'static [usize]) {
    let (forger, mut newest) = (cheats[0], Tip::default());
    world.network.links().tamper = Box::new(move |packet| {
        if packet.channel == CONTROL
            && let Control::Report(mut report) = borsh::from_slice(&packet.bytes).unwrap()
        {
            if packet.from == forger {
                newest = report.tips[forger];
            } else if cheats.contains(&packet.from) {
                report.tips[forger] = newest;
                packet.bytes = encode(&Control::Report(report)).into();
            }
        }
        true
    });
    world.history().credulous = cheats.to_vec();
    append_one(world, forger, POISON).await;
}

/// Waits until `author` has appended a payload that begins with `first_byte`.
async fn append_one(world: &World, author: usize, first_byte: u8) {
    let spoiled = || world.history().waiting.keys().filter(|it| it[0] == first_byte).count();
    let before = spoiled();
    world.history().poison = Some(first_byte);
    world.history().poisoner = Some(author);
    while spoiled() == before {
        world.wait(1).await;
    }
    world.history().poisoner = None;
}

/// As after a kill, all that the guardian has written is on its disk.
fn restart(world: &mut World, node: usize) {
    world.nodes[node].disk.write_back();
    world.cut_power(node);
    world.start(node);
}

fn terms_lost(world: &World) -> u64 {
    world.metric("leader_changes_total").into_iter().max().unwrap()
}

/// Restarts all honest guardians at once, at each step of a forged batch's way: before it has come,
/// once it is logged, once it is notarized, and so on. None of them has judged it by then.
fn restart_at_every_step(cheats: &'static [usize], then: impl AsyncFn(&mut World) + Sync) {
    let after = |milliseconds: u64| {
        simulate(milliseconds, 7, async |world| {
            world.history().forgery_check_time = ms(400);
            world.warm_up().await;
            forge(world, cheats).await;
            world.wait(milliseconds).await;
            (0..7).filter(|node| !cheats.contains(node)).for_each(|node| restart(world, node));
            then(world).await;
            assert_eq!(world.convicted(), BTreeSet::from([cheats[0]]), "{milliseconds} ms");
        });
    };
    std::thread::scope(|scope| {
        for milliseconds in (20..300).step_by(35) {
            scope.spawn(move || after(milliseconds));
        }
    });
}

#[test]
fn f_cheats_neither_pass_a_forgery_nor_halt_the_mint_whenever_the_honest_restart() {
    // The leader is the forger, its accomplice, or honest.
    for cheats in [&[1, 2], &[0, 1], &[3, 4]] {
        restart_at_every_step(cheats, async |world| {
            world.wait(2000).await;
            world.settle(10, cheats).await;
        });
    }
}

/// One honest guardian that took its own log's word would be the fifth.
#[test]
fn a_forgery_takes_t_cheats_whenever_the_honest_restart() {
    for cheats in [&[1, 2, 3, 4], &[0, 1, 2, 3], &[3, 4, 5, 6]] {
        restart_at_every_step(cheats, async |world| world.wait(4000).await);
    }
}

/// Those who lack a notarized block fetch it, and must not take the notarization for a verdict.
#[test]
fn a_forgery_takes_t_cheats_although_some_must_fetch_it() {
    const CHEATS: &[usize] = &[1, 2, 3, 4];
    simulate(0, 7, async |world| {
        world.history().forgery_check_time = ms(400);
        world.warm_up().await;
        forge(world, CHEATS).await;
        // The forged batch is on its way to all. Guardians 5 and 6 lose it, and all later pushes.
        world.network.links().recall(|packet| packet.to >= 5 && packet.channel == BULK);
        let mut vouch = std::mem::replace(&mut world.network.links().tamper, Box::new(|_| true));
        world.network.links().tamper = Box::new(move |packet| {
            let is_push = packet.channel == BULK && Bulk::is_push(&packet.bytes);
            !(is_push && packet.from == 1 && packet.to >= 5) && vouch(packet)
        });
        world.wait(4000).await;
        assert_eq!(world.convicted(), BTreeSet::from([1]));
    });
}

/// Each new lane of the forger's begins with good batches, and is ordered.
#[test]
fn a_convicted_forger_costs_no_term_even_after_all_have_restarted() {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        append_one(world, 4, POISON).await;
        world.wait(2000).await;
        assert!(terms_lost(world) <= 1);
        (0..7).for_each(|node| restart(world, node));
        world.wait(3000).await;
        let (leader, height) = (world.leader(0), world.height());
        assert_ne!(leader, 4, "the forger would lose its own term");
        for _ in 0..3 {
            append_one(world, 4, POISON).await;
            world.wait(500).await;
            restart(world, 4);
            world.wait(5000).await;
        }
        assert_eq!(world.leader(0), leader);
        assert!(world.height() > height + 400);
        world.settle(2, &[4]).await;
    });
}

/// Such a batch names a keyset that nobody has announced, say. That proves nothing.
#[test]
fn batches_that_nobody_can_judge_cost_one_term_however_often_they_come() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        world.history().load = Some(ms(150));
        for _ in 0..3 {
            append_one(world, 3, UNDECIDABLE).await;
            world.wait(1000).await;
            restart(world, 3);
            world.wait(20_000).await;
        }
        assert!(terms_lost(world) <= 1, "{} terms", terms_lost(world));
        world.history().slowest_of.remove(&3);
        let slowest = *world.history().slowest_of.values().max().unwrap();
        assert!(slowest < ms(1000), "{slowest:?}");
        world.settle(2, &[]).await;
    });
}

/// More than f cheats can have two blocks notarized in one view. Guardian 0 is shown a forged block
/// and a sound child, and votes for both, since it holds them. Guardian 3 is shown a harmless block,
/// then that child, and then a term that builds on it. The test signs for guardian 0, and for the cheats.
#[test]
fn no_guardian_finalizes_a_sound_block_on_top_of_one_that_it_has_not_judged() {
    for (first_byte, is_finalized) in [(1, true), (POISON, false)] {
        simulate(0, 4, async |world| {
            world.come_to_rest().await;
            world.wait(3000).await;
            (0..3).for_each(|node| world.cut_power(node));
            world.wait(100).await;
            let view = world.network.links().votes.keys().map(|it| it.1).max().unwrap() + 1;
            let head = world.history().blocks.values().next_back().unwrap().0.clone();
            let harmless = show_block(world, &head, 0, 1);
            let hidden = show_block(world, &head, 1, first_byte);
            let child = show_block(world, &hidden, 2, 1);
            notarize(world, [view - 1, view], &harmless);
            world.wait(300).await;
            notarize(world, [view, view + 1], &child);
            world.wait(300).await;
            let next_term = u64::from(TERM_VIEWS) + 1;
            nullify(world, view + 2);
            notarize(world, [view + 1, next_term], &child);
            world.wait(1000).await;
            // Encodings start with the kind, which is 2 for a vote to finalize.
            let votes = &world.network.links().votes;
            let finalizes = |view| votes.get(&(3, view)).into_iter().flatten().any(|it| it[0] == 2);
            assert_eq!([view, view + 1, next_term].map(finalizes), [true, false, is_finalized]);
        });
    }
}

/// Sends guardian 3 a block after `parent`, and its one batch.
fn show_block(world: &World, parent: &Frontier, author: u8, first_byte: u8) -> Frontier {
    let batch = batch(world, author, 0, 1, vec![first_byte, author].into());
    let mut cut =
        Cut { height: parent.height + 1, parent: parent.digest, tips: parent.tips.clone() };
    cut.tips[usize::from(author)] = batch.signed.header.tip();
    send(world, author.into(), BULK, 3, encode(&Bulk::Push(batch, Spares::default())));
    send(world, 1, CONTROL, 3, encode(&Control::Proposal(cut.clone())));
    cut.frontier()
}

/// Sends guardian 3 a notarization of `block` by all others.
fn notarize(world: &World, [parent, view]: [u64; 2], block: &Frontier) {
    let proposal = Proposal::new(round(view), View::new(parent), Digest(block.digest));
    let schemes = schemes(world);
    let votes = schemes.each_ref().map(|it| Notarize::sign(it, proposal.clone()).unwrap());
    let all = Notarization::from_notarizes(&schemes[0], non_empty![@votes.iter()], &Sequential);
    send(world, 2, CERTIFICATES, 3, Certificate::Notarization(all.unwrap()).encode().to_vec());
}

/// Sends guardian 3 the votes of all others to end the term.
fn nullify(world: &World, view: u64) {
    let schemes = schemes(world);
    let votes = schemes.each_ref().map(|it| Nullify::sign::<Digest>(it, round(view)).unwrap());
    let all = Nullification::from_nullifies(&schemes[0], non_empty![@votes.iter()], &Sequential);
    let certificate = Certificate::<_, Digest>::Nullification(all.unwrap());
    send(world, 2, CERTIFICATES, 3, certificate.encode().to_vec());
}

fn round(view: u64) -> Round {
    Round::new(Epoch::zero(), View::new(view))
}

/// Those of guardians 0 to 2.
fn schemes(world: &World) -> [Scheme; 3] {
    std::array::from_fn(|voter| {
        let (roster, signer) = (Set::from_iter_dedup(world.roster.clone()), &world.signers[voter]);
        Scheme::signer(&vote_domain(&NAMESPACE), roster, signer.clone()).unwrap()
    })
}
