//! Many tokens in one request, many payments at once, and the keys that make both safe to repeat.

use futures::future::join;
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{Account, Amount, Digest, LockedToken, Serial, Token};
use harbormint_reserve::Accounts;
use harbormint_wallet::{
    AnyToken, Destination, GenuineToken, Label, Offer, Payment, Progress, Recipient, Status,
};

use crate::{
    Member,
    fake::{Conduct, World},
    fees::holding,
    restores::restored,
    spendable, token,
};

fn offer(world: &World, key: u8, token: &Token) -> Offer {
    let token = GenuineToken::verify(&world.dealt.federation, token.clone()).unwrap();
    Offer { key: Digest([key; 32]), token }
}

pub fn payment(key: impl ToString, to: Recipient, amount: u64) -> Payment {
    Payment {
        label: Label { key: key.to_string(), memo: String::new() },
        to,
        amount: Amount(amount),
    }
}

/// Whether `call` came to its end within so many moments. If not, it is dropped, as in a crash.
pub async fn survives(world: &World, moments: usize, call: impl Future) -> bool {
    world.state().moments_left = Some(moments);
    let has_ended = tokio::select! {
        _ = call => true,
        () = world.crashed.notified() => false,
    };
    world.state().moments_left = None;
    has_ended
}

#[tokio::test(start_paused = true)]
async fn a_spent_note_loses_its_own_token_whole_and_no_other() {
    let world = World::new(1);
    let (shop, network) = (Member::new(&world), world.honest());
    let tokens: Vec<_> = (0..100).map(|_| token(&world, &[0, 1, 2])).collect();
    world.state().spent.insert(tokens[7].notes[0].note.serial.ledger_key());
    let mut offers: Vec<_> = (0..).zip(&tokens).map(|(key, it)| offer(&world, key, it)).collect();
    offers.push(offer(&world, 200, &tokens[3]));

    let taken = shop.receive_many(&network, &offers).await.unwrap();
    assert_eq!(Vec::from_iter((0..101).filter(|at| taken[*at].is_none())), [7, 100]);
    assert_eq!(world.state().seen.len(), 3);

    let rest = Token { notes: tokens[7].notes[1..].to_vec(), ..tokens[7].clone() };
    let again = [offer(&world, 201, &rest), offers[3].clone(), offers[100].clone()];
    let again = shop.receive_many(&network, &again).await.unwrap();
    assert!(again[0].is_some() && again[1..] == [taken[3], None]);
    shop.prove(&world, 99 * 7 + 6).await;
}

#[tokio::test(start_paused = true)]
async fn tokens_are_taken_once_through_a_crash_at_any_moment_and_two_calls_at_once() {
    for moments in 0.. {
        let world = World::new(1);
        let (shop, network) = (Member::new(&world), world.honest());
        let tokens = [token(&world, &[0, 1]), token(&world, &[2, 3]), token(&world, &[4])];
        world.state().spent.insert(tokens[1].notes[0].note.serial.ledger_key());
        let offers = [0, 1, 2].map(|at| offer(&world, at, &tokens[usize::from(at)]));
        let has_ended = survives(&world, moments, shop.receive_many(&network, &offers)).await;

        let shop = shop.restart();
        let (all, some) =
            join(shop.receive_many(&network, &offers), shop.receive_many(&network, &offers[1..]))
                .await;
        assert_eq!(
            (all.unwrap(), some.unwrap()),
            (vec![Some(1), None, Some(1)], vec![None, Some(1)])
        );
        assert_eq!(shop.history(9).unwrap()[0].net(), Some(Amount(19)));
        shop.prove(&world, 19).await;
        if has_ended {
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_overdrawn_mint_pays_for_no_order() {
    let world = World::new(1);
    let (shop, offers) = (Member::new(&world), [offer(&world, 0, &token(&world, &[3]))]);
    world.state().closed_with = Some(Amount(0));
    assert_eq!(shop.receive_many(&world.honest(), &offers).await.unwrap(), [None]);
    assert_eq!(shop.holds(), spendable(0));
}

#[tokio::test(start_paused = true)]
async fn a_key_pays_once_and_serves_no_other_payment() {
    let world = World::new(1);
    let (mut alice, network) = (Member::funded(&world, 1000).await, world.honest());
    let lying = world.network(&[Conduct::OrdersAndDenies], Conduct::Honest);
    let bob = Recipient::Payee(Member::new(&world).payee().unwrap());
    let mut numbers = Vec::new();
    for (key, to) in
        [Recipient::Bearer, bob, Recipient::Reserve(Destination::Own)].iter().enumerate()
    {
        // The pointer comes first, so through this route no payment begins.
        alice.pay_once(&lying, &payment(key, *to, 10)).await.unwrap_err();
        for _ in 0..2 {
            let paid = alice.pay_once(&network, &payment(key, *to, 10)).await.unwrap();
            let Progress::Done(paid) = paid else { panic!("{paid}") };
            numbers.push(paid.number);
        }
        assert_eq!(alice.pay_once(&network, &payment(key, *to, 11)).await.unwrap_err().code(), 738);
    }
    assert_eq!(alice.holds().spendable, Amount(970));
    alice.take_back(&network, numbers[0]).await.unwrap();
    assert!(alice.paid_before(&payment(0, Recipient::Bearer, 10)).unwrap().is_none());
}

#[tokio::test(start_paused = true)]
async fn wages_cost_what_was_quoted_and_crashes_pay_none_twice() {
    for (fee, moments) in [(1, usize::MAX), (0, 9), (1, 31)] {
        let world = World::with_fee(1, fee);
        let (mut office, mut bob) = (Member::funded(&world, 1 << 20).await, Member::new(&world));
        let (network, before) = (world.honest(), office.holds().spendable.0);
        let account = Recipient::Reserve(Destination::Account(bob.address().0));
        let to = [Recipient::Payee(bob.payee().unwrap()), Recipient::Bearer, account];
        let wages: Vec<_> = (0..60).map(|at| payment(at, to[at % 3], 950 + at as u64)).collect();
        let quote = office.quote_many(&wages).unwrap();
        for more in 0.. {
            if survives(&world, moments.saturating_add(9 * more), office.pay_many(&network, &wages))
                .await
            {
                break;
            }
            office = office.restart();
        }
        assert_eq!(office.quote_many(&wages).unwrap().count, 0);
        let fees: u64 =
            office.history(u32::MAX).unwrap().iter().rev().skip(2).map(|it| it.fee.0).sum();
        assert!(moments < usize::MAX || fees == quote.fees.0);
        assert_eq!(office.holds().spendable.0, before - quote.total.0 - fees);

        let mut got = bob.at_reserve(&world).await;
        for wage in &wages {
            got += match office.token_of(&office.paid_before(wage).unwrap().unwrap()).unwrap() {
                Some(AnyToken::Open(token)) => bob.receive_offline(&token).unwrap().amount.0,
                Some(AnyToken::Locked(token)) => bob.accept_offline(&token).unwrap().amount.0,
                None => 0,
            };
        }
        let ended = bob.resume(&network).await.unwrap();
        assert!(ended.len() == 40 && ended.iter().all(|it| it.failure().is_none()));
        assert_eq!(got, quote.total.0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_finds_the_wages_of_every_series_although_most_were_never_ordered() {
    let world = World::new(1);
    let (office, network) = (holding(&world, &[0; 360]), world.honest());
    let to = Recipient::Payee(Member::new(&world).payee().unwrap());
    let wages: Vec<_> = (0..360).map(|at| payment(at, to, 1)).collect();
    let (file, query) = (office.file(), "SELECT serial FROM notes WHERE rowid = ? + 1");
    let serial = |at: u32| Serial(file.query_row(query, [at], |row| row.get(0)).unwrap());
    // The wallet spends its oldest notes first. Numbers 90 and 91 open the two side series.
    world.state().withheld = (10..360).filter(|at| at % 10 != 0 && *at != 91).map(serial).collect();
    assert_eq!(office.pay_many(&network, &wages).await.unwrap_err().code(), 721);
    let (sent, accepted) = {
        let state = world.state();
        (state.seen.len(), state.records.len())
    };
    assert!(sent > 200 && accepted < 50, "{sent} {accepted}");

    let found = restored(&world, office.seed(), None).await;
    // Those are the pointers, each of which has bought its wage's note.
    assert_eq!(found.holds(), spendable(accepted as u64));
    world.state().withheld.clear();
    office.resume(&network).await.unwrap();
    office.read_notices(&network).await.unwrap();
    office.pay_many(&network, &wages[..360 - accepted]).await.unwrap();
    assert_eq!(office.holds().unclaimed.0 + found.holds().spendable.0, 360);

    // The finished wages lie behind those gaps too.
    let found = restored(&world, office.seed(), None).await.holds();
    assert_eq!((found.unclaimed.0, found.spendable.0), (360 - accepted as u64, accepted as u64));
}

/// The backup names no payee of a finished wage, so a restore has only the memos in the ledger.
#[tokio::test(start_paused = true)]
async fn the_words_alone_bring_back_every_unclaimed_wage_and_its_payee_can_take_it() {
    let world = World::new(1);
    let (office, network) = (holding(&world, &[0; 360]), world.honest());
    let mut staff = [(); 3].map(|()| Member::new(&world));
    let to = |at: usize| Recipient::Payee(staff[at % 3].payee().unwrap());
    let wages: Vec<_> = (0..360).map(|at| payment(at, to(at), 1)).collect();
    // The first wage finds its tag taken by this, and must keep its memo under the next one.
    office.copy().receive(&network, &token(&world, &[0])).await.unwrap();
    office.pay_many(&network, &wages).await.unwrap();
    assert!(world.state().seen.len() > 361);
    assert_eq!(office.open_payees().unwrap(), []);
    let tokens_of = |member: &Member| -> Vec<_> {
        let history = member.history(u32::MAX).unwrap();
        let unclaimed = history.iter().filter(|it| it.status == Status::Unclaimed);
        unclaimed.filter_map(|it| member.locked_token(it.number).ok()).collect()
    };
    let mut hand_out = async |tokens: &[LockedToken]| {
        for token in tokens {
            let payee = staff.iter_mut().find(|it| it.check_payee(&token.payee).is_ok());
            payee.unwrap().accept(&network, token).await.unwrap();
        }
    };
    hand_out(&tokens_of(&office)[..60]).await;

    world.state().asked.clear();
    let heir = restored(&world, office.seed(), None).await;
    assert_eq!(heir.holds().unclaimed, Amount(300));
    assert!(world.state().asked.len() < 60, "each wage has cost a call");
    hand_out(&tokens_of(&heir)).await;
    assert_eq!(staff.map(|it| it.holds()), [(); 3].map(|()| spendable(120)));
}

/// A payment that finds its tag taken tries each later one in turn, and so falls behind the others.
#[tokio::test(start_paused = true)]
async fn payments_share_no_tag_although_a_token_comes_first_in_a_new_series() {
    let world = World::new(1);
    let office = holding(&world, &[0; 360]);
    let to = [Recipient::Bearer, Recipient::Payee(Member::new(&world).payee().unwrap())];
    let wages: Vec<_> = (0..360).map(|at| payment(at, to[at % 2], 1)).collect();
    office.pay_many(&world.honest(), &wages).await.unwrap();
    assert_eq!(world.state().seen.len(), 2 * 360);
    assert_eq!(office.holds().unclaimed, Amount(360));
}

#[tokio::test(start_paused = true)]
async fn no_wage_is_a_token_that_an_image_has_spent() {
    let world = World::new(1);
    let (office, network) = (holding(&world, &[3, 3]), world.honest());
    office.copy().lock(&network, Amount(8), Member::new(&world).payee().unwrap()).await.unwrap();
    let wages = [payment(1, Recipient::Bearer, 8)];
    office.pay_many(&network, &wages).await.unwrap_err();
    assert_eq!(office.holds(), spendable(8));

    office.pay_many(&network, &wages).await.unwrap();
    let token = office.token(office.paid_before(&wages[0]).unwrap().unwrap().number).unwrap();
    assert!(!world.state().spent.contains(&token.notes[0].note.serial.ledger_key()));
}

#[tokio::test(start_paused = true)]
async fn an_image_puts_no_note_of_an_unclaimed_wage_in_another() {
    let world = World::new(1);
    let office = holding(&world, &[3]);
    let (image, mut serials) = (office.copy(), Vec::new());
    for (key, payer) in [office, image].into_iter().enumerate() {
        let wages = [payment(key, Recipient::Bearer, 8)];
        if payer.pay_many(&world.honest(), &wages).await.is_ok() {
            let paid = payer.paid_before(&wages[0]).unwrap().unwrap();
            serials.push(payer.token(paid.number).unwrap().notes[0].note.serial);
        }
    }
    assert!(serials.get(1) != Some(&serials[0]), "two wages share a note");
}

#[tokio::test(start_paused = true)]
async fn a_restored_wallet_pays_no_key_again() {
    let world = World::new(1);
    let (shop, bob) = (Member::funded(&world, 100).await, Member::new(&world));
    let payout = payment(0, Recipient::Reserve(Destination::Account(bob.address().0)), 30);
    let _ = shop.pay_once(&world.honest(), &payout).await.unwrap();
    let heir = restored(&world, shop.seed(), None).await;
    let _ = heir.pay_once(&world.honest(), &payout).await;
    let got = bob.at_reserve(&world).await;
    assert_eq!(got, 30, "it is paid {got}");
}

#[tokio::test(start_paused = true)]
async fn a_slow_payment_is_overtaken_by_no_more_than_two_groups() {
    let world = World::new(1);
    let (_backer, office) = (Member::funded(&world, 150).await, holding(&world, &[0; 150]));
    let account = |at| Account(SigningKey::from_seed([at; 32]).public().0);
    let to = |at| Recipient::Reserve(Destination::Account(account(at)));
    let wages: Vec<_> = (0..150).map(|at| payment(at, to(at), 1)).collect();
    let oldest =
        office.file().query_row("SELECT serial FROM notes WHERE rowid = 1", (), |row| row.get(0));
    world.state().withheld = [Serial(oldest.unwrap())].into();
    assert_eq!(office.pay_many(&world.honest(), &wages).await.unwrap_err().code(), 721);
    assert_eq!(office.quote_many(&wages).unwrap().count, 60);

    world.state().withheld.clear();
    office.pay_many(&world.honest(), &wages).await.unwrap();
    assert_eq!(office.holds(), spendable(0));
    for at in 0..150 {
        assert_eq!(world.reserve.balance(account(at)).await, Ok(Amount(1)), "{at}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_payment_is_overtaken_by_none_of_its_recipients_later_waves() {
    let world = World::new(1);
    let (_backer, office) = (Member::funded(&world, 16).await, holding(&world, &[0; 16]));
    let to = Recipient::Reserve(Destination::Account(Member::new(&world).address().0));
    let wages: Vec<_> = (0..16).map(|at| payment(at, to, 1)).collect();
    let oldest =
        office.file().query_row("SELECT serial FROM notes WHERE rowid = 1", (), |row| row.get(0));
    world.state().withheld = [Serial(oldest.unwrap())].into();
    assert_eq!(office.pay_many(&world.honest(), &wages).await.unwrap_err().code(), 721);
    assert_eq!(office.quote_many(&wages).unwrap().count, 15);
}

#[tokio::test(start_paused = true)]
async fn a_pile_of_notes_is_merged_in_full_requests() {
    let world = World::new(1);
    let shop = holding(&world, &[0; 1027]);
    shop.restock(&world.honest()).await.unwrap();
    assert!(world.state().seen[..4].iter().all(|it| it.inputs.notes().len() == 256));
    shop.prove_notes(&world, 1027).await;
}

#[tokio::test(start_paused = true)]
async fn bulk_requests_wait_longer_for_a_gateway_and_still_get_past_a_silent_one() {
    let (world, began) = (World::new(1), tokio::time::Instant::now());
    let network = world.network(&[Conduct::Stalls, Conduct::Honest], Conduct::Honest);
    let offers = [offer(&world, 0, &token(&world, &[0]))];
    assert!(Member::new(&world).receive_many(&network, &offers).await.unwrap()[0].is_some());
    assert_eq!(began.elapsed().as_secs(), 10);
}

/// A program may hand these calls to `tokio::spawn`.
#[tokio::test(start_paused = true)]
async fn calls_can_move_between_threads() {
    let world = World::new(1);
    let Member { wallet, folder: _folder } = Member::funded(&world, 100).await;
    let (mut wallet, network, paid) = (wallet.0, world.honest(), token(&world, &[0]));
    let calls = async move {
        wallet.receive_many(&network, &[offer(&world, 0, &paid)]).await.unwrap();
        wallet.pay_many(&network, &[payment(1, Recipient::Bearer, 10)]).await.unwrap();
        let _ = wallet.redeem(&network, Amount(1), Destination::Own).await.unwrap();
        wallet.balance().unwrap().spendable
    };
    assert_eq!(tokio::spawn(calls).await.unwrap(), Amount(90));
}

#[tokio::test(start_paused = true)]
async fn side_series_are_under_the_checksum_and_a_copy_leaves_them_to_its_original() {
    let world = World::new(1);
    let office = holding(&world, &[0; 180]);
    let to = Recipient::Payee(Member::new(&world).payee().unwrap());
    let wages: Vec<_> = (0..180).map(|at| payment(at, to, 1)).collect();
    office.pay_many(&world.honest(), &wages).await.unwrap();
    let side_series = |member: &Member| -> u64 {
        member.file().query_row("SELECT count(*) FROM side_series", (), |row| row.get(0)).unwrap()
    };
    let (copy, office) = (office.plain_copy(), office.restart());
    copy.payee().unwrap();
    assert_eq!([side_series(&office), side_series(&copy.restart())], [1, 0]);

    office.file().execute("UPDATE side_series SET next_counter = next_counter + 256", ()).unwrap();
    drop(office.wallet);
    assert_eq!(crate::host().open(office.folder.path()).err().map(|it| it.code()), Some(704));
}
