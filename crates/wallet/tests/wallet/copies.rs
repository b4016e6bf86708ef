//! A copy of the files may carry on with whatever was pending in them. Every copy says how that ended.

use std::{fs, path::Path, sync::Arc};

use harbormint_protocol::{Amount, PaymentRequest};
use harbormint_wallet::{Kind, Order, Status, Wallet};

use crate::{
    Member,
    fake::{
        Call,
        Conduct::{BacksOverstater, Honest, Lags, Overstates, Trails},
        World,
    },
    fees::{NOTES, holding},
    restores::dies,
    token,
};

/// Has another copy take the next `count` tags of `member`.
async fn take_tags(world: &Arc<World>, member: &Member, count: usize) {
    let mut twin = member.copy();
    for _ in 0..count {
        twin.receive(&world.honest(), &token(world, &[2])).await.unwrap();
    }
}

/// The command cannot tell that it has been copied, and the copy asks again under another tag.
#[tokio::test(start_paused = true)]
async fn a_payout_that_a_copy_makes_while_its_command_waits_is_not_called_failed() {
    // The longest walk passes a counter that is kept for contested requests.
    for taken in [1, 3, 35] {
        let world = World::new(1);
        let network = world.network(&[Honest, Honest], Honest);
        let mut alice = Member::funded(&world, 100).await;
        take_tags(&world, &alice, taken).await;
        let address = alice.address();
        world.state().moments_left = Some(0);
        let (said, ()) = tokio::join!(alice.wallet.redeem(&network, Amount(30), address), async {
            world.crashed.notified().await;
            Member::copied_from(&alice.folder).resume(&world.honest()).await.unwrap();
        });
        assert_eq!(alice.at_reserve(&world).await, 30);
        assert_eq!(said.unwrap().status, Status::Done);
        alice.prove(&world, 70).await;
    }
}

/// "Spent" takes only f+1 guardians, so the t that then show the tag free may all be behind, or cheat.
#[tokio::test(start_paused = true)]
async fn guardians_that_are_behind_do_not_make_a_payout_fail_that_a_copy_has_made() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 100).await);
    let address = alice.address();
    take_tags(&world, &alice, 1).await;
    assert!(dies(&world, 0, alice.redeem(&network, Amount(30), address)).await);
    alice.copy().resume(&network).await.unwrap();

    let ended = alice.resume(&world.network(&[Lags], Honest)).await.unwrap();
    assert!(ended.is_empty(), "it is paid, and ended as {:?}", ended[0].status);
    assert_eq!(alice.resume(&network).await.unwrap()[0].status, Status::Done);
    assert_eq!(alice.at_reserve(&world).await, 30);
}

#[tokio::test(start_paused = true)]
async fn a_guardian_that_claims_to_be_far_ahead_does_not_keep_a_payment_from_failing() {
    let world = World::new(1);
    let mut alice = Member::funded(&world, 100).await;
    Member::with_seed(&world, alice.seed()).restore(&world.honest(), None).await.unwrap();
    let (network, address) = (world.network(&[Overstates], Honest), alice.address());
    assert_eq!(alice.redeem(&network, Amount(30), address).await.unwrap_err().code(), 201);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_backs_such_a_claim_does_not_keep_a_payment_from_failing() {
    let world = World::new(1);
    let mut alice = Member::funded(&world, 100).await;
    Member::with_seed(&world, alice.seed()).restore(&world.honest(), None).await.unwrap();
    let (network, address) = (world.network(&[BacksOverstater, Honest], Honest), alice.address());
    assert_eq!(alice.redeem(&network, Amount(30), address).await.unwrap_err().code(), 201);
}

/// Each look at the tag is behind the check just before it, so only the lowest position can be reached.
#[tokio::test(start_paused = true)]
async fn guardians_that_never_catch_up_with_a_busy_mint_do_not_keep_a_payment_from_failing() {
    let world = World::new(1);
    let mut alice = Member::funded(&world, 100).await;
    Member::with_seed(&world, alice.seed()).restore(&world.honest(), None).await.unwrap();
    let (network, address) = (world.network(&[Trails], Honest), alice.address());
    assert_eq!(alice.redeem(&network, Amount(30), address).await.unwrap_err().code(), 201);
}

#[tokio::test(start_paused = true)]
async fn copies_agree_on_the_first_redemption_to_meet_a_closed_keyset() {
    let world = World::new(1);
    let (network, mut alice) =
        (world.network(&[Honest, Honest], Honest), Member::funded(&world, 100).await);
    let address = alice.address();
    world.state().closed_with = Some(Amount(100));
    world.state().moments_left = Some(0);
    let (said, backup) = tokio::join!(alice.wallet.redeem(&network, Amount(7), address), async {
        world.crashed.notified().await;
        Member::copied_from(&alice.folder)
    });
    let is_made = backup.resume(&network).await.unwrap()[0].failure().is_none();
    assert_eq!((said.is_ok(), alice.at_reserve(&world).await == 7), (is_made, is_made));
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_has_moved_to_another_series_makes_a_payment_where_the_original_finds_it() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 100).await);
    let (address, mut twin) = (alice.address(), alice.copy());
    assert!(dies(&world, 0, alice.redeem(&network, Amount(30), address)).await);
    let handed_in = world.state().seen.last().unwrap().inputs.notes()[0].serial;
    world.state().withheld.push(handed_in);
    let mut copy = alice.copy();
    assert_eq!(copy.restore(&network, None).await.unwrap_err().code(), 722);
    world.state().withheld.clear();

    twin.receive(&network, &token(&world, &[2])).await.unwrap();
    for device in [&mut copy, &mut alice] {
        assert_eq!(device.resume(&network).await.unwrap()[0].status, Status::Done);
    }
    assert_eq!(alice.at_reserve(&world).await, 30);
}

#[tokio::test(start_paused = true)]
async fn a_restore_does_not_count_a_pending_lock_again_that_a_copy_has_made() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 100).await);
    let payee = Member::new(&world).payee().unwrap();
    take_tags(&world, &alice, 1).await;
    assert!(dies(&world, 0, alice.lock(&network, Amount(16), payee)).await);
    alice.copy().resume(&network).await.unwrap();
    world.state().stuck.push(Call::Submit);
    alice.restore(&network, Some(payee)).await.unwrap_err();
    world.state().stuck.clear();
    alice.resume(&network).await.unwrap();
    assert_eq!(alice.holds().unclaimed, Amount(16));
}

/// The original has other notes and other counters by the time that it comes to the second part.
#[tokio::test(start_paused = true)]
async fn copies_that_have_parted_come_to_the_same_parts_of_a_redemption() {
    for moment in [4, 5] {
        let world = World::with_fee(1, 1);
        Member::funded(&world, 1 << 16).await;
        let mut shop = holding(&world, &[7; NOTES as usize]);
        let (network, address, amount) = (world.honest(), shop.address(), 128 * NOTES - 127);
        assert!(dies(&world, moment, shop.redeem(&network, Amount(amount), address)).await);
        let mut backup = shop.copy();
        // A token that is refused leaves a gap in the tags, at which a search would stop.
        let (void, good) = (token(&world, &[3]), token(&world, &[12]));
        world.state().spent.insert(void.notes[0].note.serial.ledger_key());
        shop.receive(&network, &void).await.unwrap_err();
        shop.receive(&network, &good).await.unwrap();
        for device in [&mut shop, &mut backup] {
            assert_eq!(device.resume(&network).await.unwrap()[0].status, Status::Done);
        }
        assert_eq!(shop.at_reserve(&world).await, amount);
    }
}

#[tokio::test(start_paused = true)]
async fn a_pending_payment_that_a_restore_has_overtaken_has_failed_and_shows_no_other_tag() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 100).await);
    let address = alice.address();
    assert!(dies(&world, 0, alice.redeem(&network, Amount(30), address)).await);
    Member::with_seed(&world, alice.seed()).restore(&network, None).await.unwrap();
    let before = world.state().seen.len();
    assert_eq!(alice.resume(&network).await.unwrap()[0].failure().unwrap().code(), 201);
    assert_eq!(world.state().seen.len(), before + 1);
}

/// Only these words can spend a locked token, so its payer has paid, for this or for something else.
#[tokio::test(start_paused = true)]
async fn a_locked_token_that_a_copy_has_reissued_is_not_called_failed() {
    let world = World::new(1);
    let (network, mut till) = (world.honest(), Member::new(&world));
    let mut payer = Member::funded(&world, 100).await;
    let (_, paid) = payer.lock(&network, Amount(8), till.payee().unwrap()).await.unwrap();
    let two_ways = world.network(&[Honest, Honest], Honest);
    world.state().moments_left = Some(0);
    let (said, backup) = tokio::join!(till.wallet.accept(&two_ways, &paid), async {
        world.crashed.notified().await;
        let backup = Member::copied_from(&till.folder);
        backup.copy().resume(&network).await.unwrap();
        backup
    });
    assert_eq!(said.unwrap_err().code(), 726);
    backup.resume(&network).await.unwrap();
    for device in [till, backup] {
        let ended = device.history(1).unwrap().remove(0);
        assert_eq!((ended.kind, ended.status), (Kind::Accept, Status::Unknown));
        assert!(ended.failure().is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn a_locked_token_pays_one_of_two_copies_that_are_offline() {
    let world = World::new(1);
    let (mut payer, mut till) = (Member::funded(&world, 100).await, Member::new(&world));
    let (folder, payee) = (tempfile::tempdir().unwrap(), till.payee().unwrap());
    copy_files(till.folder.path(), folder.path());
    let whole = Member { wallet: crate::Calls(Wallet::open(folder.path()).unwrap()), folder };
    let copies = [till.plain_copy(), whole];
    let (_, paid) = payer.lock(&world.honest(), Amount(8), payee).await.unwrap();
    till.accept_offline(&paid).unwrap();
    for mut copy in copies {
        assert_eq!(copy.accept_offline(&paid).unwrap_err().code(), 718);
        let (_, own) = payer.lock(&world.honest(), Amount(8), copy.payee().unwrap()).await.unwrap();
        copy.restart().accept_offline(&own).unwrap();
    }
    assert_eq!(till.restart().payee().unwrap(), payee);
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_is_written_over_the_files_does_not_take_a_locked_token_again() {
    let world = World::new(1);
    let (mut payer, mut till) = (Member::funded(&world, 100).await, Member::new(&world));
    let (_, paid) = payer.lock(&world.honest(), Amount(8), till.payee().unwrap()).await.unwrap();
    let backup = tempfile::tempdir().unwrap();
    copy_files(till.folder.path(), backup.path());
    till.accept(&world.honest(), &paid).await.unwrap();
    copy_files(backup.path(), till.folder.path());
    assert_eq!(till.restart().accept_offline(&paid).unwrap_err().code(), 718);
}

#[tokio::test(start_paused = true)]
async fn nor_one_that_was_recovered_at_the_present_address() {
    let world = World::new(1);
    let (mut payer, mut till) = (Member::funded(&world, 100).await, Member::new(&world));
    let (_, paid) = payer.lock(&world.honest(), Amount(8), till.payee().unwrap()).await.unwrap();
    let backup = tempfile::tempdir().unwrap();
    copy_files(till.folder.path(), backup.path());
    till.recover(&world.honest(), &paid).await.unwrap();
    assert_eq!(till.payee().unwrap(), paid.payee);
    copy_files(backup.path(), till.folder.path());
    assert_eq!(till.restart().accept_offline(&paid).unwrap_err().code(), 718);
}

#[tokio::test(start_paused = true)]
async fn a_restored_image_of_a_known_copy_does_not_take_a_locked_token_again() {
    let world = World::new(1);
    let (network, mut payer) = (world.honest(), Member::funded(&world, 100).await);
    let mut till = Member::new(&world).plain_copy();
    let request = till.request(Order { amount: Amount(8), ..Order::default() }).unwrap();
    let (payees, mut image) = ([till.payee().unwrap(), request.terms().payee], till.copy());
    for device in [&mut till, &mut image] {
        device.restore(&network, None).await.unwrap();
    }
    for payee in payees {
        let (_, paid) = payer.lock(&network, Amount(8), payee).await.unwrap();
        till.accept(&network, &paid).await.unwrap();
        assert_eq!(image.accept_offline(&paid).unwrap_err().code(), 718);
        assert_eq!(image.accept(&network, &paid).await.unwrap_err().code(), 726);
    }
    assert_ne!(till.payee().unwrap(), image.payee().unwrap());
}

/// Has `payer` pay a request online, with a note that no earlier copy has.
pub async fn pays_with_new_money(world: &Arc<World>, payer: &mut Member) -> PaymentRequest {
    let request =
        Member::new(world).request(Order { amount: Amount(64), ..Order::default() }).unwrap();
    payer.receive(&world.honest(), &token(world, &[6])).await.unwrap();
    assert_eq!(payer.pay_in_person(&world.honest(), &request).await.unwrap().code(), None);
    request
}

#[tokio::test(start_paused = true)]
async fn an_image_does_not_pay_again_however_it_hears_of_its_original() {
    for way in ["by this payment", "by a used tag", "by a restore"] {
        let world = World::new(1);
        let (network, mut alice) = (world.honest(), Member::funded(&world, 100).await);
        let mut image = alice.copy();
        if way == "by a restore" {
            alice.restore(&network, None).await.unwrap();
            image.read_notices(&network).await.unwrap();
        }
        let request = pays_with_new_money(&world, &mut alice).await;
        if way != "by this payment" {
            image.receive(&network, &token(&world, &[6])).await.unwrap();
        }
        let again = image.pay_in_person(&network, &request).await;
        assert_eq!(again.err().map(|it| it.code()), Some(731), "{way}");
        image.restore(&network, None).await.unwrap();
        assert_eq!(image.pay_in_person(&network, &request).await.unwrap_err().code(), 731);
        pays_with_new_money(&world, &mut image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_folder_that_is_renamed_keeps_its_address() {
    let till = Member::new(&World::new(1));
    let (payee, parent) = (till.payee().unwrap(), tempfile::tempdir().unwrap());
    drop(till.wallet);
    fs::rename(till.folder.path(), parent.path().join("moved")).unwrap();
    assert_eq!(Wallet::open(&parent.path().join("moved")).unwrap().payee().unwrap(), payee);
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_is_put_back_counts_nothing_as_spendable_and_pays_nobody_until_it_is_restored()
 {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 5000).await);
    let (backup, address) = (tempfile::tempdir().unwrap(), alice.address());
    copy_files(alice.folder.path(), backup.path());
    Member::new(&world).receive(&network, &alice.send(Amount(1000)).unwrap().1).await.unwrap();
    copy_files(backup.path(), alice.folder.path());

    // An operation gives the files an anchor of their own, which must not vouch for the old notes.
    let mut alice = alice.restart();
    alice.faucet(&network, Amount(1)).await.unwrap();
    let mut alice = alice.restart();
    assert_eq!((alice.holds().spendable, alice.holds().unconfirmed), (Amount(0), Amount(5000)));
    assert_eq!(alice.send(Amount(1000)).unwrap_err().code(), 727);
    assert_eq!(alice.redeem(&network, Amount(1), address).await.unwrap_err().code(), 727);
    alice.restore(&network, None).await.unwrap();
    alice.prove(&world, 4000).await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_a_device_that_a_restore_has_emptied_needs_no_restore_that_would_empty_the_other()
{
    let world = World::new(1);
    let mut copy = Member::funded(&world, 100).await.plain_copy();
    Member::with_seed(&world, copy.seed()).restore(&world.honest(), None).await.unwrap();
    assert!(copy.is_copy().unwrap());
    assert_eq!(copy.overtaken_by(&world.honest()).await, 100);
    assert!(!copy.is_copy().unwrap());
}

/// A file that is there already keeps its inode.
fn copy_files(from: &Path, to: &Path) {
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

/// Its files and the ledger's tags are the same whether the original has paid or not. Only its notes tell.
#[tokio::test(start_paused = true)]
async fn an_image_hands_out_nothing_online_that_its_original_has_paid_offline() {
    let world = World::new(1);
    let (network, mut alice) = (world.honest(), Member::funded(&world, 100).await);
    let (mut image, mut asking) = (alice.copy(), alice.copy());
    Member::new(&world).receive(&network, &alice.send(Amount(8)).unwrap().1).await.unwrap();
    world.state().asked.clear();
    image.read_notices(&network).await.unwrap();
    image.look_for_copy(&network).await.unwrap();
    assert!(world.state().asked.is_empty(), "it has named its notes unasked");
    assert_eq!(image.send_fresh(&network, Amount(100)).await.unwrap_err().code(), 201);
    assert_eq!(image.send(Amount(1)).unwrap_err().code(), 721);
    asking.check_all(&network).await.unwrap();
    asking.prove(&world, 92).await;
}
