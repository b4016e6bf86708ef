//! The wallet dies just before and just after every call that it makes, and loses nothing.

use std::sync::Arc;

use harbormint_protocol::{Amount, Token};

use crate::{Member, fake::World, token};

/// Runs `action` until the given moment, and returns the restarted wallet if that moment came.
///
/// The wallet then dies again in each attempt to resume, one moment later each time.
async fn crash(
    world: &Arc<World>,
    mut member: Member,
    moment: usize,
    action: impl AsyncFnOnce(&mut Member),
) -> Option<Member> {
    world.state().moments_left = Some(moment);
    tokio::select! {
        () = action(&mut member) => return None,
        () = world.crashed.notified() => {}
    }
    let network = world.honest();
    for moment in 0.. {
        member = member.restart();
        world.state().moments_left = Some(moment);
        tokio::select! {
            ended = member.resume(&network) => {
                assert_eq!(ended.unwrap().len(), 1);
                break;
            }
            () = world.crashed.notified() => {}
        }
    }
    world.state().moments_left = None;
    Some(member)
}

/// Tries each moment in a world of its own, and returns how many there were.
async fn at_each_moment(scene: impl AsyncFn(Arc<World>, usize) -> Option<()>) -> usize {
    let mut moment = 0;
    while scene(World::new(1), moment).await.is_some() {
        moment += 1;
    }
    moment
}

#[tokio::test(start_paused = true)]
async fn a_deposit_is_made_and_credited_once() {
    let moments = at_each_moment(async |world, moment| {
        let mut alice = Member::new(&world);
        alice.faucet(&world.honest(), Amount(100)).await.unwrap();
        let deposit =
            async |alice: &mut Member| _ = alice.deposit(&world.honest(), Amount(30)).await;
        let alice = crash(&world, alice, moment, deposit).await?;
        assert_eq!(alice.at_reserve(&world).await, 70);
        alice.prove(&world, 30).await;
        Some(())
    });
    assert_eq!(moments.await, 6);
}

#[tokio::test(start_paused = true)]
async fn a_redemption_is_paid_once_and_its_change_kept() {
    let moments = at_each_moment(async |world, moment| {
        let mut alice = Member::funded(&world, 100).await;
        let (_, small) = alice.send(Amount(1)).unwrap();
        let address = alice.address();
        let redeem =
            async |alice: &mut Member| _ = alice.redeem(&world.honest(), Amount(41), address).await;
        let mut alice = crash(&world, alice, moment, redeem).await?;
        assert_eq!(alice.at_reserve(&world).await, 41);
        alice.receive(&world.honest(), &small).await.unwrap();
        alice.prove(&world, 59).await;
        Some(())
    });
    assert_eq!(moments.await, 4);
}

#[tokio::test(start_paused = true)]
async fn making_change_loses_nothing() {
    let moments = at_each_moment(async |world, moment| {
        let mut alice = Member::funded(&world, 9).await;
        let (_, ones) = alice.send(Amount(1)).unwrap();
        let more = [alice.send(Amount(1)).unwrap().1, alice.send(Amount(1)).unwrap().1];
        let split =
            async |alice: &mut Member| _ = alice.make_change(&world.honest(), Amount(1)).await;
        // The first call only sees that the mint answers, and nothing is written down before it ends.
        let mut alice = crash(&world, alice, moment + 2, split).await?;
        for token in more.iter().chain([&ones]) {
            alice.receive(&world.honest(), token).await.unwrap();
        }
        alice.prove(&world, 9).await;
        Some(())
    });
    assert_eq!(moments.await, 2);
}

/// The longest path: a refusal, a check, a tag that is taken, and then success.
#[tokio::test(start_paused = true)]
async fn a_half_spent_token_on_a_second_device_yields_its_other_half() {
    let moments = at_each_moment(async |world, moment| {
        let mut phone = Member::new(&world);
        let (laptop, whole) = (phone.copy(), token(&world, &[2, 3]));
        let half = Token { notes: whole.notes[..1].to_vec(), ..whole.clone() };
        phone.receive(&world.honest(), &half).await.unwrap();
        phone.receive(&world.honest(), &token(&world, &[0])).await.unwrap();
        let receive = async |laptop: &mut Member| _ = laptop.receive(&world.honest(), &whole).await;
        crash(&world, laptop, moment, receive).await?.prove(&world, 8).await;
        Some(())
    });
    assert_eq!(moments.await, 8);
}

#[tokio::test(start_paused = true)]
async fn a_locked_token_is_made_once_and_not_lost() {
    let moments = at_each_moment(async |world, moment| {
        let (alice, mut bob) = (Member::funded(&world, 9).await, Member::new(&world));
        let payee = bob.payee().unwrap();
        let lock =
            async |alice: &mut Member| _ = alice.lock(&world.honest(), Amount(5), payee).await;
        let mut alice = crash(&world, alice, moment, lock).await?;
        let token = alice.locked_token(alice.history(1).unwrap()[0].number).unwrap();
        bob.accept(&world.honest(), &token).await.unwrap();
        alice.check_sent(&world.honest()).await.unwrap();
        alice.prove(&world, 4).await;
        bob.prove(&world, 5).await;
        Some(())
    });
    assert_eq!(moments.await, 2);
}

#[tokio::test(start_paused = true)]
async fn a_locked_token_is_accepted_once() {
    let moments = at_each_moment(async |world, moment| {
        let (mut alice, bob) = (Member::funded(&world, 9).await, Member::new(&world));
        let (_, token) =
            alice.lock(&world.honest(), Amount(5), bob.payee().unwrap()).await.unwrap();
        let accept = async |bob: &mut Member| _ = bob.accept(&world.honest(), &token).await;
        let mut bob = crash(&world, bob, moment, accept).await?;
        assert_eq!(bob.accept_offline(&token).unwrap_err().code(), 715);
        bob.prove(&world, 5).await;
        Some(())
    });
    assert_eq!(moments.await, 4);
}

#[tokio::test(start_paused = true)]
async fn the_notes_that_pad_a_locked_token_are_not_lost() {
    let moments = at_each_moment(async |world, moment| {
        let (mut alice, bob) = (Member::funded(&world, 99).await, Member::funded(&world, 99).await);
        let (_, token) =
            alice.lock(&world.honest(), Amount(16), bob.payee().unwrap()).await.unwrap();
        let accept = async |bob: &mut Member| _ = bob.accept(&world.honest(), &token).await;
        let mut bob = crash(&world, bob, moment, accept).await?;
        assert_eq!(bob.accept_offline(&token).unwrap_err().code(), 715);
        bob.prove(&world, 99 + 16).await;
        Some(())
    });
    assert_eq!(moments.await, 4);
}

/// After its first request the other two are under way together, and one of them is refused.
#[tokio::test(start_paused = true)]
async fn a_token_of_several_requests_is_credited_once() {
    let notes = token(&World::new(1), &[0; 520]);
    let last = notes.notes.iter().map(|owned| owned.note.serial).max().unwrap();
    let moments = at_each_moment(async |world, moment| {
        world.state().spent.insert(last.ledger_key());
        let receive = async |bob: &mut Member| _ = bob.receive(&world.honest(), &notes).await;
        let bob = crash(&world, Member::new(&world), moment, receive).await?;
        assert_eq!(bob.holds(), crate::spendable(519));
        Some(())
    });
    assert_eq!(moments.await, 10);
}
