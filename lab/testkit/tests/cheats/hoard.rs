//! While a guardian of four is away, a cheat keeps endorsements to itself, and shows them later.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use commonware_p2p::{Receiver, Recipients, Sender};
use commonware_runtime::{Spawner, Supervisor};
use commonware_utils::sync::Mutex;
use harbormint_guardian::{
    Checkpoint, Phase, Setup,
    checkpoint::{
        Endorsement,
        wire::{Message, News},
    },
    connect,
};
use harbormint_ledger::{Books, Credited};
use harbormint_protocol::{Digest, Federation, GuardianId, decode, encode};
use harbormint_store::Manifest;
use harbormint_testkit::{attackers::Attack::BadCheckpoints, simulator::runtime::Stop};
use harbormint_transport::keys::{PeerKey, to_peer};

use crate::{
    payouts::SwitchedReserve,
    world::{World, simulate_from, simulate_short_epochs},
};

const SIGNERS: [u8; 2] = [0, 1];
const CHEAT: u8 = 2;
const ABSENT: u8 = 3;

/// Makes the replay last some seconds. In a real mint, 200,000 changes have the same effect.
const READ_DELAY: Duration = Duration::from_millis(400);

/// What 10,000 unpaid payouts take in a checkpoint, which is as many as honest guardians admit.
const CHECKPOINT_BYTES: u64 = 1_130_000;

/// The guardian that returns cannot use the blocks, which have been pruned, and it asks only for the
/// newest checkpoint that it has heard of. Its peers have dropped that one, for 64 MiB of later ones.
#[test]
fn a_hoarded_checkpoint_that_nobody_offers_does_not_hide_the_one_on_the_shelves() {
    simulate_from(4, large_books, async |world| come_back_from_afar(world).await);
}

/// The older endorsement makes each honest guardian sweep away the files of all later checkpoints,
/// which it has signed but not yet made again. The newer one sends it off to fetch those very files.
#[test]
fn a_hoarded_checkpoint_whose_files_nobody_has_does_not_stop_the_replay() {
    simulate_short_epochs(4, async |world| cut_the_power(world).await);
}

async fn come_back_from_afar(world: &mut World) {
    // The others prune the blocks that it lacks.
    world.stop(ABSENT);
    world.sleep(Duration::from_secs(3)).await;
    pass_epochs(world, 4).await;
    world.cheat(CHEAT, BadCheckpoints, 1.0);
    pass_epochs(world, 3).await;

    let (context, setup) = world.take_over(CHEAT).await;
    let mut channels = connect(&context, &setup).await.unwrap();
    let all = complete_endorsements(&setup, &mut channels.checkpoints.1).await;
    // An odd epoch is signed for the shortest time.
    let hoarded = all.into_iter().rfind(|it| it.heading.epoch % 2 == 1).unwrap();
    world.stop(CHEAT);
    world.start(CHEAT);
    pass_epochs(world, (64 << 20) / CHECKPOINT_BYTES + 4).await;
    assert!(world.status(0).certified_epoch < hoarded.heading.epoch);

    // It shows that endorsement once, and is never heard from again.
    let (context, setup) = world.take_over(CHEAT).await;
    let (sender, receiver) = connect(&context, &setup).await.unwrap().checkpoints;
    let shown = Arc::new(Mutex::new(Some(hoarded)));
    context.child("hoarder").spawn(|_| answer(shown, BTreeMap::new(), sender, receiver));
    world.sleep(Duration::from_secs(2)).await;
    world.stop(CHEAT);

    world.start(ABSENT);
    assert_service_returns(world).await;
}

/// Keysets in which nothing was issued stand in for the payouts, which would have to be delivered.
fn large_books(federation: &Federation) -> Checkpoint {
    let keysets: BTreeMap<_, _> =
        (0..CHECKPOINT_BYTES / 24).map(|id| (id.to_be_bytes(), 0u128)).collect();
    let mark = Books::new(federation.id()).mark();
    let fields = (mark, [0u128; 3], keysets, [0u32; 3], 0u128, [0u8; 32], Credited::default());
    let books = decode(&encode(&fields)).unwrap();
    Checkpoint::opening(federation, 1, books, Manifest::default())
}

async fn pass_epochs(world: &mut World, epochs: u64) {
    let goal = world.status(0).epoch + epochs;
    while world.status(0).epoch < goal {
        world.pay(1).await;
    }
}

async fn cut_the_power(world: &mut World) {
    world.cheat(CHEAT, BadCheckpoints, 1.0);
    world.stop(ABSENT);
    pass_epochs(world, 30 - world.status(0).epoch).await;

    // From here on the cheat only shows an endorsement, and sends a checkpoint's bytes if asked.
    let (context, setup) = world.take_over(CHEAT).await;
    let channels = connect(&context, &setup).await.unwrap();
    let (mut sender, mut receiver) = channels.checkpoints;
    let all = complete_endorsements(&setup, &mut receiver).await;
    let [older, newer] = [all.first(), all.last()].map(|it| it.unwrap().clone());
    assert!(older.heading.epoch + 10 < newer.heading.epoch);
    let bytes = ask_for_bytes(&setup, [&older, &newer], &mut sender, &mut receiver).await;
    let shown = Arc::new(Mutex::new(None));
    let cheat = answer(shown.clone(), bytes, sender, receiver);
    context.child("hoarder").spawn(|_| cheat);

    for signer in SIGNERS {
        let machine = &mut world.machines[usize::from(signer)];
        machine.stop(Stop::PowerCut);
        machine.disk.delay_reads(READ_DELAY);
    }
    *shown.lock() = Some(older.clone());
    SIGNERS.into_iter().for_each(|signer| world.start(signer));
    // Anyone can read this at `/status`.
    while SIGNERS.iter().any(|it| world.status(*it).certified_epoch < older.heading.epoch) {
        world.sleep(Duration::from_millis(50)).await;
    }
    *shown.lock() = Some(newer);
    world.start(ABSENT);
    assert_service_returns(world).await;
}

/// Promise 5: three honest guardians of four run on intact disks, and hear each other.
async fn assert_service_returns(world: &mut World) {
    let statuses = |world: &World| [0, 1, ABSENT].map(|it| world.status(it));
    for _ in 0..300 {
        if statuses(world).iter().all(|status| status.phase == Phase::Live) {
            world.wait_until_live().await;
            world.pay(1).await;
            return;
        }
        world.sleep(Duration::from_secs(1)).await;
    }
    let seen = statuses(world).map(|it| (it.phase, it.epoch, it.certified_epoch));
    panic!("after five minutes the mint is still closed: {seen:?}");
}

/// Adds the cheat's signature to each heading that both others still sign, oldest first.
async fn complete_endorsements(
    setup: &Setup<SwitchedReserve>,
    receiver: &mut impl Receiver<PublicKey = PeerKey>,
) -> Vec<Endorsement> {
    let mut votes = BTreeMap::new();
    while votes.len() < SIGNERS.len() {
        let (peer, bytes) = receiver.recv().await.unwrap();
        if let Ok(Message::News(news)) = decode(bytes.as_ref()) {
            votes.insert(
                SIGNERS.into_iter().find(|it| key(setup, *it) == peer).unwrap(),
                news.votes,
            );
        }
    }
    let complete = |(heading, first): &(_, _)| {
        let (_, second) = votes[&1].iter().find(|(other, _)| other == heading)?;
        let own = setup.keys.identity.sign(&heading.message(&setup.federation));
        let signatures = (0..).map(GuardianId).zip([*first, *second, own]).collect();
        Some(Endorsement { heading: *heading, signatures })
    };
    let all: Vec<_> = votes[&0].iter().filter_map(complete).collect();
    assert!(all.iter().all(|endorsement| endorsement.verify(&setup.federation)));
    all
}

async fn ask_for_bytes(
    setup: &Setup<SwitchedReserve>,
    endorsements: [&Endorsement; 2],
    sender: &mut impl Sender<PublicKey = PeerKey>,
    receiver: &mut impl Receiver<PublicKey = PeerKey>,
) -> BTreeMap<Digest, Vec<u8>> {
    for digest in endorsements.map(|it| it.heading.digest) {
        let ask = Message::Ask { digest, offset: 0 };
        sender.send(Recipients::One(key(setup, 0)), encode(&ask), false);
    }
    let mut all = BTreeMap::new();
    while all.len() < endorsements.len() {
        let (_, bytes) = receiver.recv().await.unwrap();
        if let Ok(Message::Part { digest, bytes, .. }) = decode(bytes.as_ref()) {
            all.insert(digest, bytes);
        }
    }
    all
}

async fn answer(
    shown: Arc<Mutex<Option<Endorsement>>>,
    checkpoints: BTreeMap<Digest, Vec<u8>>,
    mut sender: impl Sender<PublicKey = PeerKey>,
    mut receiver: impl Receiver<PublicKey = PeerKey>,
) {
    while let Ok((peer, bytes)) = receiver.recv().await {
        let answer = match decode(bytes.as_ref()) {
            Ok(Message::News(_)) => Message::News(News {
                height: 0,
                newest: shown.lock().clone(),
                computed: Vec::new(),
                votes: Vec::new(),
            }),
            Ok(Message::Ask { digest, offset: 0 }) if checkpoints.contains_key(&digest) => {
                Message::Part { digest, offset: 0, bytes: checkpoints[&digest].clone() }
            }
            _ => continue,
        };
        sender.send(Recipients::One(peer), encode(&answer), false);
    }
}

fn key(setup: &Setup<SwitchedReserve>, guardian: u8) -> PeerKey {
    to_peer(&setup.federation.charter().guardians[usize::from(guardian)].identity).unwrap()
}
