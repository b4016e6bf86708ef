//! A history adds up to the balance, and a payment's status follows from what has moved.

use harbormint_protocol::Amount;
use harbormint_wallet::{AnyToken, Destination, Doubt, Progress, Recipient, Status};

use crate::{
    Member,
    fake::{Call, World},
    many::payment,
    restores::restored,
};

/// What has come in, what has gone out, and the fees.
fn totals(member: &Member) -> [u64; 3] {
    let history = member.history(u32::MAX).unwrap();
    [0, 1, 2].map(|at| history.iter().map(|it| it.flows()[at].0).sum())
}

/// For a member with nothing pending.
pub fn assert_adds_up(member: &Member) {
    let [came, went, fees] = totals(member);
    let lines = member.history(u32::MAX).unwrap().into_iter().rev();
    let lines = Vec::from_iter(lines.map(|it| (it.kind, it.status, it.flows())));
    assert_eq!(came, went + fees + member.holds().spendable.0, "{lines:?}");
}

#[tokio::test(start_paused = true)]
async fn an_heir_counts_what_it_has_found_and_none_of_the_payments_before_it() {
    let world = World::with_fee(1, 1);
    let (payer, payee) = (Member::funded(&world, 10_000).await, Member::new(&world));
    let kinds = [
        Recipient::Bearer,
        Recipient::Payee(payee.payee().unwrap()),
        Recipient::Reserve(Destination::Own),
    ];
    let payments = Vec::from_iter((0..).zip(kinds).map(|(key, to)| payment(key, to, 30)));
    for payment in &payments {
        let _ = payer.pay_once(&world.honest(), payment).await.unwrap();
    }
    let mut heir = restored(&world, payer.seed(), None).await;
    heir.restore(&world.honest(), None).await.unwrap();
    for payment in &payments {
        let _ = heir.pay_once(&world.honest(), payment).await.unwrap();
    }
    assert_eq!(totals(&heir)[..2], [payer.holds().spendable.0, 0]);
    assert_adds_up(&heir);
}

#[tokio::test(start_paused = true)]
async fn a_token_with_a_key_that_has_failed_has_not_gone_out() {
    let world = World::new(1);
    let (payer, rent) = (Member::funded(&world, 1000).await, payment(0, Recipient::Bearer, 300));
    world.state().submits_left = Some((1, false));
    let first = payer.pay_once(&world.honest(), &rent).await.unwrap();
    assert!(matches!(first, Progress::Pending { .. }), "{first}");
    world.state().submits_left = None;
    world.rotate(1);
    let network = world.network_of(&payer);
    assert!(matches!(payer.pay_once(&network, &rent).await.unwrap(), Progress::Failed(..)));
    assert!(matches!(payer.pay_once(&network, &rent).await.unwrap(), Progress::Done(_)));
    assert_eq!(totals(&payer)[1], 300);
    assert_adds_up(&payer);
}

#[tokio::test(start_paused = true)]
async fn a_key_is_not_called_paid_while_its_token_is_taken_back_nor_if_a_part_came_back() {
    for is_partly_spent in [false, true] {
        let world = World::new(1);
        let (mut payer, rent) =
            (Member::funded(&world, 100).await, payment(0, Recipient::Bearer, 3));
        let Ok(Progress::Done(first)) = payer.pay_once(&world.honest(), &rent).await else {
            panic!()
        };
        let Ok(Some(AnyToken::Open(token))) = payer.token_of(&first) else { panic!() };
        if is_partly_spent {
            world.state().spent.insert(token.notes[0].note.serial.ledger_key());
        }
        world.state().stuck = vec![Call::Submit];
        let _ = payer.wallet.0.take_back(&world.honest(), first.number).await.unwrap();
        let repeat = payer.pay_once(&world.honest(), &rent).await.unwrap();
        assert!(matches!(repeat, Progress::Pending { .. }), "{repeat}");

        world.state().stuck.clear();
        match payer.pay_once(&world.honest(), &rent).await.unwrap() {
            Progress::InDoubt { why: Doubt::PartlyTakenBack(paid), .. } if is_partly_spent => {
                assert_eq!(paid, token.notes[0].note.denomination.amount());
            }
            Progress::Done(anew) if !is_partly_spent => {
                assert_eq!((anew.status, payer.holds().spendable), (Status::Unclaimed, Amount(97)));
            }
            other => panic!("{other}"),
        }
    }
}
