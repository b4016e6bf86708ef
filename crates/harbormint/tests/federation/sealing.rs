//! A seal ends its era also where the reserve cannot tell the guardians of it.

use harbormint_devnet::http;
use harbormint_guardian::Wait;
use harbormint_protocol::{Era, Motion, encode};
use harbormint_reserve::Board;

use crate::{
    amended::cut_off_from_the_reserve,
    gate::{assert_closed, start, stop, wait_at_gate},
    harness::{guardian, with_federation},
    restart::{Traffic, insist},
};

#[test]
fn an_era_that_is_said_to_be_sealed_gives_no_receipt() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[0]).await;
        cut_off_from_the_reserve(local, 0..4);
        for (operator, words) in (0..).zip(["Signed", "Signed", "Era 0 is sealed"]) {
            insist(local, operator, "seal 0", words).unwrap();
        }
        stop(local, 0..2);
        start(local, 0..2);
        assert_closed(local, &member, 0..4, &notes).await;
    });
}

#[test]
fn one_sealed_guardian_seals_those_that_still_serve_and_a_forged_seal_is_refused() {
    with_federation(4, async |local, member| {
        member.deposit(&[0]).await;
        cut_off_from_the_reserve(local, 1..4);
        for node in (0..3).map(guardian) {
            let path = local.layout().keys(node);
            let (federation, keys) =
                harbormint_guardian_server::secrets::read_keys(&path, None).unwrap();
            let minutes = member.reserve.minutes().await.unwrap();
            let approval =
                minutes.next_approval(&federation, &keys, Some(Motion::Seal(Era::FIRST)));
            member.reserve.approve(approval.unwrap()).await.unwrap();
        }
        wait_at_gate(local, 0..4, |wait| wait == Wait::Restart);

        let mut forged = encode(&member.reserve.minutes().await.unwrap().eras);
        *forged.last_mut().unwrap() ^= 1;
        let call = http::CLIENT.post(local.url(guardian(1)) + "/eras").body(forged);
        assert_eq!(http::send(call).unwrap().0, 400);
    });
}

#[test]
fn a_mint_that_serves_is_not_said_to_have_lost_its_history() {
    with_federation(4, async |local, member| {
        let traffic = Traffic::start(&member).await;
        for _ in 0..10 {
            insist(local, 0, "", "which is not sealed").unwrap();
        }
        traffic.check(local, &member).await;
    });
}
