//! One client with many addresses, while the reserve is down.

use super::*;

#[test]
fn a_stranger_with_many_addresses_leaves_room_for_a_members_redemption() {
    simulate_one_epoch(4, async |world| {
        back(world, Denomination::new(14).unwrap()).await;
        world.setups[0].reserve.is_down.store(true, Relaxed);
        let mut waiting = Vec::new();
        for _ in 0..16 {
            let stranger = from_a_new_address(world).await;
            loop {
                waiting.resize_with(200, || redemption(world, CHEATS_ACCOUNT));
                let taken = join_all(waiting.iter().map(|it| is_taken(&stranger, it))).await;
                if !taken.contains(&true) {
                    break;
                }
                let mut taken = taken.into_iter();
                waiting.retain(|_| taken.next() == Some(false));
            }
        }
        let member = from_a_new_address(world).await;
        let is_served = is_taken(&member, &redemption(world, MEMBERS_ACCOUNT)).await;
        harbormint_known_bug::fails(407, "no room", || assert!(is_served, "no room is left"));
    });
}

async fn from_a_new_address(world: &mut World) -> Quorum {
    let mut config = Config::new(world.federation.clone());
    config.addresses.extend(world.federation.guardian_ids().map(|it| (it, behind_proxy(it.0))));
    Quorum::start(world.stranger().await, config)
}

async fn is_taken(client: &Quorum, request: &Arc<Request>) -> bool {
    loop {
        match client.submit_via(request.clone(), Route::Any).await {
            Err(ClientError::Busy { .. }) => {}
            Err(ClientError::PayoutsBacklogged) => return false,
            answer => return matches!(answer.unwrap(), Answer::Issued(_)),
        }
    }
}
