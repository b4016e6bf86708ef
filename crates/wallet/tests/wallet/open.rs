//! Bugs that are still open. Each test says what should hold, and is expected to fail.

use harbormint_protocol::Amount;

use crate::{
    Member,
    fake::{Conduct::Honest, World},
    token,
};

fn fails(bug: u32, symptom: &str, test: impl Future<Output = ()>) {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_time().start_paused(true).build().unwrap();
    harbormint_known_bug::fails(bug, symptom, || runtime.block_on(test));
}

/// The command cannot tell that it has been copied, and the copy asks again under another tag.
#[test]
fn a_payout_that_a_copy_makes_while_its_command_waits_is_not_called_failed() {
    fails(19, "it is paid, and called failed", async {
        let world = World::new(1);
        let network = world.network(&[Honest, Honest], Honest);
        let mut alice = Member::funded(&world, 100).await;
        // This takes the tag that the redemption will ask for.
        alice.copy().receive(&network, &token(&world, &[0])).await.unwrap();
        let address = alice.address();
        world.state().moments_left = Some(0);
        let (said, ()) = tokio::join!(alice.wallet.redeem(&network, Amount(30), address), async {
            world.crashed.notified().await;
            Member::copied_from(&alice.folder).resume(&world.honest()).await.unwrap();
        });
        assert_eq!(alice.at_reserve(&world).await, 30);
        assert!(said.err().is_none_or(|it| it.code() != 201), "it is paid, and called failed");
    });
}

#[test]
fn a_locked_token_pays_one_of_two_copies_that_are_offline() {
    fails(20, "both call it final", async {
        let world = World::new(1);
        let (mut payer, mut till) = (Member::funded(&world, 100).await, Member::new(&world));
        let (mut copy, payee) = (till.copy(), till.payee().unwrap());
        let (_, paid) = payer.lock(&world.honest(), Amount(8), payee).await.unwrap();
        till.accept_offline(&paid).unwrap();
        assert!(copy.accept_offline(&paid).is_err(), "both call it final");
    });
}

#[test]
fn asking_whether_it_is_overtaken_does_not_let_a_gateway_know_a_wallet_again() {
    fails(30, "both questions name one note", async {
        let world = World::new(1);
        let mut alice = Member::funded(&world, 100).await;
        for _ in 0..2 {
            assert!(!alice.is_overtaken(&world.honest()).await.unwrap());
        }
        let [.., first, second] = &world.state().asked.clone()[..] else { return };
        assert!(first.iter().all(|it| !second.contains(it)), "both questions name one note");
    });
}
