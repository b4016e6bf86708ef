//! `kill -9` at random moments, of any processes or of all, while members pay and cheat.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures::future::{join_all, try_join_all};
use harbormint_client::{Answer, Issued};
use harbormint_protocol::*;
use harbormint_seeds as seeds;
use harbormint_testkit::local::{Local, Node};
use rand::{Rng, RngExt, seq::IteratorRandom};
use tokio::time::sleep;

use crate::harness::{Member, PATIENCE, issued, payout, with_rules};

const MEMBERS: u8 = 8;
const BLOWS: usize = 30;

/// Each member has one note of each of these powers of two.
const PURSE: [u8; 3] = [0, 3, 5];

/// So short that crashes also hit checkpoints, sealing and pruning.
const RULES: EpochRules =
    EpochRules { blocks_max: 16, batch_bytes_max: 1 << 20, segment_entries_min: 200 };

#[test]
fn nothing_is_lost_or_spent_twice_when_processes_are_killed_under_traffic() {
    with_rules(7, RULES, async |local, member| {
        let traffic = Arc::new(Traffic::default());
        let mut members = Vec::new();
        for number in 0..MEMBERS {
            let (purse, savings) = (member.deposit(&PURSE).await, member.deposit(&[0; 4]).await);
            members.push(tokio::spawn(live(
                member.clone(),
                number,
                purse,
                savings,
                traffic.clone(),
            )));
        }
        let mut rng = seeds::rng();
        for blow in 0..BLOWS {
            strike(local, &mut rng, blow).await;
            if blow % 2 == 1 {
                traffic.wait_for_progress(local).await;
            }
        }
        traffic.stop.store(true, Relaxed);
        let diaries = try_join_all(members).await.unwrap();
        local.start_all().unwrap();
        audit(local, &member, diaries).await;
    });
}

#[derive(Default)]
struct Traffic {
    stop: AtomicBool,
    answered: AtomicUsize,
}

impl Traffic {
    /// Promise 5: service returns by itself.
    async fn wait_for_progress(&self, local: &mut Local) {
        // Each member may have had one answer on its way already.
        let (began, enough) =
            (Instant::now(), self.answered.load(Relaxed) + 2 * usize::from(MEMBERS));
        while self.answered.load(Relaxed) < enough {
            local.check_running().unwrap();
            assert!(began.elapsed() < PATIENCE, "service did not return");
            sleep(Duration::from_millis(20)).await;
        }
    }
}

/// Kills some processes, which may still be starting, and starts them again a little later.
async fn strike(local: &mut Local, rng: &mut impl Rng, blow: usize) {
    sleep(Duration::from_millis(rng.random_range(0..300))).await;
    let count = if blow % 5 == 4 { local.nodes().count() } else { rng.random_range(1..=3) };
    let victims: Vec<Node> = local.nodes().sample(rng, count);
    println!("blow {blow}: {victims:?}");
    victims.iter().for_each(|node| local.kill(*node).unwrap());
    sleep(Duration::from_millis(rng.random_range(0..500))).await;
    victims.iter().for_each(|node| local.start(*node).unwrap());
}

/// All that one member was told.
#[derive(Default)]
struct Diary {
    accepted: Vec<(Arc<Request>, Issued)>,
    refused: Vec<Arc<Request>>,
    spent: Vec<OwnedNote>,
    held: Vec<OwnedNote>,
}

/// Spends the same notes twice at once, over and over, and now and then redeems a saved one.
async fn live(
    member: Member,
    number: u8,
    mut purse: Vec<OwnedNote>,
    mut savings: Vec<OwnedNote>,
    traffic: Arc<Traffic>,
) -> Diary {
    let (mut diary, mut turn) = (Diary::default(), number);
    while !traffic.stop.load(Relaxed) {
        turn = (turn + 1) % 21;
        let redeemed = if turn == 0 { savings.pop() } else { None };
        let draft = || match redeemed {
            Some(_) => member.draft(&PURSE).paying(payout(1)),
            None => member.draft(&PURSE),
        };
        let drafts = [draft(), draft()];
        purse.extend(redeemed);
        let [first, second] = drafts.each_ref().map(|draft| draft.spend(&purse));
        let answers =
            tokio::join!(member.submit(&first), member.submit_to(GuardianId(turn % 7), &second));
        let (draft, winner, loser, issued) = match answers {
            (Answer::Issued(issued), Answer::Refused(_)) => (&drafts[0], first, second, issued),
            (Answer::Refused(_), Answer::Issued(issued)) => (&drafts[1], second, first, issued),
            both => panic!("a race must have one winner: {both:?}"),
        };
        let new = draft.notes(&issued.signatures).unwrap();
        diary.spent.extend(std::mem::replace(&mut purse, new));
        diary.accepted.push((winner, issued));
        diary.refused.push(loser);
        traffic.answered.fetch_add(1, Relaxed);
    }
    Diary { held: [purse, savings].concat(), ..diary }
}

/// The ledger holds exactly what the members were told, and the reserve backs it.
async fn audit(local: &mut Local, member: &Member, diaries: Vec<Diary>) {
    let books = local.settled_status().unwrap();
    let accepted = || diaries.iter().flat_map(|diary| &diary.accepted);
    let payouts: Vec<_> = accepted().filter_map(|(request, _)| request.terms.payout).collect();
    println!("{} races, {} payouts, {} epochs", accepted().count(), payouts.len(), books.epoch);

    let changes = 2 * usize::from(MEMBERS) + accepted().count() + payouts.len();
    assert_eq!(books.mark.position.0, changes as u64);
    let held = diaries.iter().flat_map(|diary| &diary.held);
    let held = held.map(|owned| owned.note.denomination.amount()).try_sum().unwrap();
    assert_eq!(books.outstanding.values().collect::<Vec<_>>(), [&u128::from(held.0)]);
    assert_eq!(member.balance(member.federation.account()).await, held.0);
    for payout in payouts {
        assert_eq!(member.balance(payout.account).await, 1);
    }

    // Nothing may come from a memory of earlier answers.
    local.restart(Node::Gateway(0)).unwrap();
    let ask_again = async |diary: &Diary| {
        assert!(member.are_spent(&diary.spent).await.iter().all(|spent| *spent));
        assert!(member.are_spent(&diary.held).await.iter().all(|spent| !spent));
        for (request, then) in &diary.accepted {
            let now = member.accepted(request).await;
            assert_eq!((now.receipt.fact, &now.signatures), (then.receipt.fact, &then.signatures));
        }
        for request in &diary.refused {
            assert_eq!(issued(member.submit(request).await), None);
        }
    };
    join_all(diaries.iter().map(ask_again)).await;
    assert_eq!(local.settled_status().unwrap().mark, books.mark);
}
