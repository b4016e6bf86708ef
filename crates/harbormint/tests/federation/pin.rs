//! A reserve that goes back to a backup. J1 to JA are the stories of `lab/models/src/pin.rs`.

use std::{fs, process::Command, sync::Arc};

use futures::future::join_all;
use harbormint_client::{Error, Mint};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_guardian::Status;
use harbormint_protocol::*;
use harbormint_reserve::{Accounts, Reserve, SignedTransfer, Standing, Transfer};
use harbormint_testkit::local::{Local, Node};

use crate::{
    audit::{SHORT_EPOCHS, audit, copy_folder, invite, run},
    harness::{
        Member, PROGRAM, guardian, payout, persist, random_key, with_federation, with_rules,
    },
    line::Heard,
    reserve_copies::until_standing,
    shell::{Shell, wait_until},
};

/// J1 to J5: the coin is attested, the reserve goes back and grows again, and the coin is offered anew.
#[test]
fn one_coin_is_not_attested_twice_and_the_true_journal_ends_the_pause() {
    with_federation(4, async |local, member| {
        let (notes, ada) = (member.deposit(&[3]).await, funded(&member, 64).await);
        back_up(local, "old");
        let first = Paying::new(&member, &ada, 64).await;
        let certificate = member.attest(first.id).await;
        let pinned = until_all(local, |it| it.pin.head.length == 4).pin;
        back_up(local, "true");

        restore(local, "old");
        let second = Paying::sign(&member, &ada, 64);
        assert_eq!(
            member.reserve.transfer(second.transfer).await.map_err(|it| it.code()),
            Err(626)
        );
        (0..2).for_each(|_| credit_from_records(local, 1));
        assert!(member.reserve.status().await.unwrap().length > pinned.head.length);
        // The reserve may notice before the guardians do, and has not made the transfer.
        let early = member.gateway.attest_deposit(second.id).await.unwrap_err();
        assert!([Error::Paused, Rejection::NoSuchDeposit.into()].contains(&early), "{early}");
        assert_eq!(until_all(local, |it| it.pause.is_some()).pin, pinned);
        assert_eq!(member.gateway.attest_deposit(second.id).await, Err(Error::Paused));

        // Nothing is refused, everybody is told why, and payments go on.
        let claim = member.draft(&[6]).claim(certificate, &first.claim);
        let notes = member.reissue(&notes).await;
        let redemption = member.draft(&[]).paying(payout(8)).spend(&notes);
        for request in [&claim, &redemption] {
            assert_eq!(member.gateway.submit(request.clone()).await, Err(Error::Paused));
        }
        let mut released_client = member.line(GuardianId(0)).await;
        let heard = released_client.ask(Query::Submit(redemption.clone())).await;
        assert_eq!(heard, Heard::Notice(Notice::NoPayoutRoom(member.id(&redemption))));
        let heard = released_client.ask(Query::AttestDeposit(second.id)).await;
        assert_eq!(heard, Heard::Notice(Notice::AskAgain(Topic::Deposit(second.id))));
        assert!(local.get(guardian(0), "/metrics").unwrap().contains("harbormint_paused 1"));
        let status = Shell::new().refuse(&format!("status {}", local.url(guardian(0))));
        assert!(status.contains("The reserve has gone back"), "{status}");
        audit(&invite(local), 1, "The reserve has gone back").await;

        restore(local, "true");
        member.accepted(&claim).await;
        member.accepted(&redemption).await;
        let unknown = persist(|| member.gateway.attest_deposit(second.id)).await;
        assert_eq!(unknown, Err(Rejection::NoSuchDeposit.into()));
        until_all(local, |it| it.redeemed == 8 && it.unpaid == 0 && it.pause.is_none());
        audit(&invite(local), 0, "fully backed").await;
    });
}

/// J7 and JA: the reserve loses only payouts, twice. Guardians restart while those are due.
#[test]
fn lost_payouts_pause_the_mint_and_each_adoption_has_them_made_again() {
    with_rules(4, EpochRules { segment_entries_min: 64, ..SHORT_EPOCHS }, async |local, member| {
        let (mut notes, payout) = (member.deposit(&[0; 151]).await, payout(1));
        let mut change = notes.split_off(150);
        back_up(local, "old");
        let redeem =
            async |note| member.accepted(&member.draft(&[]).paying(payout).spend(note)).await;
        join_all(notes.chunks(1).map(redeem)).await;
        let Status { epoch, mut pin, .. } =
            until_all(local, |it| it.redeemed == 150 && it.unpaid == 0);
        while local.guardians().any(|node| local.status(node).unwrap().certified_epoch <= epoch) {
            change = member.reissue(&change).await;
        }

        for _ in 0..2 {
            restore(local, "old");
            until_all(local, |it| it.pause.is_some());
            assert_eq!(member.reserve.status().await.unwrap().length, 2);
            (0..3).for_each(|operator| drop(Shell::new().succeed(&adopt(local, operator))));
            pin = until_all(local, |it| it.pin.generation != pin.generation).pin;
            local.guardians().for_each(|node| local.kill(node).unwrap());
            local.start_all().unwrap();
            until_all(local, |it| it.pin.head.length == 152 && it.pause.is_none());
            assert_eq!(member.balance(payout.account).await, 150);
            audit(&invite(local), 0, "fully backed").await;
        }
    });
}

/// J8 and J9, with one guardian down throughout.
#[test]
fn an_adoption_needs_the_shortfall_paid_in_and_voids_the_certificates_of_lost_deposits() {
    with_federation(4, async |local, member| {
        let (shell, ada) = (Shell::new(), funded(&member, 6).await);
        let kept = Paying::new(&member, &ada, 2).await;
        member.transfer(Amount(100)).await;
        back_up(local, "old");
        let lost = Paying::new(&member, &ada, 4).await;
        let (kept_claim, lost_claim) =
            (kept.request(&member, 1).await, lost.request(&member, 2).await);
        let notes = member.deposit(&[6]).await;
        restore(local, "old");
        until_all(local, |it| it.pause.is_some() && it.credits == 1);
        local.kill(guardian(3)).unwrap();

        // Neither the unclaimed deposit nor the one that is kept makes up for the loss.
        let mint = Address(member.federation.account());
        for (lacking, paid_in) in [(64, 63), (1, 1)] {
            let said = shell.fail(&adopt(local, 0));
            assert!(said.contains(&format!("reserve credit {mint} {lacking} ")), "{said}");
            let (data, url) = (local.layout().data(Node::Reserve), local.url(Node::Reserve));
            let data = data.display();
            // Two operators pass on what they were told, and it is paid in once.
            for said in [said, shell.fail(&adopt(local, 1))] {
                let reference = said.split(' ').skip_while(|it| *it != "--reference").nth(1);
                // Another mint at this reserve must get another reference.
                assert!(reference.unwrap().ends_with(&member.federation.id().to_string()[..8]));
                let options = format!("--reference {} --data {data}", reference.unwrap());
                shell.succeed(&format!("reserve credit {mint} {paid_in} {options} --url {url}"));
            }
        }
        for operator in 0..3 {
            assert_eq!(member.gateway.submit(kept_claim.clone()).await, Err(Error::Paused));
            let said = shell.succeed(&adopt(local, operator));
            assert!(said.contains(&format!("{} of the 3 approvals", operator + 1)), "{said}");
            credit_from_records(local, 1);
        }
        local.start_all().unwrap();
        until_adopted(local, &member).await;
        assert!(shell.succeed(&adopt(local, 3)).contains("nothing to adopt"));

        member.accepted(&kept_claim).await;
        for id in member.federation.guardian_ids() {
            let heard = member.line(id).await.ask(Query::Submit(lost_claim.clone())).await;
            assert_eq!(heard, Heard::Notice(Notice::NoPayoutRoom(member.id(&lost_claim))));
        }
        let redemption = member.draft(&[]).paying(payout(64)).spend(&notes);
        let receipt = member.accepted(&redemption).await.receipt;
        assert_eq!(member.reserve.present(receipt).await, Ok(true));

        // Ada has her money back, and the same certificate counts once she has paid it in again.
        member.reserve.transfer(lost.transfer).await.unwrap();
        member.accepted(&lost_claim).await;
        member.deposit(&[0]).await;
        until_all(local, |it| it.deposited == 71 && it.unpaid == 0);
        audit(&invite(local), 0, "fully backed").await;
    });
}

#[test]
fn a_wallet_is_told_why_it_waits_and_finishes_once_the_true_journal_is_back() {
    with_federation(4, async |local, _| {
        let shell = Shell::new();
        let wallet = |line: &str| shell.wallet("ada", line);
        wallet(&format!("join {}", invite(local))).and_then(|_| wallet("faucet 100")).unwrap();
        back_up(local, "old");
        wallet("deposit 60").unwrap();
        back_up(local, "true");
        restore(local, "old");
        until_all(local, |it| it.pause.is_some());
        // No deposit begins, since the reserve shows no balance.
        for (order, status) in [("deposit", 1), ("redeem", 3)] {
            let mut command = Command::new(PROGRAM);
            command
                .args(["wallet", "--timeout", "180", "--folder"])
                .arg(shell.path("ada"))
                .args([order, "7"]);
            run(command, status, "redemptions wait for the operators. Payments still work").await;
        }
        restore(local, "true");
        wait_until(|| wallet("account").is_ok());
        _ = wallet("deposit 7");
        let is_finished = || {
            wallet("balance").is_ok()
                && local
                    .status(guardian(0))
                    .is_ok_and(|it| (it.deposited, it.redeemed, it.unpaid) == (67, 7, 0))
        };
        wait_until(is_finished);
        assert_eq!(wallet("account").unwrap()["amount"], 40);
    });
}

#[test]
fn questions_and_reissues_do_not_move_the_pin() {
    with_federation(4, async |local, member| {
        let mut notes = member.deposit(&[0]).await;
        let (deposit, _) = member.transfer(Amount(1)).await;
        member.attest(deposit).await;
        let pin = until_all(local, |it| it.pin.head.length == 4).pin;
        for _ in 0..20 {
            member.attest(deposit).await;
            notes = member.reissue(&notes).await;
        }
        assert_eq!(local.settled_status().unwrap().pin, pin);
    });
}

#[test]
fn a_reserve_that_loses_only_a_members_money_pauses_the_mint() {
    with_federation(4, async |local, member| {
        back_up(local, "old");
        funded(&member, 777).await;
        until_all(local, |it| it.pin.head.length == 1);
        restore(local, "old");
        until_all(local, |it| it.pause.is_some());
        audit(&invite(local), 1, "The reserve has gone back").await;

        // The keeper repeats it, and the journal is another all the same.
        credit_from_records(local, 777);
        (0..3).for_each(|operator| drop(Shell::new().succeed(&adopt(local, operator))));
        until_adopted(local, &member).await;
        member.deposit(&[0]).await;
    });
}

/// A deposit that the reserve has made.
struct Paying {
    transfer: SignedTransfer,
    id: TransferId,
    claim: SigningKey,
}

impl Paying {
    async fn new(member: &Member, owner: &SigningKey, amount: u64) -> Self {
        let paying = Self::sign(member, owner, amount);
        member.reserve.transfer(paying.transfer).await.unwrap();
        paying
    }

    fn sign(member: &Member, owner: &SigningKey, amount: u64) -> Self {
        let (claim, mint) = (random_key(), member.federation.account());
        let transfer = Transfer::deposit(owner.public(), mint, Amount(amount), claim.public());
        let reserve = member.federation.reserve_identity();
        Self { id: transfer.id(&reserve), transfer: transfer.sign(&reserve, owner), claim }
    }

    /// Has it attested, and drafts its claim for one note.
    async fn request(&self, member: &Member, exponent: u8) -> Arc<Request> {
        member.draft(&[exponent]).claim(member.attest(self.id).await, &self.claim)
    }
}

pub async fn funded(member: &Member, amount: u64) -> SigningKey {
    let (owner, reserve) = (random_key(), member.federation.reserve_identity());
    let gift = Transfer::faucet(owner.public(), Amount(amount), Nonce([0; 32]));
    member.reserve.transfer(gift.sign(&reserve, &owner)).await.unwrap();
    owner
}

/// A reserve that has gone back takes nothing else.
fn credit_from_records(local: &Local, amount: u64) {
    let (data, url) = (local.layout().data(Node::Reserve), local.url(Node::Reserve));
    let account = Address(Account(random_key().public().0));
    let options =
        format!("--from-records --reference {account} --url {url} --data {}", data.display());
    Shell::new().succeed(&format!("reserve credit {account} {amount} {options}"));
}

pub async fn until_adopted(local: &Local, member: &Member) {
    until_all(local, |it| it.pin.generation.is_some() && it.pause.is_none());
    until_standing(member, Standing::Confirmed).await;
}

pub fn back_up(local: &mut Local, name: &str) {
    local.kill(Node::Reserve).unwrap();
    copy_folder(&local.layout().data(Node::Reserve), &local.layout().root().join(name));
    local.start_all().unwrap();
}

/// The keeper confirms it, so only the pin can tell that it is old, as with the image of a disk.
pub fn restore(local: &mut Local, name: &str) {
    local.kill(Node::Reserve).unwrap();
    fs::remove_dir_all(local.layout().data(Node::Reserve)).unwrap();
    copy_folder(&local.layout().root().join(name), &local.layout().data(Node::Reserve));
    harbormint_reserve_server::confirm(&local.layout().data(Node::Reserve)).unwrap();
    local.start_all().unwrap();
}

pub fn adopt(local: &Local, operator: u8) -> String {
    format!("recover adopt --keys {}", local.layout().keys(guardian(operator)).display())
}

pub fn until_all(local: &Local, holds: impl Fn(&Status) -> bool) -> Status {
    let is_so = |node| local.status(node).is_ok_and(|it| it.is_ready() && holds(&it));
    wait_until(|| local.guardians().all(is_so));
    local.status(guardian(0)).unwrap()
}
