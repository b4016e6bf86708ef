//! Bugs that are still open. Each test says what should hold, and is expected to fail.

use crate::{Member, fake::World};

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
