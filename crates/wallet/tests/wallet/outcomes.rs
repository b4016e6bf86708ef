//! What the wallet says of an operation that did not simply succeed.

use harbormint_protocol::{Amount, Token};
use harbormint_wallet::{Cause, Error, Kind, Status};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::{
    Member,
    fake::{Call, Conduct::*, World},
    restores::dies,
    token,
};

#[tokio::test(start_paused = true)]
async fn a_payment_whose_change_is_not_made_does_not_promise_to_go_on() {
    let world = World::new(1);
    let (mut alice, payee) = (Member::funded(&world, 1000).await, Member::new(&world).payee());
    while alice.send(Amount(1)).is_ok() {}
    let (network, before) = (world.honest(), alice.holds());
    world.state().stuck.push(Call::Submit);
    assert_eq!(alice.lock(&network, Amount(1), payee.unwrap()).await.unwrap_err().code(), 724);
    world.state().stuck.clear();
    alice.resume(&network).await.unwrap();
    assert_eq!(alice.holds(), before);
}

#[tokio::test(start_paused = true)]
async fn a_payment_that_needs_change_sets_nothing_aside_without_a_network() {
    let world = World::new(1);
    let (mut alice, payee) = (Member::funded(&world, 1000).await, Member::new(&world).payee());
    while alice.send(Amount(1)).is_ok() {}
    let (down, before) = (world.network(&[Stalls], Honest), alice.holds());
    assert_eq!(alice.make_change(&down, Amount(1)).await.unwrap_err().code(), 721);
    assert_eq!(alice.lock(&down, Amount(1), payee.unwrap()).await.unwrap_err().code(), 721);
    assert_eq!(alice.holds(), before);
}

#[tokio::test(start_paused = true)]
async fn a_token_that_is_partly_spent_is_said_to_be_so() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 1000).await);
    let (payment, mut token) = alice.send(Amount(65)).unwrap();
    token.notes.retain(|owned| owned.note.denomination.amount() > Amount(1));
    Member::new(&world).receive(&network, &token).await.unwrap();
    let stands = |alice: &Member| {
        let all = alice.history(9).unwrap();
        all.iter().find(|op| op.number == payment.number).map(|op| (op.status, op.lost)).unwrap()
    };
    for news in [1, 0] {
        assert_eq!(alice.check_sent(&network).await.unwrap().len(), news);
        assert_eq!(stands(&alice), (Status::Unclaimed, Amount(64)));
        assert_eq!(alice.holds().unclaimed, Amount(1));
    }
    assert_eq!(alice.take_back(&network, payment.number).await.unwrap_err().code(), 201);
    assert_eq!(stands(&alice), (Status::Returned(payment.number + 1), Amount(64)));
    alice.prove(&world, 1000 - 64).await;
}

#[tokio::test(start_paused = true)]
async fn a_payment_is_not_called_returned_while_or_after_its_payee_takes_it() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 1000).await);
    let (payment, token) = alice.send(Amount(65)).unwrap();
    assert!(dies(&world, 0, alice.take_back(&network, payment.number)).await);
    assert!(!matches!(alice.history(2).unwrap()[1].status, Status::Returned(_)));
    Member::new(&world).receive(&network, &token).await.unwrap();
    alice.resume(&network).await.unwrap();
    assert_eq!(alice.history(2).unwrap()[1].status, Status::Spent);
}

#[tokio::test(start_paused = true)]
async fn a_deposit_that_a_restore_has_claimed_is_not_called_lost() {
    let world = World::new(1);
    let (network, mut old) = (world.honest(), Member::new(&world));
    old.faucet(&network, Amount(20)).await.unwrap();
    assert!(dies(&world, 2, old.deposit(&network, Amount(20))).await);
    Member::with_seed(&world, old.seed()).restore(&network, None).await.unwrap();
    let ended = old.resume(&network).await.unwrap().remove(0);
    assert_eq!((ended.status, ended.failure()), (Status::Elsewhere, None));
}

/// The original asks again under another tag, so the backup's request is not the one that was paid.
#[tokio::test(start_paused = true)]
async fn a_payout_that_a_copy_has_made_is_not_called_failed() {
    for locks in [false, true] {
        let world = World::new(1);
        let (network, mut alice) = (world.honest(), Member::funded(&world, 100).await);
        alice.make_change(&network, Amount(30)).await.unwrap();
        // This takes the tag that the payment will ask for.
        alice.copy().receive(&network, &token(&world, &[0])).await.unwrap();
        let (address, payee) = (alice.address(), Member::new(&world).payee().unwrap());
        let pay = async |member: &mut Member| match locks {
            true => member.lock(&network, Amount(30), payee).await.unwrap_err(),
            false => member.redeem(&network, Amount(30), address).await.unwrap_err(),
        };
        let mut earlier = alice.copy();
        world.state().stuck.push(Call::Submit);
        assert_eq!(pay(&mut alice).await.code(), 722);
        world.state().stuck.clear();

        let backup = alice.copy();
        let made = alice.resume(&network).await.unwrap()[0].status;
        assert_eq!(made, if locks { Status::Unclaimed } else { Status::Done });
        assert_eq!(alice.at_reserve(&world).await, if locks { 0 } else { 30 });
        let ended = backup.resume(&network).await.unwrap().remove(0);
        assert!(ended.failure().is_none(), "it is paid, and called failed");
        assert_eq!(backup.history(1).unwrap()[0].status, made);

        // Another payment of the same notes to the same payee is not taken for that one.
        assert_eq!(pay(&mut earlier).await.code(), 201);
        assert_eq!(earlier.history(1).unwrap()[0].status, Status::Failed(Cause::Spent));
    }
}

#[tokio::test(start_paused = true)]
async fn a_device_that_loses_its_last_notes_as_padding_hears_that_it_is_overtaken() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 100).await);
    let mut old = Member::funded(&world, 1).await;
    let (_, locked) = alice.lock(&network, Amount(16), old.payee().unwrap()).await.unwrap();
    Member::with_seed(&world, old.seed()).restore(&network, None).await.unwrap();

    old.accept(&network, &locked).await.unwrap();
    let last = old.history(1).unwrap().remove(0);
    assert_eq!((last.kind, last.amount), (Kind::Overtaken, Amount(1)));
}

/// The gateway can tie a payment to its payer's network address if it holds a note that was asked about.
#[tokio::test(start_paused = true)]
async fn no_payment_holds_a_note_that_the_mint_was_asked_about() {
    let world = World::new(1);
    let (network, mut alice, mut shown) = (world.honest(), Member::new(&world), 0);
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    for _ in 0..300 {
        // Up to 4,096, and as often of each size.
        let price = Amount(2f64.powf(rng.random_range(0.0..12.0)) as u64);
        if alice.holds().spendable < price {
            alice.receive(&network, &token(&world, &[14])).await.unwrap();
        }
        alice.read_notices(&network).await.unwrap();
        alice.make_change(&network, price).await.unwrap();
        let (asked, (_, token)) = (world.state().asked.concat(), alice.send(price).unwrap());
        shown += u32::from(token.notes.iter().any(|owned| asked.contains(&owned.note.serial)));
    }
    assert_eq!(shown, 0);
}

#[tokio::test(start_paused = true)]
async fn only_a_whole_token_is_a_repeat() {
    let world = World::new(1);
    let (mut bob, whole) = (Member::new(&world), token(&world, &[0, 1]));
    let first = bob.receive(&world.honest(), &whole).await.unwrap();
    let repeat = bob.receive_offline(&whole);
    assert!(matches!(repeat, Err(Error::Repeated(op)) if op.number == first.number));
    let part = Token { notes: whole.notes[..1].to_vec(), ..whole };
    assert!(matches!(bob.receive_offline(&part), Err(Error::SeenBefore)));
}
