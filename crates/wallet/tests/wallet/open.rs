//! Bugs that are still open. Each test says what should hold, and is expected to fail.

use harbormint_protocol::Amount;

use crate::{Member, fake::World, restores::dies};

fn fails(bug: u32, symptom: &str, test: impl Future<Output = ()>) {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_time().start_paused(true).build().unwrap();
    harbormint_known_bug::fails(bug, symptom, || runtime.block_on(test));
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

/// "Spent" takes f+1 guardians and "no record" t, so with one cheat both can be said of one request.
#[test]
fn guardians_that_are_behind_do_not_make_a_restore_succeed_without_a_requests_change() {
    fails(75, "it has restored", async {
        let world = World::new(1);
        let (network, mut phone) = (world.honest(), Member::funded(&world, 20).await);
        let (address, mut heir) = (phone.address(), Member::with_seed(&world, phone.seed()));
        assert!(dies(&world, 0, phone.redeem(&network, Amount(3), address)).await);
        let request = world.state().seen.last().unwrap().clone();
        world.state().spent.extend(request.inputs.notes().iter().map(|it| it.serial.ledger_key()));
        if let Ok(restore) = heir.restore(&network, None).await {
            assert!(restore.amount >= Amount(17), "it has restored {}", restore.amount);
        }
    });
}
