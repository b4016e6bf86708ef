//! Guardians go back to snapshots that have their run files too, and the reserve loses its rows. So
//! they pass the gate, and only receipts can show what they have forgotten.

use std::{
    fs,
    ops::Range,
    path::PathBuf,
    process::{Command, Stdio},
    sync::Arc,
    time::{Duration, Instant},
};

use harbormint_client::Answer;
use harbormint_devnet::http;
use harbormint_guardian::Phase;
use harbormint_protocol::*;
use harbormint_testkit::local::{Layout, Local, Node, seeded};

use crate::{
    amended::carry,
    dashboard::until_shown,
    harness::{
        Folder, Member, PATIENCE, PROGRAM, guardian, lose_direct_client, payout, with_federation,
        with_new_member,
    },
    line::Heard,
    restart::restart,
    shell::{Shell, wait_until},
};

pub const GATEWAY: Node = Node::Gateway(0);

/// Nobody shows a receipt, so the lost spend is noticed only when the books run out.
#[test]
fn a_token_that_is_received_twice_closes_the_keyset_and_stops_no_guardian() {
    with_federation(7, async |local, _| {
        let (shell, invite) = (Shell::new(), invite(local));
        let wallet = |owner, line: &str| shell.wallet(owner, line);
        for owner in ["alice", "bob", "carol"] {
            wallet(owner, &format!("join {invite}")).unwrap();
        }
        wallet("alice", "faucet 120").unwrap();
        wallet("alice", "deposit 100").unwrap();
        let token = wallet("alice", "send 60").unwrap()["token"].as_str().unwrap().to_owned();
        back_up(local, "old");
        local.start_all().unwrap();
        wallet("bob", &format!("receive {token}")).unwrap();
        lose_gateway(local);
        restore(local, "old");
        local.start_all().unwrap();

        wallet("carol", &format!("receive {token}")).unwrap();
        wallet("bob", "redeem 60").unwrap();
        assert_eq!(wallet("carol", "redeem 60"), Err(204));
        assert_eq!(wallet("carol", "balance").unwrap()["balance"]["spendable"], 60);

        stop(local);
        local.start_all().unwrap();
        let keyset = local.federation().active_keyset().id();
        assert_eq!(local.settled_status().unwrap().closed, [keyset].into());
        let metrics = local.get(guardian(0), "/metrics").unwrap();
        assert!(metrics.contains("harbormint_closed_keysets 1"), "{metrics}");
        assert!(metrics.contains("harbormint_void_batches_total 0"), "{metrics}");
        assert!(log(local, guardian(0)).contains("a keyset is closed"));
        let status = shell.refuse(&format!("status {}", local.url(guardian(0))));
        assert!(status.contains("a keyset is closed"), "{status}");
        assert!([guardian(0), GATEWAY].iter().all(|node| local.get(*node, "/ready").is_err()));
        assert!(shell.refuse(&format!("audit {invite}")).contains("A keyset is closed"));

        // No note is issued, no deposit is stuck, and what is outstanding can be redeemed.
        let address = wallet("bob", "address").unwrap()["address"].as_str().unwrap().to_owned();
        assert_eq!(wallet("alice", &format!("lock 1 --to {address}")), Err(203));
        assert_eq!(wallet("alice", "deposit 20").unwrap()["operation"]["cashed_out"], 20);
        wallet("alice", "redeem 40").unwrap();
        local.settled_status().unwrap();
        assert_eq!(wallet("alice", "account").unwrap()["amount"], 60);

        // With new keys the mint serves again, and says so.
        carry(local, "--rotate-keys --notice 3s");
        wait_until(|| [guardian(0), GATEWAY].iter().all(|node| local.get(*node, "/ready").is_ok()));
        // The third link activates them. Until her gateway has it, Alice would ask for the old keys.
        wait_until(|| http::get(&(local.url(GATEWAY) + "/amendments/3")).is_ok());
        assert_eq!(wallet("alice", "deposit 20").unwrap()["balance"]["spendable"], 20);
        until_shown(local, &[], "works with new keys, after an overdraft");
    });
}

#[test]
fn a_payout_at_the_reserve_halts_all_until_the_right_disks_are_back() {
    with_federation(7, async |local, member| {
        let notes = member.deposit(&[3, 4]).await;
        back_up(local, "old");
        local.start_all().unwrap();
        redeem(local, &member, &notes[..1]).await;
        // The gateway forgets its receipt, so only the reserve has one.
        lose_gateway(local);
        back_up(local, "right");
        restore(local, "old");
        let before: Vec<_> = local.guardians().map(|node| log(local, node).len()).collect();
        start_guardians(local);
        wait_until_halted(local, 2);
        for (node, before) in local.guardians().zip(before) {
            assert!(!log(local, node)[before..].contains("live"), "{node} has served");
        }
        let status = Shell::new().refuse(&format!("status {}", local.url(guardian(0))));
        assert!(status.contains("has lost history"), "{status}");
        assert!(local.get(guardian(0), "/metrics").unwrap().contains("harbormint_halted 1"));

        // The halt outlasts a restart, with nobody to show the receipt again.
        let is_saved = |node| log(local, node).contains("the halt is saved");
        wait_until(|| local.guardians().all(is_saved));
        local.kill(Node::Reserve).unwrap();
        stop(local);
        start_guardians(local);
        wait_until_halted(local, 2);

        // Only another folder ends it. No ledger does while the proof is in the folder.
        stop(local);
        let proof = local.layout().root().join("proof");
        fs::rename(halt_folder(local, guardian(0)), &proof).unwrap();
        restore(local, "right");
        fs::rename(&proof, halt_folder(local, guardian(0))).unwrap();
        start_guardians(local);
        [Node::Reserve, GATEWAY].into_iter().for_each(|node| local.start(node).unwrap());
        assert_eq!(member.are_spent(&notes).await, [true, false]);
        member.reissue(&notes[1..]).await;
        assert!(matches!(local.status(guardian(0)).unwrap().phase, Phase::Halted { .. }));
    });
}

/// Step 4 of "Lost history" in `docs/recovering.md`.
#[test]
fn five_untouched_folders_lead_back_if_those_that_ran_beside_the_restored_are_emptied() {
    with_federation(7, async |local, member| {
        let notes = halt_five_beside_two(local, &member).await;
        put_back(local, 0..5, "right");
        empty(local, 5..7);
        start_guardians(local);
        let is_spoiled = || log(local, guardian(1)).contains("this disk is empty or old");
        wait_until(|| {
            is_spoiled() || local.guardians().all(|node| local.get(node, "/ready").is_ok())
        });
        assert!(!is_spoiled(), "a true folder was taken for old");
        assert_the_way_leads_back(local, &member, &notes).await;
    });
}

/// Six whole ledgers are left, but two of them lie beside the votes of the false history.
#[test]
fn four_untouched_folders_and_two_that_ran_beside_the_restored_lead_back() {
    with_federation(7, async |local, member| {
        let notes = halt_five_beside_two(local, &member).await;
        put_back(local, 1..5, "right");
        empty(local, 0..1);
        start_guardians(local);
        restart(local, 0, 2..7, "");
        assert_the_way_leads_back(local, &member, &notes).await;
    });
}

/// Guardians 0 to 4 go back to backups, vote on into a later term than the true history's, and halt.
/// Then 5 and 6 run beside them, on their true folders. Leaves all stopped, and returns two notes,
/// of which the true history has redeemed the first.
async fn halt_five_beside_two(local: &mut Local, member: &Member) -> Vec<OwnedNote> {
    let notes = member.deposit(&[3, 4]).await;
    back_up(local, "old");
    local.start_all().unwrap();
    redeem(local, member, &notes[..1]).await;
    lose_gateway(local);
    back_up(local, "right");
    let true_term = latest_term(local);

    local.kill(Node::Reserve).unwrap();
    put_back(local, 0..5, "old");
    (0..5).for_each(|number| local.start(guardian(number)).unwrap());
    (0..5).for_each(|number| local.wait_until_ready(guardian(number)).unwrap());
    let began = Instant::now();
    while latest_term(local) <= true_term {
        assert!(began.elapsed() < PATIENCE, "no term has ended");
        let leader = local.status(guardian(0)).unwrap().leader.filter(|leader| leader.0 < 5);
        let leader = leader.map_or(guardian(0), Node::Guardian);
        local.pause(leader).unwrap();
        // A quiet mint misses its leader only after 3 s.
        tokio::time::sleep(Duration::from_secs(4)).await;
        local.resume(leader).unwrap();
        tokio::time::sleep(Duration::from_millis(500)).await;
    }

    [Node::Reserve, GATEWAY].into_iter().for_each(|node| local.start(node).unwrap());
    wait_until(|| (0..5).all(|number| log(local, guardian(number)).contains("the halt is saved")));
    let marks = |local: &Local| {
        Vec::from_iter(
            (0..5).map(|it| local.status(guardian(it)).map(|it| (it.phase, it.mark)).ok()),
        )
    };
    wait_until(|| marks(local).iter().all(|it| matches!(it, Some((Phase::Halted { .. }, _)))));
    let halted = marks(local);

    // What the two hear meanwhile must not matter to the way back. Nor must it if any gives up.
    (5..7).for_each(|number| local.start(guardian(number)).unwrap());
    while (5..7).any(|number| local.status(guardian(number)).is_err())
        && local.take_ended().is_empty()
    {
        assert!(began.elapsed() < PATIENCE, "the two have not started");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(marks(local), halted, "they have ordered the lost request again");
    local.guardians().for_each(|node| _ = local.kill(node));
    notes
}

async fn assert_the_way_leads_back(local: &mut Local, member: &Member, notes: &[OwnedNote]) {
    assert_eq!(member.are_spent(notes).await, [true, false]);
    member.reissue(&notes[1..]).await;

    // Nothing of the false history is left to show at a later start.
    stop(local);
    local.start_all().unwrap();
    assert_eq!(member.are_spent(notes).await, [true, true]);
    local.settled_status().unwrap();
}

#[test]
fn a_gateway_shows_its_newest_receipt_before_a_note_is_spent_again() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[3]).await;
        back_up(local, "old");
        local.start_all().unwrap();
        member.reissue(&notes).await;
        restore(local, "old");
        start_guardians(local);
        wait_until_halted(local, 2);
        assert!(local.guardians().all(|node| local.status(node).unwrap().mark.position.0 == 1));
    });
}

/// The reserve is down, so the gateway's file has the only receipt of the redemption.
#[test]
fn a_gateway_that_is_restarted_too_shows_the_receipt_that_it_saved() {
    with_federation(4, async |local, member| {
        let file = local.layout().root().join("receipt");
        fs::write(&file, "what cannot be read stops no gateway").unwrap();
        local.command_line(GATEWAY).extend(["--receipt-file".into(), file.clone().into()]);
        local.kill(GATEWAY).unwrap();
        local.start_all().unwrap();
        let notes = member.deposit(&[3]).await;
        back_up(local, "old");
        local.start_all().unwrap();
        let receipt = redeem(local, &member, &notes).await;
        let saved = || decode::<ShownReceipt>(&fs::read(&file).unwrap());
        wait_until(|| saved().is_ok_and(|it| it.position() == receipt.fact.position));

        local.kill(GATEWAY).unwrap();
        local.kill(Node::Reserve).unwrap();
        restore(local, "old");
        start_guardians(local);
        local.start(GATEWAY).unwrap();
        wait_until_halted(local, 2);
        assert!(local.guardians().all(|node| local.status(node).unwrap().mark.position.0 == 1));
    });
}

#[test]
fn a_gateway_saves_its_receipt_without_being_told_to() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[3]).await;
        back_up(local, "old");
        local.start_all().unwrap();
        member.reissue(&notes).await;
        let saved = |file| decode::<ShownReceipt>(&fs::read(file).unwrap()).unwrap().position();
        wait_until(|| receipt_files(local).into_iter().map(saved).eq([Position(2)]));

        local.kill(GATEWAY).unwrap();
        restore(local, "old");
        start_guardians(local);
        local.start(GATEWAY).unwrap();
        wait_until_halted(local, 2);
    });
}

/// A pipe whose other end nobody opens is like a file on a hung disk.
#[test]
fn a_receipt_file_that_hangs_stops_no_gateway() {
    with_federation(4, async |local, member| {
        let [file, draft] = ["receipt", "receipt.new"].map(|it| local.layout().root().join(it));
        assert!(Command::new("mkfifo").args([&file, &draft]).status().unwrap().success());
        local.command_line(GATEWAY).extend(["--receipt-file".into(), file.into()]);
        local.kill(GATEWAY).unwrap();
        local.start_all().unwrap();
        let notes = member.deposit(&[3]).await;
        redeem(local, &member, &notes).await;
    });
}

#[test]
fn a_receipt_file_that_cannot_be_read_is_not_written_over() {
    with_federation(4, async |local, member| {
        let file = local.layout().root().join("receipt");
        std::os::unix::fs::symlink(&file, &file).unwrap();
        local.command_line(GATEWAY).extend(["--receipt-file".into(), (&file).into()]);
        local.kill(GATEWAY).unwrap();
        local.start_all().unwrap();
        let notes = member.deposit(&[3]).await;
        redeem(local, &member, &notes).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert!(file.is_symlink());
    });
}

/// Rights do not bind root, so a folder that is in the way stands for a file that may not be used.
#[test]
fn a_gateway_does_not_start_without_a_place_for_its_receipt_unless_told_to_keep_none() {
    with_federation(4, async |local, member| {
        local.kill(GATEWAY).unwrap();
        let (root, port) = (local.layout().root().to_owned(), local.ports().gateway(0).port());
        let default = format!("gateway-127.0.0.1-{port}.receipt");
        _ = fs::remove_file(root.join(&default));
        fs::create_dir(root.join(&default)).unwrap();
        let missing = root.join("missing/receipt").display().to_string();
        std::os::unix::fs::symlink("loop", root.join("loop")).unwrap();
        let [looped, long] = ["loop/receipt".into(), "x".repeat(300)]
            .map(|name: String| root.join(name).display().to_string());
        for (flags, file) in [
            (&[][..], &default),
            (&["--receipt-file", &missing], &missing),
            (&["--receipt-file", &looped], &looped),
            (&["--receipt-file", &long], &long),
        ] {
            let mut gateway = Command::new(PROGRAM);
            gateway.args(&*local.command_line(GATEWAY)).args(flags).stderr(Stdio::piped());
            let (mut gateway, began) = (gateway.spawn().unwrap(), Instant::now());
            while gateway.try_wait().unwrap().is_none() && began.elapsed() < PATIENCE {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            gateway.kill().unwrap();
            let output = gateway.wait_with_output().unwrap();
            let said = String::from_utf8(output.stderr).unwrap();
            assert!(output.status.code() == Some(1) && said.contains(file), "{said}");
            assert!(said.contains("--receipt-file"), "{said}");
        }

        local.command_line(GATEWAY).extend(["--receipt-file".into(), "none".into()]);
        local.start_all().unwrap();
        member.deposit(&[3]).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert!(!fs::exists("none").unwrap());
    });
}

#[test]
fn an_operator_shows_a_members_receipt() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[3]).await;
        back_up(local, "old");
        local.start_all().unwrap();
        let receipt = member.accepted(&member.replacing(&notes).spend(&notes)).await.receipt;
        let shell = Shell::new();
        fs::write(shell.path("receipt"), hex::encode(encode(&receipt))).unwrap();
        let federation = local.layout().federation();
        let show = format!("proof show receipt --federation {}", federation.display());
        assert!(shell.succeed(&show).contains("A quorum has seen the receipt, and serves"));

        lose_gateway(local);
        restore(local, "old");
        local.start_all().unwrap();
        shell.refuse(&show);
        wait_until_halted(local, 2);
    });
}

#[test]
fn images_that_have_only_moved_the_pin_do_not_shut_the_true_folders_out() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[3]).await;
        // A start orders any second copy of it that waits in a lane. The images must not.
        stop(local);
        local.start_all().unwrap();
        back_up(local, "old");
        local.start_all().unwrap();
        member.reissue(&notes).await;
        lose_gateway(local);
        back_up(local, "right");
        restore(local, "old");
        local.start_all().unwrap();
        let pin = local.settled_status().unwrap().pin;
        member.transfer(Amount(1)).await;
        wait_until(|| local.guardians().all(|node| local.status(node).unwrap().pin != pin));

        stop(local);
        crate::gate::load(local, 0..4, "right");
        // Their run files name the images' votes.
        crate::gate::reboot(local, 0..4);
        local.start_all().unwrap();
        assert_eq!(member.are_spent(&notes).await, [true]);
    });
}

/// Epochs are so short that the records lie in many segments.
#[test]
fn a_members_lost_receipt_halts_the_mint_however_late_and_no_other_does() {
    let rules = EpochRules { blocks_max: 2, segment_entries_min: 1, ..EpochRules::default() };
    let (folder, shell) = (Folder::new(), Shell::new());
    let layout = Layout::new(folder.path());
    let local = &mut seeded(PROGRAM.as_ref(), layout, 4, |it| it.epochs = rules).unwrap();
    let federation = local.layout().federation();
    let show = |receipt: &Receipt| {
        fs::write(shell.path("receipt"), hex::encode(encode(receipt))).unwrap();
        format!("proof show receipt --federation {}", federation.display())
    };
    let (mut notes, mut receipts) = (Vec::new(), Vec::new());
    with_new_member(local, async |local, member| {
        notes = member.deposit(&[3, 4, 5]).await;
        for is_lost in [false, true] {
            if is_lost {
                back_up(local, "old");
                local.start_all().unwrap();
            }
            let note = &notes[usize::from(is_lost)..][..1];
            receipts.push(member.accepted(&member.replacing(note).spend(note)).await.receipt);
        }
        lose_gateway(local);
        restore(local, "old");
    });
    with_new_member(local, async |local, member| {
        let mut notes = notes.split_off(1);
        for _ in 0..8 {
            notes = member.reissue(&notes).await;
        }
        assert!(shell.succeed(&show(&receipts[0])).contains("and serves"));
        shell.refuse(&show(&receipts[1]));
        wait_until_halted(local, receipts[1].fact.position.0);
    });
}

#[test]
fn a_halt_for_a_members_receipt_stays_on_another_history() {
    assert_the_halt_stays_on("other");
}

#[test]
fn a_halt_for_a_members_receipt_stays_though_its_request_is_replayed_at_the_same_position() {
    assert_the_halt_stays_on("replayed");
}

fn assert_the_halt_stays_on(history: &str) {
    with_federation(4, async |local, member| {
        halt_one_and_start_on(local, &member, history).await;
        let phase = local.status(guardian(0)).unwrap().phase;
        assert_eq!(phase, Phase::Halted { receipt_position: Position(2) });
        assert!(local.get(guardian(0), "/ready").is_err());
        assert!(!log(local, guardian(0)).contains("the halt is over"));
    });
}

/// A member's receipt comes without its summary, so the ledger has no key to look it up by.
#[test]
fn a_halt_for_a_members_receipt_ends_with_a_restart() {
    with_federation(4, async |local, member| {
        let notes = halt_one_and_start_on(local, &member, "right").await;
        restart(local, 0, 0..3, "--without 0");
        assert!(log(local, guardian(0)).contains("the halt is over"), "it stays halted");
        local.kill(guardian(1)).unwrap();
        assert_eq!(member.are_spent(&notes).await, [true, false]);
    });
}

/// Guardian 0 keeps a halt for a receipt of the "right" history, and has had time to think again.
/// The "other" history has the same request one place later, and the "replayed" one in its place.
async fn halt_one_and_start_on(
    local: &mut Local,
    member: &Member,
    history: &str,
) -> Vec<OwnedNote> {
    let notes = member.deposit(&[3, 4]).await;
    back_up(local, "old");
    local.start_all().unwrap();
    let lost = member.replacing(&notes[..1]).spend(&notes[..1]);
    let receipt = member.accepted(&lost).await.receipt;
    lose_gateway(local);
    back_up(local, "right");

    restore(local, "old");
    local.start_all().unwrap();
    if history == "replayed" {
        member.accepted(&lost).await;
    }
    member.reissue(&notes[1..]).await;
    member.accepted(&lost).await;
    lose_gateway(local);
    back_up(local, if history == "right" { "other" } else { history });

    restore(local, "old");
    local.start_all().unwrap();
    let mut line = member.line(GuardianId(0)).await;
    line.tell(Query::Show(Box::new(receipt.into()))).await;
    wait_until(|| log(local, guardian(0)).contains("the halt is saved"));
    stop(local);
    let proof = local.layout().root().join("proof");
    fs::rename(halt_folder(local, guardian(0)), &proof).unwrap();

    restore(local, history);
    copy(proof, halt_folder(local, guardian(0)));
    start_guardians(local);
    let end = Position(if history == "right" { 2 } else { 3 });
    wait_until(|| local.status(guardian(0)).is_ok_and(|status| status.mark.position >= end));
    if history == "other" {
        wait_until_halted(local, 2);
    } else {
        wait_until(|| local.get(guardian(1), "/ready").is_ok());
    }
    tokio::time::sleep(Duration::from_secs(5)).await;
    notes
}

#[test]
fn a_receipt_that_reached_no_guardian_gets_no_all_clear() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[3]).await;
        let receipt = redeem(local, &member, &notes).await;
        let shell = Shell::new();
        fs::write(shell.path("receipt"), hex::encode(encode(&receipt))).unwrap();
        let mut file = fs::read_to_string(local.layout().federation()).unwrap();
        for guardian in &local.federation().charter().guardians {
            file = file.replace(&format!("\"{}\"", guardian.client_address), "\"127.0.0.1:1\"");
        }
        fs::write(shell.path("cut-off.json"), file).unwrap();
        let said = shell.fail("proof show receipt --federation cut-off.json");
        assert!(said.contains("no quorum"), "{said}");
    });
}

/// The reserve is down while the ledger passes the lost payout's position with other requests.
#[test]
fn another_history_is_proof_at_once_and_one_guardian_tells_the_others() {
    with_federation(4, async |local, member| {
        let mut notes = member.deposit(&[3, 4]).await;
        back_up(local, "old");
        local.start_all().unwrap();
        let receipt = redeem(local, &member, &[notes.remove(0)]).await;
        lose_gateway(local);
        local.kill(Node::Reserve).unwrap();
        restore(local, "old");
        start_guardians(local);
        local.start(GATEWAY).unwrap();
        for _ in 0..3 {
            notes = member.reissue(&notes).await;
        }
        wait_until(|| local.status(guardian(1)).unwrap().mark.position.0 == 4);

        let mut line = member.line(GuardianId(1)).await;
        assert_eq!(line.ask(Query::Show(Box::new(receipt.into()))).await, Heard::HangUp);
        wait_until_halted(local, 2);
    });
}

/// The reserve is down, and a member sends the lost redemption again. The spend before it stays lost.
#[test]
fn a_redemption_that_is_accepted_again_does_not_pass_for_the_lost_one() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[3, 4]).await;
        back_up(local, "old");
        local.start_all().unwrap();
        member.reissue(&notes[1..]).await;
        let request: Arc<_> = member.draft(&[]).paying(payout(8)).spend(&notes[..1]);
        let receipt = member.accepted(&request).await.receipt;
        lose_gateway(local);
        local.kill(Node::Reserve).unwrap();
        restore(local, "old");
        start_guardians(local);
        local.start(GATEWAY).unwrap();
        member.accepted(&request).await;
        member.reissue(&notes[1..]).await;
        wait_until(|| local.status(guardian(1)).unwrap().mark.position.0 == 3);

        let mut line = member.line(GuardianId(1)).await;
        line.tell(Query::Show(Box::new(receipt.into()))).await;
        let ping = Query::Check { nonce: Nonce([0; 32]), serials: Vec::new() };
        assert_eq!(line.ask(ping).await, Heard::HangUp);
        wait_until_halted(local, 3);
    });
}

#[test]
fn true_receipts_and_forged_ones_halt_nobody_who_is_merely_behind() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[3, 4]).await;
        let request = member.replacing(&notes[..1]).spend(&notes[..1]);
        let receipt = member.accepted(&request).await.receipt;
        let with = |request: &Request| ShownReceipt {
            seatings: Vec::new(),
            receipt: receipt.clone(),
            summary: Some(request.summary()),
        };
        let moved = |position| {
            let mut shown = with(&request);
            shown.receipt.fact.position = Position(position);
            shown
        };
        let other = member.replacing(&notes[1..]).spend(&notes[1..]);
        for shown in [with(&request), with(&other), moved(1), moved(99), receipt.clone().into()] {
            for id in local.federation().guardian_ids() {
                let mut line = member.line(id).await;
                line.tell(Query::Show(Box::new(shown.clone()))).await;
                assert_eq!(line.drain().await, []);
            }
        }

        // A live guardian wakes up to a receipt that is ahead of it.
        let mut line = member.line(GuardianId(3)).await;
        local.pause(guardian(3)).unwrap();
        let fresh = member.deposit(&[2]).await;
        let ahead = member.accepted(&member.replacing(&fresh).spend(&fresh)).await.receipt;
        line.tell(Query::Show(Box::new(ahead.into()))).await;
        local.resume(guardian(3)).unwrap();
        assert_eq!(line.drain().await, []);

        // One guardian misses a payout. It then hears of it from the reserve, while only one
        // of those who know is there to ask.
        local.kill(guardian(3)).unwrap();
        redeem(local, &member, &notes[1..]).await;
        local.kill(guardian(1)).unwrap();
        local.pause(guardian(2)).unwrap();
        local.start(guardian(3)).unwrap();
        wait_until(|| local.status(guardian(3)).is_ok());
        std::thread::sleep(Duration::from_secs(1));
        local.resume(guardian(2)).unwrap();
        local.start_all().unwrap();
        member.deposit(&[1]).await;
        assert!(local.guardians().all(|node| !log(local, node).contains("halting")));
    });
}

#[test]
fn a_reserve_that_hangs_keeps_no_guardian_from_serving() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[3]).await;
        local.pause(Node::Reserve).unwrap();
        stop(local);
        start_guardians(local);
        let notes = member.reissue(&notes).await;
        local.resume(Node::Reserve).unwrap();
        redeem(local, &member, &notes).await;
    });
}

/// Returns once the reserve has paid.
async fn redeem(local: &mut Local, member: &Member, notes: &[OwnedNote]) -> Receipt {
    let amount = notes.iter().map(|owned| owned.note.denomination.amount().0).sum();
    let request: Arc<_> = member.draft(&[]).paying(payout(amount)).spend(notes);
    let Answer::Issued(issued) = member.submit(&request).await else { panic!("it was refused") };
    local.settled_status().unwrap();
    issued.receipt
}

/// Leaves the guardians stopped, as does [`restore`].
fn back_up(local: &mut Local, name: &str) {
    local.settled_status().unwrap();
    stop(local);
    for folder in local.guardians().flat_map(|node| folders(local, node)) {
        image(folder.clone(), folder.with_extension(name));
    }
}

fn folders(local: &Local, node: Node) -> impl Iterator<Item = PathBuf> + use<> {
    [local.layout().data(node)].into_iter().chain(local.run_folder(node))
}

fn restore(local: &mut Local, name: &str) {
    stop(local);
    put_back(local, 0..local.federation().n() as u8, name);
}

fn put_back(local: &mut Local, numbers: Range<u8>, name: &str) {
    change_reserve(local, "DELETE FROM guardian_rows");
    for folder in numbers.flat_map(|number| folders(local, guardian(number))) {
        fs::remove_dir_all(&folder).unwrap();
        image(folder.with_extension(name), folder);
    }
}

/// Changes the reserve's database while it is stopped.
pub fn change_reserve(local: &mut Local, statement: &str) {
    let was_running = local.pid(Node::Reserve).is_some();
    if was_running {
        local.kill(Node::Reserve).unwrap();
    }
    let database = local.layout().data(Node::Reserve).join("reserve.sqlite");
    // This stands for an earlier state, and not for damage, so the reserve sums its tables anew.
    let change = format!("{statement}; DELETE FROM row_sums");
    rusqlite::Connection::open(database).unwrap().execute_batch(&change).unwrap();
    if was_running {
        local.start(Node::Reserve).unwrap();
        local.wait_until_ready(Node::Reserve).unwrap();
    }
}

pub fn empty(local: &Local, numbers: Range<u8>) {
    numbers.for_each(|number| fs::remove_dir_all(local.layout().data(guardian(number))).unwrap());
}

/// The latest that any guardian has ever begun.
fn latest_term(local: &Local) -> u64 {
    let logs: String = local.guardians().map(|node| log(local, node)).collect();
    let terms = logs.split("a new term begins term=").skip(1);
    terms.filter_map(|rest| rest.split(' ').next()?.parse().ok()).max().unwrap_or(0)
}

/// Stops the gateway, and takes the receipt that it has saved. No client remembers this history.
pub fn lose_gateway(local: &mut Local) {
    lose_direct_client();
    local.kill(GATEWAY).unwrap();
    receipt_files(local).into_iter().for_each(|file| fs::remove_file(file).unwrap());
}

fn receipt_files(local: &Local) -> Vec<PathBuf> {
    let files = fs::read_dir(local.layout().root()).unwrap().map(|file| file.unwrap().path());
    files.filter(|file| file.extension().is_some_and(|it| it == "receipt")).collect()
}

pub fn copy(from: PathBuf, to: PathBuf) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Stands in for a disk image of a guardian: a hard link keeps the anchor's inode and time of birth.
pub fn image(from: PathBuf, to: PathBuf) {
    copy(from.clone(), to.clone());
    for anchor in fs::read_dir(from.join("anchor")).into_iter().flatten().flatten() {
        let place = to.join("anchor").join(anchor.file_name());
        fs::remove_file(&place).and_then(|()| fs::hard_link(anchor.path(), place)).unwrap();
    }
}

fn stop(local: &mut Local) {
    for node in local.guardians() {
        if local.pid(node).is_some() {
            local.kill(node).unwrap();
        }
    }
}

fn start_guardians(local: &mut Local) {
    local.guardians().for_each(|node| local.start(node).unwrap());
}

pub fn wait_until_halted(local: &Local, position: u64) {
    let halted = Phase::Halted { receipt_position: Position(position) };
    for node in local.guardians() {
        wait_until(|| local.status(node).is_ok_and(|status| status.phase == halted));
        assert!(local.get(node, "/ready").is_err());
    }
}

fn halt_folder(local: &Local, node: Node) -> PathBuf {
    local.layout().data(node).join("halt")
}

fn invite(local: &Local) -> Invite {
    Invite::new(local.federation(), vec![local.url(GATEWAY)])
}

pub fn log(local: &Local, node: Node) -> String {
    fs::read_to_string(local.layout().log(node)).unwrap()
}
