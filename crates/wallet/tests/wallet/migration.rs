//! What only this mint in memory can stage for files of version 5. `lab/fixtures` has real ones.

use std::fs;

use harbormint_protocol::{Amount, encode};
use harbormint_transport::http::proxy::Proxy;
use harbormint_wallet::{Cause, Kind, Order, Status};

use crate::{
    Member,
    copies::pays_with_new_money,
    fake::{Call, World},
    paid_once::request_for,
    restores::restored,
};

impl Member {
    /// Rewrites the files of a wallet that has nothing pending as version 5 had them.
    fn downgrade(&self) {
        let file = self.file();
        for op in self.history(u32::MAX).unwrap() {
            let kind = match op.kind {
                Kind::Deposit(transfer, _) => encode(&(1u8, transfer)),
                same @ (Kind::Faucet(_) | Kind::Send | Kind::Receive) => encode(&same),
                other => panic!("{other:?}"),
            };
            let status = match op.status {
                Status::Returned(number) => encode(&(5u8, number)),
                Status::Failed(Cause::Closed(why)) => encode(&(6u8, why)),
                same @ (Status::Unclaimed | Status::Done) => encode(&same),
                other => panic!("{other:?}"),
            };
            let rest = encode(&(op.lost, op.fee, &op.receipts, 0u8, false));
            let row = [encode(&(op.number, op.began_at_s)), kind, encode(&op.amount), status, rest];
            let query = "UPDATE operations SET operation = ? WHERE number = ?";
            file.execute(query, (row.concat(), op.number)).unwrap();
        }
        let columns = "ALTER TABLE notes ADD COLUMN position INTEGER NOT NULL DEFAULT 0;
            ALTER TABLE notes ADD COLUMN is_exposed INTEGER NOT NULL DEFAULT 0;
            UPDATE notes SET is_exposed = exposure = x'01';
            ALTER TABLE notes DROP COLUMN exposure;
            DROP TABLE named_payees; DROP TABLE payout_accounts; DROP TABLE own_notices;
            DROP TABLE own_requests; DROP TABLE answers;
            PRAGMA user_version = 5;";
        file.execute_batch(&[TO_9, TO_8, TO_7, columns].concat()).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_migrated_wallet_keeps_its_address_and_knows_its_tokens_and_a_copy_gets_another() {
    let world = World::new(1);
    let (mut alice, network) = (Member::funded(&world, 100).await, world.honest());
    let (payee, (payment, paid)) = (alice.payee().unwrap(), alice.send(Amount(30)).unwrap());
    world.state().closed_with = Some(Amount(0));
    assert_eq!(alice.take_back(&network, payment.number).await.unwrap_err().code(), 204);
    alice.downgrade();

    assert_ne!(alice.plain_copy().payee().unwrap(), payee);
    let mut alice = alice.restart();
    assert_eq!(alice.payee().unwrap(), payee);
    world.state().spent.extend(paid.plain_notes().iter().map(|note| note.serial.ledger_key()));
    assert!(alice.check_held(&network).await.unwrap().is_none(), "another device is blamed");
    assert_eq!(alice.holds().spendable, Amount(70));
}

/// A kill can leave one, and a backup would be believed for as long as it is there.
#[tokio::test(start_paused = true)]
async fn the_opening_that_migrates_a_wallet_removes_an_old_anchor_too() {
    let alice = Member::new(&World::new(1));
    let old = alice.folder.path().join("anchor-0000000000000000");
    fs::write(&old, "").unwrap();
    alice.downgrade();
    let _reopened = alice.restart();
    assert!(!old.exists());
}

#[tokio::test(start_paused = true)]
async fn a_migrated_wallet_asks_about_one_note_once_and_finds_a_restore_that_filed_no_notice() {
    for is_overtaken in [false, true] {
        let world = World::new(1);
        let (network, alice) = (world.honest(), Member::funded(&world, 100).await);
        if is_overtaken {
            restored(&world, alice.seed(), None).await;
            world.state().notices.clear();
        }
        alice.downgrade();
        let mut alice = alice.restart();
        world.state().asked.clear();
        let taken = [alice.overtaken_by(&network).await, alice.overtaken_by(&network).await];
        assert_eq!(taken, [if is_overtaken { 100 } else { 0 }, 0]);
        assert!(is_overtaken || world.state().asked.concat().len() == 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_wallet_of_version_6_to_9_opens_whole_and_is_no_copy() {
    for steps in [&[TO_9][..], &[TO_9, TO_8], &[TO_9, TO_8, TO_7], &[TO_9, TO_8, TO_7, TO_6]] {
        let world = World::new(1);
        let alice = Member::funded(&world, 100).await;
        alice.file().execute_batch(&steps.concat()).unwrap();
        alice.restart().restart().prove(&world, 100).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_known_copy_of_version_6_leaves_the_series_to_its_original() {
    let world = World::new(1);
    let alice = Member::funded(&world, 100).await;
    let copy = alice.copy();
    copy.file()
        .execute_batch(&[TO_9, "UPDATE wallet SET is_copy = 1;", TO_8, TO_7, TO_6].concat())
        .unwrap();
    copy.restart().receive(&world.honest(), &crate::token(&world, &[3])).await.unwrap();
    alice.look_for_copy(&world.honest()).await.unwrap();
    alice.prove(&world, 100).await;
}

#[tokio::test(start_paused = true)]
async fn a_wallet_of_version_9_keeps_its_requests_and_tokens_and_finishes_what_is_pending() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 1000).await);
    let (mut bob, order) =
        (Member::funded(&world, 50).await, Order { amount: Amount(9), ..Order::default() });
    let (asked, proxy) = (alice.request(order.clone()).unwrap(), Proxy::default());
    let at_shop = bob.request_at(order, "https://shop.example/").unwrap();
    let (undelivered, _) = alice.pay_by_token(&at_shop, &proxy).unwrap().saved().unwrap();
    let (lock, locked) = alice.lock(&network, Amount(21), bob.payee().unwrap()).await.unwrap();
    world.state().stuck.push(Call::Submit);
    alice.lock(&network, Amount(1), bob.payee().unwrap()).await.unwrap_err();
    world.state().stuck.clear();
    let (before, history) = (alice.holds(), alice.history(99).unwrap().len());
    alice.file().execute_batch(TO_9).unwrap();

    let mut alice = alice.restart();
    assert_eq!((alice.holds(), alice.undelivered().unwrap()), (before, vec![undelivered.number]));
    assert_eq!(alice.history_during(0..i64::MAX, 99).unwrap().len(), history);
    assert_eq!(alice.check_payable(&at_shop, &proxy).unwrap_err().code(), 731);
    assert_eq!(alice.resume(&network).await.unwrap()[0].status, Status::Unclaimed);
    bob.accept(&network, &locked).await.unwrap();
    assert_eq!(alice.check_payment(&network, lock.number).await.unwrap().status, Status::Done);
    assert_eq!(alice.holds().unclaimed, Amount(9 + 1));
    assert_eq!(bob.pay_in_person(&network, &asked).await.unwrap().code(), None);
    let paid = bob.locked_token(bob.last_number().unwrap()).unwrap();
    let taken = alice.accept(&network, &paid).await.unwrap();
    assert_eq!(alice.request_of(taken.number).unwrap(), Some(asked));
}

/// Opens the files anew, after they were put as release `c2d3a44` had them.
pub fn upgraded(member: Member) -> Member {
    member.file().execute_batch(&[TO_9, TO_8, TO_7, TO_6].concat()).unwrap();
    member.restart()
}

/// The same for release `1de76c81`, if it had yet to look for the locks of the devices before it.
pub fn upgraded_amid_a_takeover(member: Member) -> Member {
    member.file().execute_batch(&[TO_9, "UPDATE wallet SET takeover = x'02';"].concat()).unwrap();
    member.restart()
}

#[tokio::test(start_paused = true)]
async fn a_wallet_that_was_overtaken_before_its_upgrade_pays_no_request_again() {
    for (was_restored, has_sent_all) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let world = World::new(1);
        let (network, mut alice) = (world.honest(), Member::funded(&world, 100).await);
        if was_restored {
            alice.restore(&network, None).await.unwrap();
        }
        if has_sent_all {
            alice.send(Amount(100)).unwrap();
        }
        let mut other = restored(&world, alice.seed(), None).await;
        alice.read_notices(&network).await.unwrap();
        // That release paid a request with a lock in its series.
        let request = request_for(&world, 64);
        other.receive(&network, &crate::token(&world, &[6])).await.unwrap();
        other.lock(&network, Amount(64), request.terms().payee).await.unwrap();
        let mut alice = upgraded(alice);
        alice.read_notices(&network).await.unwrap();
        alice.receive(&network, &crate::token(&world, &[6])).await.unwrap();
        let again = alice.pay_in_person(&network, &request).await;
        assert_eq!(again.err().map(|it| it.code()), Some(727), "{was_restored} {has_sent_all}");
        alice.restore(&network, None).await.unwrap();
        assert_eq!(alice.pay_in_person(&network, &request).await.unwrap_err().code(), 731);
        pays_with_new_money(&world, &mut alice).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_wallet_that_meets_another_device_only_after_its_upgrade_pays_no_request_again() {
    for is_image in [false, true] {
        let world = World::new(1);
        let (network, alice) = (world.honest(), Member::funded(&world, 100).await);
        let mut other = match is_image {
            true => alice.copy(),
            false => restored(&world, alice.seed(), None).await,
        };
        // That release paid a request with a lock in its series.
        let request = request_for(&world, 64);
        other.lock(&network, Amount(64), request.terms().payee).await.unwrap();
        let mut alice = upgraded(alice);
        alice.receive(&network, &crate::token(&world, &[8])).await.unwrap();
        assert_eq!(alice.pay_in_person(&network, &request).await.unwrap_err().code(), 727);
        let offline = alice.pay_by_token(&request, &Default::default());
        assert_eq!(offline.err().map(|it| it.code()), Some(727));
        alice.restore(&network, None).await.unwrap();
        assert_eq!(alice.pay_in_person(&network, &request).await.unwrap_err().code(), 731);
    }
}

#[tokio::test(start_paused = true)]
async fn a_wallet_that_was_restored_before_its_upgrade_pays_requests_and_names_no_note() {
    for finds_nothing in [false, true] {
        let world = World::new(1);
        let (network, mut alice) = (world.honest(), Member::funded(&world, 100).await);
        let mut other = restored(&world, alice.seed(), None).await;
        if finds_nothing {
            other.redeem(&network, Amount(100), alice.address()).await.unwrap();
        }
        alice.restore(&network, None).await.unwrap();
        let mut alice = upgraded(alice);
        world.state().asked.clear();
        alice.read_notices(&network).await.unwrap();
        assert!(world.state().asked.is_empty());
        pays_with_new_money(&world, &mut alice).await;
    }
}

const TO_6: &str = "ALTER TABLE wallet DROP COLUMN leaps; ALTER TABLE wallet DROP COLUMN checksum;
    ALTER TABLE wallet DROP COLUMN others_notice; PRAGMA user_version = 6;";
const TO_9: &str = "DROP TABLE labels; DROP TABLE whole_tokens; DROP TABLE side_series;
    DROP TABLE slots; DROP TABLE findings; DROP TABLE uncollected_locks; DROP TABLE cash_outs;
    DROP TABLE unshown;
    DROP TRIGGER note_added; DROP TRIGGER note_moved; DROP TRIGGER note_removed; DROP TABLE tallies;
    DROP INDEX held_notes; DROP INDEX operations_by_time; DROP INDEX locked_tokens_by_telltale;
    DROP INDEX unacknowledged; ALTER TABLE answers DROP COLUMN is_for_a_shop;
    ALTER TABLE operations DROP COLUMN began_at_s; ALTER TABLE locked_tokens DROP COLUMN telltale;
    ALTER TABLE notes DROP COLUMN keyset; ALTER TABLE notes DROP COLUMN denomination;
    ALTER TABLE notes DROP COLUMN counts_as; DROP TABLE cheques; DROP TABLE claims;
    ALTER TABLE wallet ADD COLUMN is_copy INTEGER NOT NULL DEFAULT 0;
    ALTER TABLE wallet ADD COLUMN suspicion BLOB NOT NULL DEFAULT x'00';
    ALTER TABLE wallet ADD COLUMN met_other_device INTEGER NOT NULL DEFAULT 0;
    ALTER TABLE wallet ADD COLUMN takeover BLOB NOT NULL DEFAULT x'00';
    ALTER TABLE wallet ADD COLUMN others_notice BLOB;
    UPDATE wallet SET met_other_device = substr(ownership, 2, 1) = x'01';
    UPDATE wallet SET is_copy = substr(ownership, iif(met_other_device, 19, 3)) = x'04',
        others_notice = iif(met_other_device, substr(ownership, 3, 16), NULL);
    ALTER TABLE wallet DROP COLUMN ownership; PRAGMA user_version = 9;";
const TO_8: &str = "ALTER TABLE wallet DROP COLUMN takeover; PRAGMA user_version = 8;";
const TO_7: &str = "ALTER TABLE wallet DROP COLUMN met_other_device; DROP TABLE retired_salts;
    DROP TABLE quotes; DROP TABLE unpaid_requests; PRAGMA user_version = 7;";
