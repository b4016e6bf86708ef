//! The reserve's rules, with no network in between.

mod common;

use std::collections::BTreeMap;

use common::{Cast, PAYEE, redemption};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{Account, Amount, Nonce, Payout, Receipt, TransferId};
use harbormint_reserve::{
    Accounts, Error, LocalReserve, Movement, Refusal, Rejection, Reserve, Transfer,
    limits::{ENDORSEMENTS_PER_GUARDIAN_MAX, FAUCET_AMOUNT_MAX, PAGE_MOVEMENTS_MAX, SUPPLY_MAX},
};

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
    let refused = Err(Refusal::InsufficientFunds.into());
    assert_eq!(reserve.transfer(cast.deposit(30, 0)).await, refused);
    reserve.transfer(cast.faucet(100, 0)).await.unwrap();
    assert_eq!(reserve.transfer(cast.deposit(30, 0)).await, refused);
    assert_eq!(reserve.balance(cast.account()).await, Ok(Amount(100)));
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
    assert_eq!(reserve.journal(0).await.unwrap().length, 1);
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
async fn the_faucet_runs_dry_before_the_supply_overflows() {
    let (cast, reserve) = empty();
    let (most, dry) = (FAUCET_AMOUNT_MAX.0, Err(Refusal::FaucetLimit.into()));
    assert_eq!(reserve.transfer(cast.faucet(most + 1, 0)).await, dry);
    assert_eq!(reserve.transfer(cast.faucet(u64::MAX, 0)).await, dry);
    for number in 0..SUPPLY_MAX.0 / most {
        reserve.transfer(cast.faucet(most, number)).await.unwrap();
    }
    reserve.transfer(cast.faucet(SUPPLY_MAX.0 % most, 0)).await.unwrap();
    assert_eq!(reserve.transfer(cast.faucet(1, 0)).await, dry);
    assert_eq!(reserve.balance(cast.account()).await, Ok(SUPPLY_MAX));
}

#[tokio::test]
async fn the_fifth_guardian_makes_the_payout_and_nobody_makes_it_again() {
    let (cast, reserve) = backed(100).await;
    let fact = redemption(1, 10);
    for guardian in [0, 0, 0, 0, 0, 1, 2, 3] {
        assert_eq!(reserve.endorse(cast.endorsements(guardian, &[fact])).await, Ok(vec![]));
    }
    for guardian in [4, 5, 6, 0, 1, 2] {
        let paid = reserve.endorse(cast.endorsements(guardian, &[fact])).await.unwrap();
        assert!(paid.len() == 1 && paid[0].request == fact.id);
        assert!(paid[0].verify(&cast.dealt.federation));
    }
    reserve.endorse(vec![cast.receipt(0..7, fact)]).await.unwrap();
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

    let (cheats, honest) = (cast.receipt(5..7, stolen), cast.receipt(0..4, fact));
    assert_eq!(reserve.endorse(vec![honest, cheats, forged, foreign]).await, Ok(vec![]));
    assert_eq!(reserve.endorse(cast.endorsements(4, &[fact])).await.unwrap().len(), 1);
    assert_eq!(reserve.balance(PAYEE).await, Ok(Amount(10)));
    assert_eq!(reserve.balance(cast.account()).await, Ok(Amount(0)));
}

#[tokio::test]
async fn a_mint_cannot_pay_out_more_than_it_holds() {
    let (cast, reserve) = backed(100).await;
    assert_eq!(reserve.endorse(vec![cast.receipt(0..5, redemption(1, 101))]).await, Ok(vec![]));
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
            reserve.endorse(cast.endorsements(5 + guardian % 2, &junk)).await.unwrap();
            unpaid.reverse();
            reserve.endorse(cast.endorsements(guardian, &unpaid)).await.unwrap();
        }
        assert_eq!(reserve.balance(PAYEE).await, Ok(Amount(expected)));
        let oldest = Receipt::new(redemption(1, 1), Vec::new());
        assert_eq!(reserve.endorse(vec![oldest]).await.unwrap().len(), 1);
    }
}

#[tokio::test]
async fn the_journal_alone_proves_every_balance() {
    let (cast, reserve) = backed(100).await;
    for number in 1..=PAGE_MOVEMENTS_MAX as u64 {
        reserve.transfer(cast.faucet(1, number)).await.unwrap();
    }
    reserve.endorse(vec![cast.receipt(0..7, redemption(1, 10))]).await.unwrap();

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
        });
        let (from, to, amount) = movement.flow().unwrap();
        from.into_iter().for_each(|from| *balances.get_mut(&from).unwrap() -= amount.0);
        *balances.entry(to).or_default() += amount.0;
    }
    assert_eq!(balances.len(), 3);
    for (account, amount) in balances {
        assert_eq!(reserve.balance(account).await, Ok(Amount(amount)));
    }
}

/// `docs/reserve.md` has the same vector.
#[test]
fn a_transfer_has_the_documented_id_and_signature() {
    let (reserve, owner) = (SigningKey::from_seed([1; 32]), SigningKey::from_seed([2; 32]));
    let transfer = Transfer::faucet(owner.public(), Amount(1000), Nonce([3; 32]));
    let signed = serde_json::to_value(transfer.sign(&reserve.public(), &owner)).unwrap();
    let document = include_str!("../../../docs/reserve.md");
    let id = transfer.id(&reserve.public()).to_string();
    for line in serde_json::to_string_pretty(&signed).unwrap().lines().chain([id.as_str()]) {
        assert!(document.contains(line), "the document lacks {line}\n{signed:#}\n{id}");
    }
}
