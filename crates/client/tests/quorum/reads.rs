//! Reads and deposits.

use futures::{future::join_all, join};
use harbormint_client::{Mint, Readings, Route};
use harbormint_protocol::{Nonce, NoticePage, Rejection, Serial, TransferId};

use crate::{
    Scene,
    fakes::{Conduct, DEPOSIT},
    keys::{FEDERATION, request},
    ms, simulate,
};

const NONCE: Nonce = Nonce([7; 32]);

fn serial(number: u32) -> Serial {
    request(number).inputs.notes()[0].serial
}

async fn spent(scene: &Scene, serials: &[Serial]) -> Vec<bool> {
    let readings = scene.quorum.check(NONCE, serials.to_vec()).await.unwrap();
    readings.spent(&FEDERATION, NONCE, serials).unwrap()
}

#[test]
fn two_guardians_that_are_behind_or_lie_hide_nothing_and_only_liars_are_named() {
    let named = [(0, "false_absence"), (0, "outvoted"), (6, "false_absence"), (6, "outvoted")];
    for (conduct, convicted) in [(Conduct::Behind, &[][..]), (Conduct::StaleReads, &named)] {
        simulate(async |scene| {
            scene.reissue(0, Route::Any).await;
            scene.fakes.state().delay = [1, 40, 40, 40, 40, 40, 500].map(ms);
            scene.fakes.set(0, conduct);
            scene.fakes.set(6, conduct);
            assert_eq!(spent(scene, &[serial(0), serial(1)]).await, [true, false]);

            let tags = [request(0).terms.tag, request(1).terms.tag];
            let readings = scene.quorum.find(NONCE, tags.to_vec()).await.unwrap();
            let records = readings.records(&FEDERATION, NONCE, &tags).unwrap();
            let ids: Vec<_> = records.into_iter().map(|r| Some(r?.acceptance.id)).collect();
            assert_eq!(ids, [Some(request(0).id(FEDERATION.id())), None]);

            scene.sleep(1_000).await;
            assert_eq!(scene.convicted(), convicted);
        });
    }
}

#[test]
fn two_guardians_hide_no_restore_notice_and_a_gateway_cannot_cut_the_list_short() {
    let named = [(0, "outvoted"), (6, "outvoted")];
    for (conduct, convicted) in [(Conduct::Behind, &[][..]), (Conduct::StaleReads, &named)] {
        simulate(async |scene| {
            scene.reissue(0, Route::Any).await;
            scene.fakes.state().delay = [1, 40, 41, 42, 43, 44, 2].map(ms);
            scene.fakes.set(0, conduct);
            scene.fakes.set(6, conduct);
            let page = NoticePage(0);
            let readings = scene.quorum.list(NONCE, page).await.unwrap();
            let notices = readings.notices(&FEDERATION, NONCE, page).unwrap();
            assert_eq!((notices.on_page.len(), notices.count_min), (1, 1));

            assert_eq!(readings.notices(&FEDERATION, Nonce([8; 32]), page), None);
            assert_eq!(readings.notices(&FEDERATION, NONCE, NoticePage(1)), None);
            for left_out in 0..readings.0.len() {
                let mut fewer = readings.clone();
                let is_false =
                    [0, 6].contains(&fewer.0.remove(left_out).attestation.header.guardian.0);
                let settled = fewer.notices(&FEDERATION, NONCE, page);
                assert_eq!(settled.map(|it| it.on_page), is_false.then(|| notices.on_page.clone()));
            }
            let repeated = Readings(vec![readings.0[0].clone(); 5]);
            assert_eq!(repeated.notices(&FEDERATION, NONCE, page), None);

            scene.sleep(1_000).await;
            assert_eq!(scene.convicted(), convicted);
        });
    }
}

#[test]
fn mixed_answers_are_asked_for_again() {
    simulate(async |scene| {
        scene.reissue(0, Route::Any).await;
        (0..2).for_each(|guardian| scene.fakes.set(guardian, Conduct::Dead));
        (2..5).for_each(|guardian| scene.fakes.set(guardian, Conduct::Behind));
        let catch_up = async {
            scene.sleep(300).await;
            (2..5).for_each(|guardian| scene.fakes.set(guardian, Conduct::Honest));
        };
        let serials = [serial(0)];
        assert_eq!(join!(spent(scene, &serials), catch_up).0, [true]);
        assert_eq!(scene.convicted(), []);
    });
}

#[test]
fn two_questions_under_one_nonce_are_kept_apart() {
    simulate(async |scene| {
        scene.reissue(0, Route::Any).await;
        let (one, other) = ([serial(0)], [serial(1)]);
        assert_eq!(join!(spent(scene, &one), spent(scene, &other)), (vec![true], vec![false]));
        let too_many = scene.quorum.check(NONCE, vec![serial(0); 257]).await;
        assert_eq!(too_many, Err(Rejection::TooManyItems.into()));
    });
}

#[test]
fn a_wallet_takes_no_readings_that_are_too_few_repeated_old_or_forged() {
    simulate(async |scene| {
        scene.reissue(0, Route::Any).await;
        for (number, is_spent) in [(0, true), (1, false)] {
            let serials = [serial(number)];
            let Readings(all) = scene.quorum.check(NONCE, serials.to_vec()).await.unwrap();
            let read = |some: &[_]| Readings(some.to_vec()).spent(&FEDERATION, NONCE, &serials);
            assert_eq!((all.len(), read(&all)), (5, Some(vec![is_spent])));
            assert_eq!(read(&all[1..]), None);
            assert_eq!(read(&[&all[1..2], &all[1..]].concat()), None);
            let mut forged = all.clone();
            forged[0].attestation.signature = all[1].attestation.signature;
            assert_eq!(read(&forged), None);

            let readings = Readings(all);
            assert_eq!(readings.spent(&FEDERATION, Nonce([8; 32]), &serials), None);
            assert_eq!(readings.spent(&FEDERATION, NONCE, &[serial(2)]), None);
        }
    });
}

#[test]
fn two_guardians_cannot_deny_a_deposit_and_three_can() {
    simulate(async |scene| {
        scene.fakes.state().delay[..2].fill(ms(1));
        (0..2).for_each(|guardian| scene.fakes.set(guardian, Conduct::DeniesDeposits));
        let certificate = scene.quorum.attest_deposit(DEPOSIT.transfer).await.unwrap();
        assert!(certificate.fact == DEPOSIT && certificate.verify(&FEDERATION));
        let unknown = scene.quorum.attest_deposit(TransferId([9; 32])).await;
        assert_eq!(unknown, Err(Rejection::NoSuchDeposit.into()));
    });
}

/// Has all guardians deny the deposit, of which four are far away.
fn deny_from_afar(scene: &Scene) {
    scene.fakes.state().delay = [1, 1, 1, 300, 300, 300, 300].map(ms);
    (0..7).for_each(|guardian| scene.fakes.set(guardian, Conduct::DeniesDeposits));
}

/// The transfer is made, and somebody asks about it at once.
async fn make_and_attest(scene: &Scene) {
    (0..7).for_each(|guardian| scene.fakes.set(guardian, Conduct::Honest));
    let certificate = scene.quorum.attest_deposit(DEPOSIT.transfer).await;
    assert_eq!(certificate.map(|it| it.fact), Ok(DEPOSIT));
}

#[test]
fn late_denials_of_an_earlier_question_do_not_deny_a_deposit() {
    simulate(async |scene| {
        deny_from_afar(scene);
        for _ in 0..3 {
            let early = scene.quorum.attest_deposit(DEPOSIT.transfer).await;
            assert_eq!(early, Err(Rejection::NoSuchDeposit.into()));
        }
        scene.sleep(50).await;
        make_and_attest(scene).await;
    });
}

#[test]
fn nor_do_the_denials_of_a_question_that_is_still_open() {
    simulate(async |scene| {
        deny_from_afar(scene);
        scene.fakes.state().delay[2] = ms(300);
        let later = async {
            scene.sleep(100).await;
            make_and_attest(scene).await;
        };
        let (early, ()) = join!(scene.quorum.attest_deposit(DEPOSIT.transfer), later);
        assert_eq!(early, Err(Rejection::NoSuchDeposit.into()));
    });
}

#[test]
fn a_crowd_that_keeps_coming_hears_of_a_transfer_that_was_never_made() {
    simulate(async |scene| {
        let ask = async |number: u64| {
            scene.sleep(10 * number).await;
            scene.quorum.attest_deposit(TransferId([9; 32])).await
        };
        let answers = join_all((0..200).map(ask)).await;
        assert!(answers.iter().all(|it| *it == Err(Rejection::NoSuchDeposit.into())));
    });
}

#[test]
fn denials_that_outlive_their_poll_do_not_deny_a_deposit() {
    simulate(async |scene| {
        deny_from_afar(scene);
        scene.fakes.state().delay[3..].fill(ms(4_000));
        assert!(scene.quorum.attest_deposit(DEPOSIT.transfer).await.is_err());
        scene.sleep(3_500).await;
        make_and_attest(scene).await;
    });
}

#[test]
fn a_denial_comes_at_once_after_a_pause() {
    simulate(async |scene| {
        (0..7).for_each(|guardian| scene.fakes.set(guardian, Conduct::PausesDeposits));
        for _ in 0..20 {
            let paused = scene.quorum.attest_deposit(DEPOSIT.transfer).await;
            assert_eq!(paused, Err(harbormint_client::Error::Paused));
            scene.sleep(1_000).await;
        }
        (0..7).for_each(|guardian| scene.fakes.set(guardian, Conduct::DeniesDeposits));
        let denied = commonware_macros::select! {
            denied = scene.quorum.attest_deposit(DEPOSIT.transfer) => denied,
            _ = scene.sleep(1_000) => panic!("the call hangs"),
        };
        assert_eq!(denied, Err(Rejection::NoSuchDeposit.into()));
    });
}
