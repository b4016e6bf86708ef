//! `harbormint audit`, on sound mints, on robbed ones, and through liars.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    Router,
    body::Bytes,
    extract,
    http::{Method, StatusCode, Uri},
    routing::{any, get, post},
};
use futures::future::join_all;
use harbormint_devnet::http;
use harbormint_guardian::{Certified, Credits, Phase, Report, Status, Totals};
use harbormint_guardian_server::secrets::read_keys;
use harbormint_protocol::*;
use harbormint_reserve::{Accounts, HttpReserve, Reserve};
use harbormint_seeds as seeds;
use harbormint_testkit::local::{Layout, Local, Node, seeded};
use rusqlite::Connection;
use tokio::{
    net::TcpListener,
    sync::{RwLock, RwLockWriteGuard, watch},
    time::sleep,
};

use crate::{
    harness::{
        Folder, Member, PROGRAM, guardian, payout, with_federation, with_new_member, with_rules,
    },
    shell::wait_until,
};

pub const SHORT_EPOCHS: EpochRules =
    EpochRules { blocks_max: 2, batch_bytes_max: 1 << 20, segment_entries_min: 1 << 10 };

/// Returns all that it printed.
pub async fn audit(invite: &Invite, status: i32, saying: &str) -> String {
    let mut command = Command::new(PROGRAM);
    command.args(["audit", &invite.to_string(), "--timeout", "180"]);
    run(command, status, saying).await
}

pub async fn run(mut command: Command, status: i32, saying: &str) -> String {
    let output = tokio::task::spawn_blocking(move || command.output()).await.unwrap().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.code() == Some(status) && said.contains(saying), "{said}");
    said
}

pub fn invite(local: &Local) -> Invite {
    Invite::new(local.federation(), vec![local.url(Node::Gateway(0))])
}

async fn redeem(member: &Member, notes: &[OwnedNote], amount: u64) {
    member.accepted(&member.draft(&[]).paying(payout(amount)).spend(notes)).await;
}

/// Keeps the mint busy until every guardian has a checkpoint later than `epoch`.
async fn pass_epoch(local: &Local, member: &Member, epoch: u64) {
    while local.guardians().any(|node| local.status(node).unwrap().certified_epoch <= epoch) {
        member.deposit(&[0]).await;
    }
}

/// Has the reserve pay out on a receipt that thieves signed with t key files.
pub async fn rob(local: &Local, member: &Member, position: Position, amount: u64) {
    let fact =
        Acceptance { id: RequestId(seeds::random()), position, payout: Some(payout(amount)) };
    forge(local, member, fact).await;
}

async fn forge(local: &Local, member: &Member, fact: Acceptance) {
    let position = fact.position;
    let attest = |number| {
        let (_, keys) = read_keys(&local.layout().keys(guardian(number)), None).unwrap();
        let mark = LedgerHead { position, head: Digest([0; 32]) };
        let (id, header) = (member.federation.id(), Header { guardian: GuardianId(number), mark });
        Bulletin::sign(&keys.identity, id, header, vec![fact.statement()]).attestation(0)
    };
    let receipt = Receipt::new(fact, (0..3).map(attest).collect());
    assert_eq!(member.reserve.present(receipt).await, Ok(true));
}

/// Keeps the guardians from seeing a thief's receipt, as a busy mint's later payouts do. They would
/// halt on it at some moment. Their payouts wait while the lock that it returns is held for writing.
pub async fn bury_thefts(local: &mut Local) -> Arc<RwLock<()>> {
    let (reserve, listener) =
        (local.url(Node::Reserve), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let url = format!("http://{}", listener.local_addr().unwrap());
    let http = harbormint_transport::http::tls::client_for([]).build().unwrap();
    let gate = Arc::new(RwLock::new(()));
    let passage = gate.clone();
    let pass = async move |method: Method, uri: Uri, body: Bytes| {
        if method == Method::GET && uri.path().ends_with("/payouts") {
            return Ok((StatusCode::OK, Bytes::from("[]")));
        }
        if method == Method::POST {
            drop(passage.read().await);
        }
        let call = http.request(method, format!("{reserve}{uri}")).body(body);
        let answer = call.header("content-type", "application/json").send().await;
        let answer = answer.or(Err(StatusCode::BAD_GATEWAY))?;
        Ok::<_, StatusCode>((answer.status(), answer.bytes().await.unwrap_or_default()))
    };
    // Tests that block their thread still need it served.
    let listener = listener.into_std().unwrap();
    std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let router = Router::new().fallback(pass);
        runtime.block_on(async { axum::serve(TcpListener::from_std(listener)?, router).await })
    });
    for node in local.guardians() {
        local.command_line(node).extend(["--reserve-url".into(), (&url).into()]);
        local.kill(node).unwrap();
    }
    local.start_all().unwrap();
    gate
}

pub fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        if file.path().is_dir() {
            copy_folder(&file.path(), &to.join(file.file_name()));
        } else {
            fs::copy(file.path(), to.join(file.file_name())).unwrap();
        }
    }
}

/// Has a deposit credited, and then restores the reserve from a copy that lacks it.
pub async fn lose_deposit(local: &mut Local, member: &Member, denominations: &[u8]) {
    let (data, backup) = (local.layout().data(Node::Reserve), local.layout().root().join("old"));
    local.kill(Node::Reserve).unwrap();
    copy_folder(&data, &backup);
    local.start_all().unwrap();
    member.deposit(denominations).await;
    local.kill(Node::Reserve).unwrap();
    fs::remove_dir_all(&data).unwrap();
    fs::rename(backup, &data).unwrap();
    harbormint_reserve_server::confirm(&data).unwrap();
    local.start_all().unwrap();
}

#[test]
fn a_deposit_that_is_not_claimed_does_not_stand_in_for_one_that_the_reserve_lost() {
    with_rules(4, SHORT_EPOCHS, async |local, member| {
        let mut notes = member.deposit(&[9]).await;
        member.transfer(Amount(1000)).await;
        // The lost deposit fills a group of the list of credits.
        join_all((0..62).map(|_| member.deposit(&[0]))).await;
        audit(&invite(local), 0, "fully backed").await;
        lose_deposit(local, &member, &[6]).await;
        audit(&invite(local), 1, "shortfall of 64.").await;

        // Now it is on the disk, and guardian 0 reads it from a checkpoint.
        let epoch = local.settled_status().unwrap().epoch;
        while local.guardians().any(|node| local.status(node).unwrap().certified_epoch <= epoch) {
            notes = member.reissue(&notes).await;
        }
        local.kill(guardian(0)).unwrap();
        local.start_all().unwrap();
        local.settled_status().unwrap();
        local.kill(guardian(1)).unwrap();
        audit(&invite(local), 1, "shortfall of 64.").await;
    });
}

#[test]
fn an_audit_outlasts_failed_calls_and_the_next_carries_on_unless_the_reserve_has_gone_back() {
    with_federation(4, async |local, member| {
        let (reserve, listener) =
            (local.url(Node::Reserve), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let url = format!("http://{}", listener.local_addr().unwrap());
        let http = harbormint_transport::http::tls::client_for([]).build().unwrap();
        let pages = watch::Sender::new(Vec::<u64>::new());
        let asked = pages.clone();
        // Each page is refused when it is first asked for.
        let pass = async move |method: Method, uri: Uri, body: Bytes| {
            if let Some(after) = uri.to_string().strip_prefix("/journal?after=") {
                let after = after.parse().unwrap();
                let is_first = !asked.borrow().contains(&after);
                asked.send_modify(|it| it.push(after));
                (!is_first).then_some(()).ok_or(StatusCode::BAD_GATEWAY)?;
            }
            let call = http.request(method, format!("{reserve}{uri}")).body(body);
            let answer = call.header("content-type", "application/json").send().await;
            let answer = answer.or(Err(StatusCode::BAD_GATEWAY))?;
            Ok::<_, StatusCode>((answer.status(), answer.bytes().await.unwrap_or_default()))
        };
        tokio::spawn(axum::serve(listener, Router::new().fallback(pass)).into_future());
        let (reserve, state) =
            (HttpReserve::new(&member.federation, Some(&url)), local.layout().root().join("state"));
        let audit = async || {
            let timeout = Duration::from_secs(180);
            let audit =
                harbormint_audit::audit(&member.federation, &reserve, timeout, Some(&state));
            (audit.await.unwrap(), pages.send_replace(Vec::new())[0])
        };

        redeem(&member, &member.deposit(&[3, 4]).await, 24).await;
        let (first, began_after) = audit().await;
        assert!(first.is_backed() && began_after == 0);

        let (data, backup) =
            (local.layout().data(Node::Reserve), local.layout().root().join("old"));
        local.kill(Node::Reserve).unwrap();
        copy_folder(&data, &backup);
        local.start_all().unwrap();
        member.deposit(&[6]).await;
        let (second, began_after) = audit().await;
        assert!(second.is_backed() && began_after == first.movements);
        assert_eq!(second.current.held, 64);

        local.kill(Node::Reserve).unwrap();
        fs::remove_dir_all(&data).unwrap();
        fs::rename(backup, &data).unwrap();
        harbormint_reserve_server::confirm(&data).unwrap();
        local.start_all().unwrap();
        let (third, began_after) = audit().await;
        assert_eq!((third.shortfall(), began_after), (64, 0));
    });
}

#[test]
fn a_young_mint_is_audited_and_a_deposit_that_the_reserve_lost_is_found() {
    with_federation(4, async |local, member| {
        let invite = invite(local);
        audit(&invite, 0, "fully backed").await;
        member.deposit(&[9]).await;

        let (data, backup) =
            (local.layout().data(Node::Reserve), local.layout().root().join("old"));
        local.kill(Node::Reserve).unwrap();
        audit(&invite, 3, "cannot read the reserve's journal").await;
        copy_folder(&data, &backup);
        local.start_all().unwrap();
        member.deposit(&[0, 2, 5]).await;
        assert!(audit(&invite, 0, "fully backed").await.contains("no checkpoint yet"));

        local.kill(Node::Reserve).unwrap();
        fs::remove_dir_all(&data).unwrap();
        fs::rename(backup, data).unwrap();
        local.start_all().unwrap();
        local.settled_status().unwrap();
        local.kill(guardian(0)).unwrap();
        audit(&invite, 1, "shortfall of 37.").await;
        local.kill(guardian(1)).unwrap();
        audit(&invite, 3, "too few guardians").await;
    });
}

#[test]
fn sums_are_shown_in_the_mints_unit() {
    let folder = Folder::new();
    let (layout, unit) = (Layout::new(folder.path()), Unit { code: "EUR".into(), decimals: 2 });
    let euros = |charter: &mut Charter| charter.unit = Some(unit);
    let mut local = seeded(PROGRAM.as_ref(), layout, 4, euros).unwrap();
    with_new_member(&mut local, async |local, member| {
        lose_deposit(local, &member, &[12]).await;
        let said = audit(&invite(local), 1, "shortfall of 40.96 EUR.").await;
        assert!(!said.contains("4096"), "{said}");
    });
}

#[test]
fn a_busy_mint_is_fully_backed_until_it_is_robbed() {
    with_rules(4, SHORT_EPOCHS, async |local, member| {
        let (invite, is_done) = (invite(local), AtomicBool::new(false));
        member.deposit(&[9]).await;
        member.transfer(Amount(1000)).await;
        pass_epoch(local, &member, 0).await;
        let traffic = async || {
            while !is_done.load(Relaxed) {
                redeem(&member, &member.deposit(&[3, 12]).await, 4104).await;
            }
        };
        let audits = async {
            for _ in 0..12 {
                assert!(audit(&invite, 0, "fully backed").await.contains("By checkpoint"));
            }
            is_done.store(true, Relaxed);
        };
        tokio::join!(traffic(), traffic(), traffic(), audits);

        // The unclaimed deposit keeps the balance above the notes throughout.
        local.settled_status().unwrap();
        rob(local, &member, Position(1), 70).await;
        audit(&invite, 1, "shortfall of 70.").await;
        rob(local, &member, Position(u64::MAX), 5).await;
        audit(&invite, 1, "shortfall of 75.").await;
    });
}

/// How whoever stands between the auditor and the guardians lies.
#[derive(Clone, Copy)]
enum Lie {
    None,
    OldReport,
    OldCheckpoint,
    AlteredCheckpoint,
    AlteredCredits,
}

pub async fn fetch(url: String) -> Vec<u8> {
    let http = harbormint_transport::http::tls::client_for([]).build().unwrap();
    http.get(url).send().await.unwrap().bytes().await.unwrap().into()
}

/// Returns an invite whose federation file leads to every guardian through a liar.
async fn through_liar(local: &Local, lie: Lie, old_checkpoint: &[u8]) -> Invite {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (mut charter, mut router) = (local.federation().charter().clone(), Router::new());
    for (number, guardian) in charter.guardians.iter_mut().enumerate() {
        let real = std::mem::replace(&mut guardian.url, format!("{url}/{number}"));
        let (checkpoint, old) = (format!("{real}/checkpoint"), old_checkpoint.to_vec());
        let checkpoint = async move || {
            let mut certified: Certified = decode(&fetch(checkpoint).await).unwrap();
            match lie {
                Lie::OldCheckpoint => return old,
                Lie::AlteredCheckpoint => certified.checkpoint.epoch += 1,
                Lie::None | Lie::OldReport | Lie::AlteredCredits => {}
            }
            encode(&certified)
        };
        let credits = format!("{real}/credits");
        let credits = async move |extract::Path((start, end)): extract::Path<(u64, u64)>| {
            let mut page: Credits =
                decode(&fetch(format!("{credits}/{start}/{end}")).await).unwrap();
            if matches!(lie, Lie::AlteredCredits) {
                page.credits.iter_mut().for_each(|(_, amount)| *amount = Amount(0));
            }
            encode(&page)
        };
        let redemptions = format!("{real}/redemptions");
        let redemptions = async move |body: Bytes| {
            let http = harbormint_transport::http::tls::client_for([]).build().unwrap();
            http.post(redemptions).body(body).send().await.unwrap().bytes().await.unwrap()
        };
        router = router.route(&format!("/{number}/redemptions"), post(redemptions));
        let report = async move |extract::Path(nonce): extract::Path<Nonce>| {
            let nonce = if matches!(lie, Lie::OldReport) { Nonce([0; 32]) } else { nonce };
            fetch(format!("{real}/report/{nonce}")).await
        };
        router = router.route(&format!("/{number}/checkpoint"), get(checkpoint));
        router = router.route(&format!("/{number}/credits/{{start}}/{{end}}"), get(credits));
        router = router.route(&format!("/{number}/report/{{nonce}}"), get(report));
    }
    serve_file(local, charter, listener, router)
}

/// Returns an invite to a reserve that is reached through someone who shows it as it is now.
async fn through_recorder(local: &Local) -> Invite {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut charter = local.federation().charter().clone();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let real = std::mem::replace(&mut charter.reserve.url, url);
    let length = HttpReserve::new(local.federation(), None).journal(0).await.unwrap().length;
    let mut recorded = BTreeMap::new();
    let balance = format!("/accounts/{}", local.federation().account());
    for path in (0..=length).map(|after| format!("/journal?after={after}")).chain([balance]) {
        recorded.insert(path.clone(), fetch(real.clone() + &path).await);
    }
    let answer = async move |uri: Uri| match recorded.get(&uri.to_string()) {
        Some(old) => old.clone(),
        None => fetch(format!("{real}{uri}")).await,
    };
    serve_file(local, charter, listener, Router::new().fallback(answer))
}

pub fn serve_file(
    local: &Local,
    charter: Charter,
    listener: TcpListener,
    router: Router,
) -> Invite {
    let url = format!("http://{}", listener.local_addr().unwrap());
    let moved = Federation::new(charter, local.federation().keyset_specs().into()).unwrap();
    let file = serde_json::to_vec(&moved).unwrap();
    tokio::spawn(
        axum::serve(listener, router.route("/federation", get(async || file))).into_future(),
    );
    Invite::new(&moved, vec![url])
}

#[test]
fn neither_a_lying_gateway_nor_a_liar_on_the_way_hides_a_shortfall() {
    with_rules(4, SHORT_EPOCHS, async |local, member| {
        member.deposit(&[9]).await;
        pass_epoch(local, &member, 0).await;
        let old = fetch(local.url(guardian(0)) + "/checkpoint").await;
        pass_epoch(local, &member, decode::<Certified>(&old).unwrap().checkpoint.epoch).await;
        rob(local, &member, Position(1), 70).await;

        audit(&through_liar(local, Lie::None, &old).await, 1, "shortfall of 70.").await;
        let stale = through_liar(local, Lie::OldReport, &old).await;
        audit(&stale, 3, "not its signed answer").await;
        for lie in [Lie::OldCheckpoint, Lie::AlteredCheckpoint] {
            audit(&through_liar(local, lie, &old).await, 3, "the checkpoint is not").await;
        }
        // This gateway serves a file with its own addresses for the guardians.
        audit(&Invite::new(local.federation(), stale.gateways), 1, "shortfall of 70.").await;
    });
}

#[test]
fn a_liar_on_the_way_cannot_take_a_lost_deposit_off_the_list() {
    with_federation(4, async |local, member| {
        member.transfer(Amount(1000)).await;
        lose_deposit(local, &member, &[6]).await;
        audit(&through_liar(local, Lie::None, &[]).await, 1, "shortfall of 64.").await;
        audit(&through_liar(local, Lie::AlteredCredits, &[]).await, 3, "too few guardians agree")
            .await;
    });
}

#[test]
fn a_replayed_journal_neither_hides_a_theft_nor_invents_a_shortfall() {
    with_federation(4, async |local, member| {
        bury_thefts(local).await;
        member.deposit(&[9]).await;
        let replayed = through_recorder(local).await;
        audit(&replayed, 0, "fully backed").await;
        rob(local, &member, Position(1), 70).await;
        audit(&replayed, 3, "it ends too soon").await;
        member.deposit(&[10]).await;
        audit(&replayed, 3, "it ends too soon").await;
    });
}

#[test]
fn money_that_left_the_account_without_a_movement_is_found() {
    with_federation(4, async |local, member| {
        member.deposit(&[9]).await;
        local.kill(Node::Reserve).unwrap();
        let book = Connection::open(local.layout().data(Node::Reserve).join("reserve.sqlite"));
        let empty = "UPDATE balances SET amount = 12 WHERE account = ?";
        assert_eq!(book.unwrap().execute(empty, [local.federation().account().0]), Ok(1));
        local.start_all().unwrap();
        let said = audit(&invite(local), 1, "shortfall of 500.").await;
        assert!(said.contains("gone from the account"), "{said}");
    });
}

#[test]
fn one_false_report_does_not_hide_a_theft_that_is_dated_in_the_future() {
    with_federation(4, async |local, member| {
        member.deposit(&[9]).await;
        rob(local, &member, Position(u64::MAX), 512).await;

        // Guardian 3 reports the true totals, and a position that it has not reached.
        let (_, keys) = read_keys(&local.layout().keys(guardian(3)), None).unwrap();
        let totals = Totals::from(&local.settled_status().unwrap());
        let totals = Totals { position: Position(u64::MAX), ..totals };
        let (federation, identity) = (member.federation.clone(), keys.identity);
        let report = async move |extract::Path(nonce): extract::Path<Nonce>| {
            encode(&Report::sign(&identity, &federation, nonce, totals, 0, false))
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut charter = local.federation().charter().clone();
        charter.guardians[3].url = format!("http://{}", listener.local_addr().unwrap());
        let router = Router::new().route("/report/{nonce}", get(report));
        let invite = serve_file(local, charter, listener, router);
        audit(&invite, 1, "shortfall of 512.").await;

        // Now it could be the one honest signer of a true receipt, with the other two behind or lying.
        local.kill(guardian(0)).unwrap();
        audit(&invite, 3, "too few guardians have reached position").await;
    });
}

#[test]
fn a_mint_that_has_halted_on_a_theft_is_audited_and_is_not_backed() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[9]).await;
        local.kill(Node::Reserve).unwrap();
        redeem(&member, &notes, 512).await;
        local.guardians().for_each(|node| local.kill(node).unwrap());
        local.start(Node::Reserve).unwrap();
        local.wait_until_ready(Node::Reserve).unwrap();
        crate::shell::Shell::new().succeed(&crate::reserve_copies::go_alone(local));
        rob(local, &member, Position(1), 512).await;
        local.guardians().for_each(|node| local.start(node).unwrap());
        for node in local.guardians() {
            let report = format!("/report/{}", Nonce([0; 32]));
            let reports = || http::get(&(local.url(node) + &report));
            let is_halted = |it: Status| matches!(it.phase, Phase::Halted { .. });
            wait_until(|| local.status(node).is_ok_and(is_halted) && reports().is_ok());
        }
        audit(&invite(local), 1, "Guardians have halted").await;
    });
}

/// The payout that the member waits for is as large as the theft, so the sums agree.
#[test]
fn a_theft_does_not_pass_for_the_payout_that_it_has_made_impossible() {
    with_federation(4, async |local, member| {
        bury_thefts(local).await;
        let notes = member.deposit(&[9]).await;
        rob(local, &member, Position(2), 512).await;
        redeem(&member, &notes, 512).await;
        audit(&invite(local), 1, "shortfall of 512.").await;
    });
}

/// The balance covers both payouts, and the second is as large as the theft.
#[test]
fn a_theft_does_not_pass_for_a_payout_that_is_under_way() {
    with_federation(4, async |local, member| {
        let gate = bury_thefts(local).await;
        let notes = member.deposit(&[0, 9, 10]).await;
        let closed = gate.write().await;
        redeem(&member, &notes[..1], 1).await;
        redeem(&member, &notes[1..2], 512).await;
        rob(local, &member, Position(2), 512).await;
        let open_later = async {
            sleep(Duration::from_secs(3)).await;
            drop(closed);
        };
        let invite = invite(local);
        tokio::join!(audit(&invite, 1, "shortfall of 512."), open_later);
    });
}

/// The thieves take the oldest redemption's name, and date it after the guardians' reports.
#[test]
fn a_payout_that_is_dated_in_the_future_does_not_vouch_for_those_behind_it() {
    with_federation(4, async |local, member| {
        let gate = bury_thefts(local).await;
        let notes = member.deposit(&[0, 9, 10]).await;
        let closed = gate.write().await;
        let oldest = member.draft(&[]).paying(payout(1)).spend(&notes[..1]);
        member.accepted(&oldest).await;
        redeem(&member, &notes[1..2], 512).await;
        rob(local, &member, Position(2), 512).await;
        // It goes to the mint's own account, so it leaves no gap. Fees would cover one too.
        let payout = Some(Payout { account: member.federation.account(), amount: Amount(1) });
        let (id, position) = (member.id(&oldest), Position(1 << 40));
        forge(local, &member, Acceptance { id, position, payout }).await;
        let open_later = async {
            sleep(Duration::from_secs(3)).await;
            drop(closed);
        };
        let invite = invite(local);
        tokio::join!(audit(&invite, 1, "shortfall of 512."), open_later);
    });
}

/// The same, but they wait until the audit has read the journal and has its reports.
#[test]
fn nor_does_one_that_is_slipped_in_while_the_audit_waits() {
    with_federation(4, async |local, member| {
        let gate = bury_thefts(local).await;
        let notes = member.deposit(&[0, 9, 10]).await;
        let closed = gate.write().await;
        let oldest = member.draft(&[]).paying(payout(1)).spend(&notes[..1]);
        member.accepted(&oldest).await;
        redeem(&member, &notes[1..2], 512).await;
        rob(local, &member, Position(2), 512).await;
        let payout = Some(Payout { account: member.federation.account(), amount: Amount(1) });
        let (id, position) = (member.id(&oldest), Position(1 << 40));
        let thieves = forge(local, &member, Acceptance { id, position, payout });
        // It is 511 or 512, since the 1 that is forged during the audit may show only in the next.
        audit_while_payouts_wait(closed, thieves, local, "it has a shortfall of 51").await;
    });
}

/// They make the larger payout themselves meanwhile, with a date that has it counted a second time.
#[test]
fn nor_one_that_makes_a_waiting_payout_under_a_later_date() {
    with_federation(4, async |local, member| {
        let gate = bury_thefts(local).await;
        let notes = member.deposit(&[0, 9, 10]).await;
        let closed = gate.write().await;
        redeem(&member, &notes[..1], 1).await;
        let owed = payout(512);
        let larger = member.draft(&[]).paying(owed).spend(&notes[1..2]);
        member.accepted(&larger).await;
        rob(local, &member, Position(2), 512).await;
        let (id, position, payout) = (member.id(&larger), Position(1 << 40), Some(owed));
        let thieves = forge(local, &member, Acceptance { id, position, payout });
        audit_while_payouts_wait(closed, thieves, local, "NOT backed").await;
    });
}

/// The same, at the worst moment: every report shows all paid, and every sum agrees.
#[test]
fn nor_if_that_payout_is_acknowledged_before_the_audit_has_a_report() {
    with_federation(4, async |local, member| {
        let gate = bury_thefts(local).await;
        let notes = member.deposit(&[9, 10]).await;
        let (closed, owed) = (gate.write().await, payout(512));
        let redemption = member.draft(&[]).paying(owed).spend(&notes[..1]);
        member.accepted(&redemption).await;
        rob(local, &member, Position(2), 512).await;
        let (id, position, payout) = (member.id(&redemption), Position(1 << 40), Some(owed));
        let thieves = async {
            forge(local, &member, Acceptance { id, position, payout }).await;
            drop(closed);
            for node in local.guardians() {
                wait_until(|| local.status(node).is_ok_and(|it| it.mark.position == Position(3)));
            }
        };
        audit_while_reports_wait_for(thieves, local, "NOT backed").await;
    });
}

/// It seems to pay for notes that are redeemed later, and takes nothing from the balance.
#[test]
fn a_forged_payout_to_the_mints_own_account_does_not_make_up_for_a_theft() {
    with_federation(4, async |local, member| {
        bury_thefts(local).await;
        member.deposit(&[9, 10]).await;
        rob(local, &member, Position(1), 512).await;
        let payout = Some(Payout { account: member.federation.account(), amount: Amount(512) });
        let fact = Acceptance { id: RequestId([7; 32]), position: Position(1 << 40), payout };
        audit_while_reports_wait_for(forge(local, &member, fact), local, "NOT backed").await;
    });
}

/// Has `thieves` act once the audit has read the journal, and before any guardian hears from it.
async fn audit_while_reports_wait_for(thieves: impl Future, local: &Local, saying: &str) {
    let (invite, mut rounds) = Rounds::serve(local).await;
    let act = async {
        rounds.hold_at(1).await;
        thieves.await;
        rounds.release();
    };
    tokio::join!(audit(&invite, 1, saying), act);
}

/// Has `thieves` act between the audit's first two rounds. Payouts wait until its fourth begins.
async fn audit_while_payouts_wait(
    closed: RwLockWriteGuard<'_, ()>,
    thieves: impl Future,
    local: &Local,
    saying: &str,
) {
    let (invite, mut rounds) = Rounds::serve(local).await;
    let mut has_acted = false;
    let act = async {
        rounds.hold_at(2).await;
        thieves.await;
        has_acted = true;
        rounds.hold_at(4).await;
        drop(closed);
        rounds.release();
        std::future::pending().await
    };
    tokio::select! {
        _ = audit(&invite, 1, saying) => {}
        () = act => {}
    }
    assert!(has_acted, "the audit did not wait");
}

/// Stands between an audit and the guardians, and holds back its calls for their reports.
struct Rounds {
    /// The nonce of each round so far.
    begun: watch::Receiver<BTreeSet<String>>,
    allowed: watch::Sender<usize>,
}

impl Rounds {
    async fn serve(local: &Local) -> (Invite, Self) {
        let (begin, begun) = watch::channel(BTreeSet::new());
        let (allowed, allowance) = watch::channel(0);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (mut charter, mut router) = (local.federation().charter().clone(), Router::new());
        for (number, guardian) in charter.guardians.iter_mut().enumerate() {
            let real = std::mem::replace(&mut guardian.url, format!("{url}/{number}"));
            let (begin, mut allowance) = (begin.clone(), allowance.clone());
            let pass = async move |method, extract::Path(page): extract::Path<String>, body| {
                if let Some(nonce) = page.strip_prefix("report/") {
                    begin.send_if_modified(|nonces| nonces.insert(nonce.to_owned()));
                    let round = begin.borrow().len();
                    drop(allowance.wait_for(|allowed| round <= *allowed).await);
                }
                pass_on(method, format!("{real}/{page}"), body).await
            };
            router = router.route(&format!("/{number}/{{*page}}"), any(pass));
        }
        (serve_file(local, charter, listener, router), Self { begun, allowed })
    }

    /// Lets the earlier rounds pass, and returns once this one has begun. They count from 1.
    async fn hold_at(&mut self, round: usize) {
        self.allowed.send_replace(round - 1);
        self.begun.wait_for(|nonces| nonces.len() >= round).await.unwrap();
    }

    fn release(&self) {
        self.allowed.send_replace(usize::MAX);
    }
}

async fn pass_on(method: Method, url: String, body: Bytes) -> (StatusCode, Bytes) {
    let http = harbormint_transport::http::tls::client_for([]).build().unwrap();
    let answer = http.request(method, url).body(body).send().await.unwrap();
    (answer.status(), answer.bytes().await.unwrap())
}

/// The thief takes the name of the member's redemption, for a payout of 1 to another account.
#[test]
fn a_theft_does_not_pass_for_a_payout_whose_name_the_thief_has_taken() {
    with_federation(4, async |local, member| {
        bury_thefts(local).await;
        let notes = member.deposit(&[9]).await;
        rob(local, &member, Position(2), 511).await;
        let request = member.draft(&[]).paying(payout(512)).spend(&notes);
        let payout = Some(Payout { account: Account([77; 32]), amount: Amount(1) });
        let id = member.id(&request);
        forge(local, &member, Acceptance { id, position: Position(2), payout }).await;
        let receipt = member.accepted(&request).await.receipt;
        assert_eq!(member.reserve.present(receipt).await, Ok(false));
        audit(&invite(local), 1, "shortfall of 512.").await;
    });
}

/// The ledger shows the payout only of its oldest unpaid redemption, and the thief names the next.
#[test]
fn a_shortfall_that_may_be_greater_is_not_stated_as_exact() {
    with_federation(4, async |local, member| {
        bury_thefts(local).await;
        let notes = member.deposit(&[9, 3]).await;
        rob(local, &member, Position(1), 100).await;
        redeem(&member, &notes[..1], 512).await;
        let request = member.draft(&[]).paying(payout(8)).spend(&notes[1..]);
        let payout = Some(Payout { account: Account([77; 32]), amount: Amount(8) });
        let id = member.id(&request);
        forge(local, &member, Acceptance { id, position: Position(3), payout }).await;
        member.accepted(&request).await;
        audit(&invite(local), 1, "shortfall of 100.\nThat sum is a lower bound").await;
    });
}

#[test]
fn a_true_payout_under_a_false_date_adds_nothing_to_a_shortfall() {
    with_federation(4, async |local, member| {
        let gate = bury_thefts(local).await;
        let notes = member.deposit(&[3, 9]).await;
        let _closed = gate.write().await;
        let request = member.draft(&[]).paying(payout(8)).spend(&notes[..1]);
        let fact = member.accepted(&request).await.receipt.fact;
        forge(local, &member, Acceptance { position: Position(1 << 40), ..fact }).await;
        rob(local, &member, Position(1), 100).await;
        let said = audit(&invite(local), 1, "shortfall of 100.").await;
        assert!(!said.contains("That sum"), "{said}");
    });
}
