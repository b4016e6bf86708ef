//! Operators reopen a mint with `harbormint recover`, by "A signed restart" in `docs/recovering.md`.
//!
//! A V-number names the wrong variant of the rules, in `lab/models`, that a story refutes.

use std::{
    io::{BufRead, BufReader, Lines},
    ops::Range,
    process::{ChildStdout, Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use harbormint_client::{Issued, Mint};
use harbormint_guardian::{FreshnessSource, Phase, Wait};
use harbormint_guardian_server::secrets::read_keys;
use harbormint_protocol::{
    Approval, Attested, Carried, EpochRules, GuardianId, Invite, Motion, Nonce, OwnedNote, Proof,
    Query, Request, Restart, Statement, encode,
};
use harbormint_reserve::{Board, HttpReserve, TipKeeper};
use harbormint_seeds as seeds;
use harbormint_testkit::local::{Local, Node};
use tokio::{task::JoinHandle, time::sleep};

use crate::{
    audit::{audit, invite},
    backups::{GATEWAY, change_reserve, copy, empty, log, lose_gateway},
    gate::{assert_closed, load, reboot, save, secure, start, stop, wait_at_gate},
    harness::{
        Member, PATIENCE, PROGRAM, guardian, issued, payout, persist, with_federation, with_rules,
    },
    shell::{Running, Shell, wait_until},
};

/// An empty guardian needs a checkpoint, its segments and some blocks.
const SHORT_EPOCHS: EpochRules =
    EpochRules { blocks_max: 5, batch_bytes_max: 1 << 20, segment_entries_min: 10 };

#[test]
fn three_disks_of_seven_are_lost_under_load() {
    lose_under_load(3);
}

/// The three that are left include a signer of every receipt, whether or not a row holds it.
#[test]
fn four_disks_of_seven_are_lost_under_load() {
    lose_under_load(4);
}

fn lose_under_load(count: u8) {
    with_rules(7, SHORT_EPOCHS, async |local, member| {
        let traffic = Traffic::start(&member).await;
        pass_epochs(local, 6, 3);
        stop(local, 0..7);
        lose(local, 0..count);
        start(local, 0..7);
        restart(local, 0, 0..5, "");
        pass_epochs(local, 0, 2);
        traffic.check(local, &member).await;
    });
}

#[test]
fn six_disks_of_seven_are_lost_and_then_six_again() {
    with_rules(7, SHORT_EPOCHS, async |local, member| {
        let mut history = History::begin(&member).await;
        for (era, lost) in [0..6, 1..7].into_iter().enumerate() {
            history.extend(&member, 17).await;
            secure(local, &member).await;
            let before = local.settled_status().unwrap().mark;
            lose(local, lost.clone());
            start(local, lost.clone());
            assert_closed(local, &member, lost, &history.spent).await;
            restart(local, era, 1..6, "--accept-risk");
            assert_eq!(local.settled_status().unwrap().mark, before);
            history.check(&member).await;
        }
        member.accepted(&member.draft(&[]).paying(payout(8)).spend(&history.notes)).await;
        local.settled_status().unwrap();
        let invite = Invite::new(local.federation(), vec![local.url(GATEWAY)]);
        Shell::new().succeed(&format!("audit {invite}"));
    });
}

/// The backups look whole, and only the rows know better.
#[test]
fn a_restart_below_the_rows_is_refused_and_the_true_folders_still_reopen_the_mint() {
    with_federation(4, async |local, member| {
        let mut history = History::begin(&member).await;
        stop(local, 0..4);
        save(local, 0..4, "old");
        start(local, 0..4);
        history.extend(&member, 1).await;
        local.start_all().unwrap();
        secure(local, &member).await;
        stop(local, 0..4);
        save(local, 0..4, "true");
        load(local, 0..4, "old");
        start(local, 0..4);
        insist(local, 0, "", "every ledger above is short of that").unwrap();
        for operator in 0..4 {
            insist(local, operator, "restart 0 --accept-loss", "not sealed yet").unwrap_err();
        }
        local.kill(Node::Reserve).unwrap();
        insist(local, 0, "seal 0", "without the reserve").unwrap_err();
        stop(local, 0..4);
        load(local, 0..4, "true");
        local.start_all().unwrap();
        history.check(&member).await;

        // Operators who have sealed the backups have lost nothing yet.
        stop(local, 0..4);
        save(local, 0..4, "truer");
        load(local, 0..4, "old");
        start(local, 0..4);
        (0..3).for_each(|operator| drop(insist(local, operator, "seal 0", "Signed").unwrap()));
        for operator in 0..4 {
            let step = "restart 0 --accept-risk";
            insist(local, operator, step, "no ledger reaches the reserve's rows").unwrap_err();
        }
        stop(local, 0..4);
        load(local, 0..4, "truer");
        start(local, 0..4);
        restart(local, 0, 0..3, "");
        history.check(&member).await;
    });
}

/// V2 and V3.
#[test]
fn fewer_than_t_operators_close_nothing_and_a_seal_that_was_left_can_be_finished() {
    with_federation(4, async |local, member| {
        let mut history = History::begin(&member).await;
        for (operator, step) in [(0, "seal 0"), (1, "seal 0"), (0, "withdraw"), (2, "seal 0")] {
            recover(local, operator, step).unwrap();
        }
        insist(local, 3, "", "2 of the 3 approvals that it needs: 1, 2.").unwrap();
        insist(local, 3, "seal 1", "the mint is in era 0").unwrap_err();
        stop(local, 0..4);
        reboot(local, 0..4);
        local.start_all().unwrap();
        history.extend(&member, 1).await;

        // V4: folders from before the seal open neither on the rows nor on their run files.
        stop(local, 0..4);
        save(local, 0..4, "unsealed");
        start(local, 0..4);
        insist(local, 3, "seal 0", "Era 0 is sealed").unwrap();
        wait_at_gate(local, 0..4, |wait| wait == Wait::Restart);
        assert!(member.reserve.rows().await.unwrap().is_frozen);
        stop(local, 0..3);
        load(local, 0..3, "unsealed");
        local.kill(Node::Reserve).unwrap();
        stop(local, 3..4);
        start(local, 0..3);
        assert_closed(local, &member, 0..3, &history.spent).await;

        local.start(Node::Reserve).unwrap();
        start(local, 3..4);
        restart(local, 0, 0..4, "");
        history.check(&member).await;
    });
}

/// Receipts are made until the very moment at which each guardian seals.
#[test]
fn an_open_mint_is_restarted_twice_under_load_and_loses_nothing() {
    with_rules(4, SHORT_EPOCHS, async |local, member| {
        let traffic = Traffic::start(&member).await;
        (0..2).for_each(|era| restart(local, era, 0..3, ""));
        pass_epochs(local, 0, 2);
        traffic.check(local, &member).await;
    });
}

#[test]
fn every_server_is_killed_after_each_step_of_each_operator() {
    with_rules(4, SHORT_EPOCHS, async |local, member| {
        let traffic = Traffic::start(&member).await;
        pass_epochs(local, 3, 2);
        lose(local, 0..2);
        start(local, 0..2);
        for (step, outcome) in [("seal 0", "Era 0 is sealed"), ("restart 0", "Era 1 has begun")] {
            let before = member.reserve.minutes().await.unwrap().eras;
            let mut commands = [None, None, None];
            for operator in (0..3).cycle() {
                drop(commands[usize::from(operator)].take());
                commands[usize::from(operator)] = Some(sign_and_wait(local, operator, step));
                for _ in 0..3 {
                    sleep(Duration::from_millis(seeds::random::<u64>() % 300)).await;
                    let servers = local.guardians().chain([Node::Reserve]);
                    servers.for_each(|node| local.restart(node).unwrap());
                }
                let signed_again = async {
                    loop {
                        let Ok(minutes) = member.reserve.minutes().await else { continue };
                        let has_all = minutes.approvals.len() == commands.iter().flatten().count();
                        if has_all || minutes.eras != before {
                            return minutes.eras;
                        }
                    }
                };
                if tokio::time::timeout(PATIENCE, signed_again).await.unwrap() != before {
                    break;
                }
            }
            for (Running(command), said) in commands.iter_mut().flatten() {
                assert!(said.any(|line| line.unwrap().contains(outcome)));
                assert!(command.wait().unwrap().success());
            }
            local.wait_until_ready(Node::Reserve).unwrap();
        }
        local.start_all().unwrap();
        traffic.check(local, &member).await;
    });
}

/// V5 and V6.
#[test]
fn backups_from_before_a_restart_revive_nothing_and_late_guardians_need_no_reserve() {
    with_rules(4, SHORT_EPOCHS, async |local, member| {
        let mut history = History::begin(&member).await;
        stop(local, 0..4);
        save(local, 0..4, "old");
        start(local, 0..3);
        restart(local, 0, 0..3, "--without 3");
        history.extend(&member, 12).await;

        local.kill(Node::Reserve).unwrap();
        let late: fn(&mut Local) = |_| ();
        for mishap in [late, |local| lose(local, 3..4), |local| load(local, 3..4, "old")] {
            stop(local, 3..4);
            mishap(local);
            start(local, 3..4);
            local.wait_until_ready(guardian(3)).unwrap();
            stop(local, 0..1);
            history.extend(&member, 1).await;
            start(local, 0..1);
            local.wait_until_ready(guardian(0)).unwrap();
        }

        // The guardians remind a reserve that has forgotten the restart.
        local.start_all().unwrap();
        change_reserve(local, "DELETE FROM eras");
        local.start_all().unwrap();
        while member.reserve.minutes().await.unwrap().eras.restarts().count() == 0 {
            sleep(Duration::from_millis(20)).await;
        }

        stop(local, 0..4);
        save(local, 0..4, "true");
        load(local, 0..4, "old");
        lose_gateway(local);
        start(local, 0..4);
        assert_closed(local, &member, 0..4, &history.spent[..1]).await;
        stop(local, 0..4);
        load(local, 0..4, "true");
        local.start_all().unwrap();
        history.check(&member).await;
    });
}

/// The restarts between the first and the last are made up, and end at one block.
#[test]
fn more_eras_than_fit_a_message_are_learnt_from_peers_and_sealed() {
    with_federation(4, async |local, member| {
        let mut history = History::begin(&member).await;
        restart(local, 0, 0..3, "");
        let mut eras = member.reserve.minutes().await.unwrap().eras;
        let (federation, first) = (&member.federation, *eras.restarts().next().unwrap());
        let reserve =
            harbormint_reserve_server::identity(&local.layout().data(Node::Reserve)).unwrap();
        let read = |id| (id, read_keys(&local.layout().keys(Node::Guardian(id)), None).unwrap().1);
        let keys = Vec::from_iter(federation.guardian_ids().map(read));
        for _ in 1..120 {
            let previous = eras.current();
            for motion in [Motion::Seal(previous), Motion::Restart(Restart { previous, ..first })] {
                let approvals = Vec::from_iter(keys.iter().map(|(id, keys)| {
                    Approval::sign(&keys.identity, federation.id(), *id, 0, Some(motion.clone()))
                }));
                let carried = Carried::of(federation, &approvals).unwrap();
                eras = eras.resolve(&reserve, federation.id(), carried).unwrap();
            }
        }
        assert!(encode(&eras).len() > 64 << 10);
        let has_followed = |local: &Local, it| log(local, guardian(it)).contains("new era era=120");
        stop(local, 3..4);
        member.reserve.remind(eras).await.unwrap();
        wait_until(|| (0..3).all(|it| has_followed(local, it)));
        local.kill(Node::Reserve).unwrap();
        start(local, 3..4);
        wait_until(|| has_followed(local, 3));

        local.start_all().unwrap();
        history.extend(&member, 1).await;
        restart(local, 120, 0..3, "");
        history.check(&member).await;
    });
}

/// The reserve is down, so no row holds the last receipts. Their only ledger turns up too late.
#[test]
fn a_loss_beyond_the_rows_halts_the_new_era_until_the_operators_accept_it() {
    with_rules(4, SHORT_EPOCHS, async |local, member| {
        let mut kept = History::begin(&member).await;
        let mut lost = History::begin(&member).await;
        secure(local, &member).await;
        local.kill(Node::Reserve).unwrap();
        let height = |node| local.status(node).unwrap().height;
        let secured = local.guardians().map(height).max().unwrap();
        wait_until(|| height(guardian(0)) >= secured);
        stop(local, 0..1);
        lost.extend(&member, 12).await;
        wait_until(|| local.status(guardian(3)).is_ok_and(|it| it.certified_epoch >= 2));
        lose_gateway(local);
        stop(local, 1..4);
        lose(local, 1..3);
        local.start(Node::Reserve).unwrap();
        start(local, 0..3);
        restart(local, 0, 0..3, "--accept-risk --without 3");

        let receipt = lost.served.last().unwrap().1.receipt.clone();
        let show = Query::Show(Box::new(receipt.clone().into()));
        let mut line = member.line(GuardianId(0)).await;
        line.tell(show.clone()).await;
        let is_halted = |node| matches!(local.status(node).unwrap().phase, Phase::Halted { .. });
        wait_until(|| (0..3).map(guardian).all(is_halted));
        (0..3).for_each(|operator| drop(recover(local, operator, "seal 1").unwrap()));
        insist(local, 0, "restart 1 --without 3", "add `--accept-loss`").unwrap_err();
        restart(local, 1, 0..3, "--accept-loss --without 3");

        start(local, 3..4);
        local.start_all().unwrap();
        for id in local.federation().guardian_ids() {
            let mut line = member.line(id).await;
            line.tell(show.clone()).await;
            assert_eq!(line.drain().await, []);
        }
        for aside in ["damaged-checkpoints", "damaged-ordering-log", "damaged-ordering-votes"] {
            assert!(local.layout().data(guardian(3)).join(aside).is_dir(), "{aside}");
        }
        stop(local, 0..1);
        kept.extend(&member, 12).await;
        kept.check(&member).await;
        assert!(kept.served[0].1.receipt.fact.position > receipt.fact.position);
        assert!(!log(local, guardian(3)).contains("halting"));
        local.wait_until_ready(GATEWAY).unwrap();
    });
}

/// The reserve is down during the spend, so only the run files know of it. The seal empties them.
#[test]
fn a_loss_that_only_the_run_files_show_is_told_to_the_operators() {
    with_federation(4, async |local, member| {
        let mut history = History::begin(&member).await;
        local.kill(Node::Reserve).unwrap();
        stop(local, 0..4);
        save(local, 0..4, "old");
        start(local, 0..4);
        history.extend(&member, 1).await;
        local.guardians().for_each(|node| local.wait_until_ready(node).unwrap());
        local.settled_status().unwrap();
        stop(local, 0..4);
        save(local, 3..4, "true");
        load(local, 0..4, "old");
        start(local, 0..4);
        local.start(Node::Reserve).unwrap();
        (0..3).for_each(|operator| drop(insist(local, operator, "seal 0", "Signed").unwrap()));
        insist(local, 0, "restart 0", "has answered from block").unwrap_err();

        stop(local, 3..4);
        load(local, 3..4, "true");
        start(local, 3..4);
        restart(local, 0, 0..3, "");
        history.check(&member).await;
    });
}

/// V9 and VA. No machine reboots, so the run files are the only witnesses of the new era.
#[test]
fn run_files_of_a_later_era_hold_back_backups_though_the_reserve_went_back_too() {
    with_federation(4, async |local, member| {
        let mut history = History::begin(&member).await;
        stop(local, 0..4);
        save(local, 0..4, "old");
        start(local, 0..4);
        restart(local, 0, 0..3, "");
        history.extend(&member, 1).await;
        local.settled_status().unwrap();
        lose_gateway(local);

        // The reserve goes back to just after the restart, and then to before it.
        for table in ["guardian_rows", "eras"] {
            stop(local, 0..4);
            load(local, 0..4, "old");
            change_reserve(local, &format!("DELETE FROM {table}"));
            start(local, 0..4);
            wait_at_gate(local, 0..4, |wait| match table {
                "eras" => wait == Wait::LaterEra,
                _ => matches!(wait, Wait::Block { witness: FreshnessSource::RunFile, .. }),
            });
            assert_closed(local, &member, 0..4, &history.spent).await;
        }
    });
}

/// The reserve that turns up has a payout of the lost history, and lacks one of the new era.
#[test]
fn a_payout_that_was_written_off_hides_no_shortfall_from_an_adoption() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[3, 4]).await;
        stop(local, 0..4);
        save(local, 0..4, "old");
        swap_reserve(local, "old", "old");
        member.accepted(&member.draft(&[]).paying(payout(16)).spend(&notes[1..])).await;
        local.settled_status().unwrap();

        lose_gateway(local);
        stop(local, 0..4);
        load(local, 0..4, "old");
        reboot(local, 0..4);
        swap_reserve(local, "true", "old");
        restart(local, 0, 0..3, "--accept-loss");
        member.accepted(&member.draft(&[]).paying(payout(8)).spend(&notes[..1])).await;
        local.settled_status().unwrap();

        // It holds 8, and must cover a note of 16 and pay the 8 again.
        swap_reserve(local, "new", "true");
        let said = insist(local, 0, "adopt", "at the reserve lacks").unwrap_err();
        assert!(said.contains("lacks 16,"), "{said}");
    });
}

/// All go back to backups, so the spend is lost, whether or not the operators know and accept that.
#[test]
fn what_honest_guardians_said_before_and_after_a_loss_is_no_proof_against_them() {
    for flags in ["--accept-loss", ""] {
        with_federation(4, async |local, member| {
            let notes = member.deposit(&[3]).await;
            let serials = vec![notes[0].note.serial];
            let quorum = member.quorum();
            let read = || persist(|| quorum.check(Nonce(seeds::random()), serials.clone()));
            secure(local, &member).await;
            lose_gateway(local);
            local.kill(Node::Reserve).unwrap();
            stop(local, 0..4);
            save(local, 0..4, "old");
            start(local, 0..4);

            // This client ends before the restart, or it would show its receipt and halt the mint.
            let (early, request) = (member.new_quorum(), member.replacing(&notes).spend(&notes));
            let receipt = issued(persist(|| early.submit(request.clone())).await.unwrap());
            let receipt = receipt.unwrap().receipt;
            drop(early);
            let before = read().await.unwrap().0;
            stop(local, 0..4);
            load(local, 0..4, "old");
            reboot(local, 0..4);
            local.start_all().unwrap();
            restart(local, 0, 0..3, flags);
            member.deposit(&[2]).await;
            let after = read().await.unwrap().0;

            let says = |all: &[Attested], spent| {
                all.iter()
                    .filter(|it| {
                        matches!(&it.statement, Statement::Checked(it)
                        if it.position >= receipt.fact.position && it.items[0].1 == spent)
                    })
                    .count()
            };
            assert!(says(&before, true) >= 2 && says(&after, false) >= 2);

            let outvoted = |lies: &[Attested], others: &[Attested]| {
                let outvote = |lie| Proof::Outvoted { lie, others: others.to_vec() };
                lies.iter().cloned().map(outvote).collect::<Vec<_>>()
            };
            let overlooked = after.iter().cloned().map(|lie| Proof::FalseAbsence {
                lie,
                request: request.clone(),
                receipt: receipt.clone(),
            });
            let proofs = [outvoted(&before, &after), outvoted(&after, &before)].concat();
            for proof in overlooked.chain(proofs) {
                assert_eq!(proof.culprit(&member.federation), None, "{}", proof.offence());
            }
        });
    }
}

/// The ledger has given the position of the lost payout to a payout of its own, before the restart.
#[test]
fn a_lost_payout_at_a_position_that_was_used_again_hides_no_shortfall_from_an_adoption() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[3, 4]).await;
        stop(local, 0..4);
        save(local, 0..4, "old");
        swap_reserve(local, "old", "old");
        let request = member.draft(&[]).paying(payout(16)).spend(&notes[1..]);
        let lost = member.accepted(&request).await.receipt.fact;
        local.settled_status().unwrap();

        lose_gateway(local);
        stop(local, 0..4);
        load(local, 0..4, "old");
        reboot(local, 0..4);
        swap_reserve(local, "true", "old");
        let request = member.draft(&[]).paying(payout(8)).spend(&notes[..1]);
        assert_eq!(member.accepted(&request).await.receipt.fact.position, lost.position);
        local.settled_status().unwrap();
        restart(local, 0, 0..3, "--accept-loss");

        // It holds 8, and must cover a note of 16 and pay the 8 again.
        swap_reserve(local, "new", "true");
        let said = insist(local, 0, "adopt", "at the reserve lacks").unwrap_err();
        assert!(said.contains("lacks 16,"), "{said}");
        audit(&invite(local), 1, "shortfall of 16.").await;
    });
}

/// Keeps the reserve's folder under the name `away`, and starts everything with the one named `back`.
fn swap_reserve(local: &mut Local, away: &str, back: &str) {
    let reserve = local.layout().data(Node::Reserve);
    local.kill(Node::Reserve).unwrap();
    std::fs::rename(&reserve, reserve.with_extension(away)).unwrap();
    copy(reserve.with_extension(back), reserve.clone());
    harbormint_reserve_server::confirm(&reserve).unwrap();
    local.start_all().unwrap();
}

/// Whether `complaint` is that all have stopped between their votes and a block. The guide then has
/// operators add `--accept-risk`, which writes nothing off. It panics if the rows do not bear that out.
fn is_voted_above(local: &Local, operator: u8, complaint: &str) -> bool {
    if !complaint.contains("the reserve has votes for block") {
        return false;
    }
    let read = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let url = local.url(Node::Reserve);
        let rows = async { HttpReserve::new(local.federation(), Some(&url)).rows().await };
        runtime.block_on(rows).unwrap().rows
    };
    let rows = std::thread::scope(|scope| scope.spawn(read).join()).unwrap();
    let height = local.status(guardian(operator)).unwrap().height;
    let above = rows.iter().filter_map(|row| row.vote).filter(|it| it.block.height > height);
    assert!(above.count() > local.federation().f(), "at height {height}: {complaint}");
    true
}

/// These operators take the guide's steps. Returns once every running guardian is in the new era,
/// and serves or has halted there.
pub fn restart(local: &mut Local, era: usize, operators: Range<u8>, flags: &str) {
    let (seal, mut restart) = (format!("seal {era}"), format!("restart {era} {flags}"));
    for operator in operators.clone() {
        wait_until(|| recover(local, operator, &seal).is_ok());
    }
    let began = Instant::now();
    for operator in operators.cycle() {
        match recover(local, operator, &restart) {
            Ok(said) if said.contains("has begun") => break,
            Err(said) if is_voted_above(local, operator, &said) => {
                restart.push_str(" --accept-risk");
            }
            said => assert!(began.elapsed() < PATIENCE, "{said:?}"),
        }
        local.check_running().unwrap();
    }
    for node in local.guardians().filter(|node| local.pid(*node).is_some()) {
        let has_halted = || {
            log(local, node).rsplit_once("in a new era").is_some_and(|it| it.1.contains("halting"))
        };
        let is_new = || log(local, node).contains(&format!("in a new era era={}", era + 1));
        wait_until(|| is_new() && (local.get(node, "/ready").is_ok() || has_halted()));
    }
}

/// What `harbormint recover` prints, as `Err` if it fails.
pub fn recover(local: &Local, operator: u8, step: &str) -> Result<String, String> {
    let mut command = Command::new(PROGRAM);
    command.arg("recover").args(step.split_whitespace());
    let output =
        command.arg("--keys").arg(local.layout().keys(guardian(operator))).output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(said) } else { Err(said) }
}

/// Repeats a step until it has signed, and leaves it waiting. Returns what it prints from then on.
pub fn sign_and_wait(
    local: &Local,
    operator: u8,
    step: &str,
) -> (Running, Lines<BufReader<ChildStdout>>) {
    let (began, keys) = (Instant::now(), local.layout().keys(guardian(operator)));
    let mut words = Vec::from_iter(step.split_whitespace());
    loop {
        let mut command = Command::new(PROGRAM);
        command.arg("recover").args(&words).args(["--wait", "--keys"]).arg(&keys);
        let complaints = tempfile::NamedTempFile::new().unwrap();
        command.stdout(Stdio::piped()).stderr(complaints.reopen().unwrap());
        let mut running = Running(command.spawn().unwrap());
        let mut said = BufReader::new(running.0.stdout.take().unwrap()).lines();
        if said.any(|line| line.unwrap().contains("Signed")) {
            return (running, said);
        }
        running.0.wait().unwrap();
        let complaint = std::fs::read_to_string(complaints.path()).unwrap();
        if is_voted_above(local, operator, &complaint) {
            words.push("--accept-risk");
        }
        assert!(began.elapsed() < PATIENCE, "{complaint}");
    }
}

/// Repeats a step until it prints `words`.
pub fn insist(local: &Local, operator: u8, step: &str, words: &str) -> Result<String, String> {
    let began = Instant::now();
    loop {
        let outcome = recover(local, operator, step);
        let (Ok(said) | Err(said)) = &outcome;
        if said.contains(words) {
            return outcome;
        }
        assert!(began.elapsed() < PATIENCE, "{said}");
    }
}

fn lose(local: &mut Local, numbers: Range<u8>) {
    stop(local, numbers.clone());
    empty(local, numbers.clone());
    reboot(local, numbers);
}

/// Waits until a guardian has certified so many more checkpoints.
fn pass_epochs(local: &Local, number: u8, count: usize) {
    let certified = || local.status(guardian(number)).unwrap().certified_epoch;
    for _ in 0..count {
        let before = certified();
        wait_until(|| certified() > before);
    }
}

/// One note, reissued again and again, with every receipt.
struct History {
    notes: Vec<OwnedNote>,
    spent: Vec<OwnedNote>,
    served: Vec<(Arc<Request>, Issued)>,
}

impl History {
    async fn begin(member: &Member) -> Self {
        Self { notes: member.deposit(&[3]).await, spent: Vec::new(), served: Vec::new() }
    }

    async fn extend(&mut self, member: &Member, requests: usize) {
        for _ in 0..requests {
            let draft = member.replacing(&self.notes);
            let request = draft.spend(&self.notes);
            let issued = member.accepted(&request).await;
            let notes = draft.notes(&issued.signatures).unwrap();
            self.spent.extend(std::mem::replace(&mut self.notes, notes));
            self.served.push((request, issued));
        }
    }

    /// Each request gets the same receipt and notes again, and no note is spent a second time.
    async fn check(&self, member: &Member) {
        assert!(!self.served.is_empty());
        for (request, first) in &self.served {
            let again = member.accepted(request).await;
            assert_eq!(
                (again.receipt.fact, &again.signatures),
                (first.receipt.fact, &first.signatures)
            );
        }
        for note in self.spent.chunks(1) {
            assert!(issued(member.submit(&member.replacing(note).spend(note)).await).is_none());
        }
    }
}

/// Members who go on spending, whatever happens to the mint.
pub struct Traffic(Arc<AtomicBool>, Vec<JoinHandle<History>>);

impl Traffic {
    pub async fn start(member: &Member) -> Self {
        let mut traffic = Self(Arc::default(), Vec::new());
        for _ in 0..4 {
            let mut history = History::begin(member).await;
            let (member, is_over) = (member.clone(), traffic.0.clone());
            traffic.1.push(tokio::spawn(async move {
                while !is_over.load(SeqCst) {
                    history.extend(&member, 1).await;
                }
                history
            }));
        }
        traffic
    }

    pub async fn check(self, local: &mut Local, member: &Member) {
        self.0.store(true, SeqCst);
        for history in self.1 {
            history.await.unwrap().check(member).await;
        }
        local.settled_status().unwrap();
    }
}
