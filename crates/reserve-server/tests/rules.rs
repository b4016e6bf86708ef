//! The reserve's rules, with no network in between.

mod common;

use std::collections::BTreeMap;

use common::{Cast, PAYEE, redemption};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{
    Acceptance, Account, Amount, Finding, GuardianId, Nonce, Payout, ReserveCursor, TransferId,
};
use harbormint_reserve::{
    Accounts, Error, Movement, Refusal, Rejection, Reserve, Subject, Transfer, limits,
    limits::{
        DELIVERY_BULLETINS_MAX, DELIVERY_PAYOUTS_MAX, ENDORSEMENTS_PER_GUARDIAN_MAX,
        FAUCET_AMOUNT_MAX, FAUCET_LOW_AMOUNT_MAX, LATEST_PAYOUTS_MAX, PAGE_MOVEMENTS_MAX,
        SHOWN_PAYOUTS_MAX, SUPPLY_MAX,
    },
};
use harbormint_reserve_server::LocalReserve;

fn empty() -> (Cast, LocalReserve) {
    let cast = Cast::new(1);
    let reserve = LocalReserve::new(cast.dealt.reserve.clone(), &cast.dealt.federation);
    (cast, reserve)
}

async fn backed(amount: u64) -> (Cast, LocalReserve) {
    let (cast, reserve) = empty();
    reserve.transfer(cast.faucet(amount, 0)).await.expect("the faucet is full");
    reserve.transfer(cast.deposit(amount, 0)).await.expect("the member has it");
    (cast, reserve)
}

/// Delivers `facts` as `guardian`. Returns how many are acknowledged.
async fn endorse(cast: &Cast, reserve: &LocalReserve, guardian: u8, facts: &[Acceptance]) -> usize {
    let paid = reserve.endorse(cast.endorsements(guardian, facts)).await.expect("it is in order");
    assert!(paid.verify(&cast.dealt.federation));
    assert!(paid.requests.iter().zip(facts).all(|(id, fact)| *id == fact.id));
    paid.requests.len()
}

#[tokio::test]
async fn one_excerpt_places_many_deposits_unless_the_journal_has_gone_back() {
    let (cast, reserve) = empty();
    let faucet = reserve.transfer(cast.faucet(100, 0)).await.unwrap();
    let first = reserve.transfer(cast.deposit(30, 0)).await.unwrap();
    let backup = reserve.backup();
    let second = reserve.transfer(cast.deposit(40, 1)).await.unwrap();
    let asked = Subject::Deposits(vec![second, faucet, first, TransferId([0; 32])]);
    let excerpt = reserve.excerpt(ReserveCursor::default(), asked.clone()).await.unwrap();
    let placed = async |id, number| Some((reserve.deposit(id).await.unwrap().unwrap(), number));
    let expected = vec![placed(second, 3).await, None, placed(first, 2).await, None];
    assert_eq!(excerpt.finding, Finding::Deposits(expected));

    let pin = ReserveCursor { generation: None, head: excerpt.head };
    let too_many = Subject::Deposits(vec![first; limits::INQUIRY_TRANSFERS_MAX + 1]);
    assert_eq!(reserve.excerpt(pin, too_many).await, Err(Rejection::Malformed.into()));
    reserve.restore(&backup);
    assert_eq!(reserve.excerpt(pin, asked).await.unwrap().finding, Finding::Diverged);
}

#[tokio::test]
async fn a_transfer_is_made_once_however_often_it_is_sent() {
    let (cast, reserve) = empty();
    for _ in 0..3 {
        let faucet = reserve.transfer(cast.faucet(100, 0)).await.unwrap();
        let id = reserve.transfer(cast.deposit(30, 0)).await.unwrap();
        let deposit = reserve.deposit(id).await.unwrap().unwrap();
        assert_eq!((deposit.transfer, deposit.amount), (id, Amount(30)));
        assert_eq!(Some(deposit.claim), cast.deposit(30, 0).transfer.claim);
        assert_eq!(reserve.deposit(faucet).await, Ok(None));
    }
    assert_eq!(reserve.deposit(TransferId([0; 32])).await, Ok(None));
    assert_eq!(reserve.balance(cast.account()).await, Ok(Amount(70)));
    assert_eq!(reserve.balance(cast.dealt.federation.account()).await, Ok(Amount(30)));
}

#[tokio::test]
async fn a_refused_transfer_cannot_be_replayed_once_the_money_is_there() {
    let (cast, reserve) = empty();
    reserve.transfer(cast.faucet(1, 1)).await.unwrap();
    let refused = Err(Refusal::InsufficientFunds.into());
    assert_eq!(reserve.transfer(cast.deposit(30, 0)).await, refused);
    reserve.transfer(cast.faucet(100, 0)).await.unwrap();
    assert_eq!(reserve.transfer(cast.deposit(30, 0)).await, refused);
    assert_eq!(reserve.balance(cast.account()).await, Ok(Amount(101)));
}

#[tokio::test]
async fn bad_transfers_move_nothing_and_do_not_block_the_original() {
    let (cast, reserve) = empty();
    reserve.transfer(cast.faucet(100, 0)).await.unwrap();
    let (good, mint) = (cast.deposit(30, 0), cast.dealt.federation.account());
    let (original, thief) = (good.transfer, SigningKey::from_seed([2; 32]));
    let mut redirected = good;
    redirected.transfer.claim = Some(thief.public());
    let gift = Transfer { to: mint, ..cast.faucet(1, 1).transfer };

    let cases: [(_, Error); 9] = [
        (redirected, Rejection::BadSignature.into()),
        (original.sign(&cast.dealt.reserve.public(), &thief), Rejection::BadSignature.into()),
        (original.sign(&thief.public(), &cast.member), Rejection::BadSignature.into()),
        (cast.sign(gift), Rejection::BadSignature.into()),
        (cast.sign(Transfer { from: Some(mint), ..original }), Rejection::BadSignature.into()),
        (cast.sign(Transfer { to: PAYEE, ..original }), Rejection::UnknownMint.into()),
        (cast.sign(Transfer { claim: None, ..original }), Refusal::NoClaimKey.into()),
        (cast.deposit(0, 0), Refusal::NoAmount.into()),
        (cast.deposit(u64::MAX, 0), Refusal::InsufficientFunds.into()),
    ];
    for (transfer, error) in cases {
        assert_eq!(reserve.transfer(transfer).await, Err(error));
    }
    let lines = reserve.journal(1).await.unwrap().movements;
    assert!(matches!(lines[..], [Movement::Refusal { refusal: Refusal::InsufficientFunds, .. }]));
    reserve.transfer(good).await.unwrap();
}

#[tokio::test]
async fn paying_oneself_makes_no_money() {
    let (cast, reserve) = empty();
    reserve.transfer(cast.faucet(100, 0)).await.unwrap();
    let circle = Transfer { from: Some(cast.account()), ..cast.faucet(60, 1).transfer };
    reserve.transfer(cast.sign(circle)).await.unwrap();
    assert_eq!(reserve.balance(cast.account()).await, Ok(Amount(100)));
}

#[tokio::test]
async fn a_greedy_caller_leaves_the_faucet_low_but_not_dry() {
    let (cast, reserve) = empty();
    let (most, dry) = (FAUCET_AMOUNT_MAX.0, Err(Refusal::FaucetLimit.into()));
    assert_eq!(reserve.transfer(cast.faucet(most + 1, 0)).await, dry);
    assert_eq!(reserve.transfer(cast.faucet(u64::MAX, 0)).await, dry);
    let mut numbers = 0..;
    for amount in (21..=52).rev().map(|bits| 1 << bits) {
        while reserve.transfer(cast.faucet(amount, numbers.next().unwrap())).await.is_ok() {}
    }
    reserve.transfer(cast.faucet(FAUCET_LOW_AMOUNT_MAX.0, 0)).await.unwrap();
    assert_eq!(reserve.transfer(cast.faucet(FAUCET_LOW_AMOUNT_MAX.0 + 1, 0)).await, dry);
    let left = SUPPLY_MAX.0 - reserve.balance(cast.account()).await.unwrap().0;
    assert!(left / FAUCET_LOW_AMOUNT_MAX.0 > 1 << 41);
}

#[tokio::test]
async fn the_fifth_guardian_makes_the_payout_and_nobody_makes_it_again() {
    let (cast, reserve) = backed(100).await;
    let fact = redemption(1, 10);
    for guardian in [0, 0, 0, 0, 0, 1, 2, 3] {
        assert_eq!(endorse(&cast, &reserve, guardian, &[fact]).await, 0);
    }
    for guardian in [4, 5, 6, 0, 1, 2] {
        assert_eq!(endorse(&cast, &reserve, guardian, &[fact]).await, 1);
    }
    assert_eq!(reserve.present(cast.receipt(0..7, fact)).await, Ok(true));
    assert_eq!(reserve.balance(PAYEE).await, Ok(Amount(10)));
}

#[tokio::test]
async fn cheats_can_neither_redirect_a_payout_nor_speak_for_others() {
    let (cast, reserve) = backed(100).await;
    let fact = redemption(1, 10);
    let mut stolen = fact;
    stolen.payout = Some(Payout { account: cast.account(), amount: Amount(10) });
    let mut forged = cast.receipt(0..7, fact);
    forged.fact = stolen;
    let foreign = Cast::new(2).receipt(0..7, stolen);

    for receipt in [cast.receipt(5..7, stolen), cast.receipt(0..4, fact), forged, foreign] {
        assert_eq!(reserve.present(receipt).await, Err(Rejection::BadSignature.into()));
    }
    for guardian in 0..4 {
        let mut impostor = cast.endorsements(6, &[stolen]);
        impostor[0].header.guardian = GuardianId(guardian);
        assert_eq!(endorse(&cast, &reserve, guardian, &[fact]).await, 0);
        assert_eq!(endorse(&cast, &reserve, 5 + guardian % 2, &[stolen]).await, 0);
        for bulletins in [impostor, Cast::new(2).endorsements(guardian, &[stolen])] {
            assert_eq!(reserve.endorse(bulletins).await, Err(Rejection::BadSignature.into()));
        }
    }
    assert_eq!(endorse(&cast, &reserve, 4, &[fact]).await, 1);
    assert_eq!(reserve.balance(PAYEE).await, Ok(Amount(10)));
    assert_eq!(reserve.balance(cast.account()).await, Ok(Amount(0)));
}

#[tokio::test]
async fn a_mint_cannot_pay_out_more_than_it_holds() {
    let (cast, reserve) = backed(100).await;
    assert_eq!(reserve.present(cast.receipt(0..5, redemption(1, 101))).await, Ok(false));
    assert_eq!(reserve.balance(PAYEE).await, Ok(Amount(0)));
}

#[tokio::test]
async fn a_backlog_longer_than_the_piles_is_paid_while_cheats_flood() {
    let pile = ENDORSEMENTS_PER_GUARDIAN_MAX as u64;
    let (cast, reserve) = backed(2 * pile).await;
    let junk: Vec<_> = (1..=2 * pile).map(|position| redemption(position, 7)).collect();
    let mut unpaid: Vec<_> = (1..=2 * pile).map(|position| redemption(position, 1)).collect();
    for expected in [pile, 2 * pile] {
        for guardian in 0..5 {
            unpaid.reverse();
            for (guardian, facts) in [(5 + guardian % 2, &junk), (guardian, &unpaid)] {
                for delivery in facts.chunks(DELIVERY_PAYOUTS_MAX) {
                    endorse(&cast, &reserve, guardian, delivery).await;
                }
            }
        }
        assert_eq!(reserve.balance(PAYEE).await, Ok(Amount(expected)));
        assert_eq!(endorse(&cast, &reserve, 0, &[redemption(1, 1)]).await, 1);
    }
}

#[tokio::test]
async fn an_acknowledgement_ends_at_the_first_payout_that_is_not_made() {
    let (cast, reserve) = backed(100).await;
    let facts = [1, 2, 3].map(|position| redemption(position, 1));
    for (fact, acknowledged) in [(facts[2], 0), (facts[0], 1), (facts[1], 3)] {
        assert_eq!(reserve.present(cast.receipt(0..5, fact)).await, Ok(true));
        assert_eq!(endorse(&cast, &reserve, 6, &facts).await, acknowledged);
    }
    assert_eq!(reserve.balance(PAYEE).await, Ok(Amount(3)));
}

#[tokio::test]
async fn a_delivery_is_bounded_and_holds_only_redemptions() {
    let (cast, reserve) = backed(100).await;
    let reissue = Acceptance { payout: None, ..redemption(1, 1) };
    for facts in [vec![reissue], vec![redemption(1, 1); DELIVERY_PAYOUTS_MAX + 1]] {
        let answer = reserve.endorse(cast.endorsements(0, &facts)).await;
        assert_eq!(answer, Err(Rejection::Malformed.into()));
    }
}

#[tokio::test]
async fn neither_few_long_bulletins_nor_many_short_ones_pass_those_bounds() {
    let (cast, reserve) = backed(100).await;
    for (count, length) in [(3, DELIVERY_PAYOUTS_MAX / 2), (DELIVERY_BULLETINS_MAX + 1, 1)] {
        let bulletin = cast.bulletin(0, &vec![redemption(1, 1); length]).into_bulletin();
        assert_eq!(reserve.endorse(vec![bulletin; count]).await, Err(Rejection::Malformed.into()));
    }
}

#[tokio::test]
async fn the_journal_alone_proves_every_balance() {
    let (cast, reserve) = backed(100).await;
    for number in 1..=PAGE_MOVEMENTS_MAX as u64 {
        reserve.transfer(cast.faucet(1, number)).await.unwrap();
    }
    reserve.present(cast.receipt(0..7, redemption(1, 10))).await.unwrap();

    let mut movements = reserve.journal(0).await.unwrap().movements;
    assert_eq!(movements.len(), PAGE_MOVEMENTS_MAX);
    let last = reserve.journal(movements.len() as u64).await.unwrap();
    movements.extend(last.movements);
    assert_eq!(movements.len() as u64, last.length);
    assert_eq!(reserve.journal(u64::MAX).await.unwrap().movements, []);

    let mut balances = BTreeMap::<Account, u64>::new();
    for movement in movements {
        assert!(match &movement {
            Movement::Transfer(signed) => signed.verify(&cast.dealt.reserve.public()).is_some(),
            Movement::Payout { receipt, .. } => receipt.verify(&cast.dealt.federation),
            Movement::Adjustment(_) | Movement::Refusal { .. } => false,
        });
        let (from, to, amount) = movement.flow().unwrap();
        from.into_iter().for_each(|from| *balances.get_mut(&from).unwrap() -= amount.0);
        *balances.entry(to.unwrap()).or_default() += amount.0;
    }
    assert_eq!(balances.len(), 3);
    for (account, amount) in balances {
        assert_eq!(reserve.balance(account).await, Ok(Amount(amount)));
    }
}

#[tokio::test]
async fn the_latest_payouts_come_newest_first_however_many_transfers_follow() {
    let (cast, reserve) = backed(100).await;
    assert_eq!(reserve.latest_payouts().await, Ok(Vec::new()));
    let mut receipts: Vec<_> = (1..=40).map(|at| cast.receipt(0..5, redemption(at, 1))).collect();
    for receipt in &receipts {
        reserve.present(receipt.clone()).await.unwrap();
    }
    for number in 1..=40 {
        reserve.transfer(cast.faucet(1, number)).await.unwrap();
    }
    endorse(&cast, &reserve, 0, &Vec::from_iter(receipts.iter().map(|it| it.fact))).await;
    receipts.reverse();
    assert_eq!(reserve.latest_payouts().await.unwrap(), receipts[..LATEST_PAYOUTS_MAX]);
}

/// Guardians that went back to backups have gone on, and members bring their receipts themselves.
#[tokio::test]
async fn members_do_not_bury_the_furthest_payout_that_guardians_have_delivered() {
    let (cast, reserve) = backed(100).await;
    let lost = redemption(5, 1);
    for guardian in 0..5 {
        endorse(&cast, &reserve, guardian, &[redemption(4, 1), lost]).await;
    }
    // One that lags, and one that lies about the position.
    endorse(&cast, &reserve, 5, &[redemption(4, 1)]).await;
    let moved = Acceptance { position: redemption(99, 1).position, ..redemption(4, 1) };
    endorse(&cast, &reserve, 6, &[moved]).await;
    for at in 10..60 {
        reserve.present(cast.receipt(0..5, redemption(at, 1))).await.unwrap();
    }
    let shown = reserve.latest_payouts().await.unwrap();
    assert!(shown.len() == SHOWN_PAYOUTS_MAX && shown.iter().any(|it| it.fact == lost));
}

/// A member brings a lost receipt late, among others that the guardians do deliver.
#[tokio::test]
async fn a_busy_mint_does_not_bury_a_payout_that_no_guardian_delivers() {
    let (cast, reserve) = backed(100).await;
    let (lost, held) = (redemption(5, 1), Vec::from_iter((10..60).map(|at| redemption(at, 1))));
    for fact in held[..10].iter().chain([&lost]) {
        reserve.present(cast.receipt(0..5, *fact)).await.unwrap();
    }
    for guardian in 0..5 {
        endorse(&cast, &reserve, guardian, &held).await;
    }
    let shown = reserve.latest_payouts().await.unwrap();
    assert_eq!((shown.len(), shown[LATEST_PAYOUTS_MAX].fact), (LATEST_PAYOUTS_MAX + 1, lost));
}

/// `docs/reserve-api.md` has the same vector.
#[test]
fn a_transfer_has_the_documented_id_and_signature() {
    let (reserve, owner) = (SigningKey::from_seed([1; 32]), SigningKey::from_seed([2; 32]));
    let transfer = Transfer::faucet(owner.public(), Amount(1000), Nonce([3; 32]));
    let signed = serde_json::to_value(transfer.sign(&reserve.public(), &owner)).unwrap();
    let document = include_str!("../../../docs/reserve-api.md");
    let id = transfer.id(&reserve.public()).to_string();
    for line in serde_json::to_string_pretty(&signed).unwrap().lines().chain([id.as_str()]) {
        assert!(document.contains(line), "the document lacks {line}\n{signed:#}\n{id}");
    }
}
