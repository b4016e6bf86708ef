//! Every command and server finds a mint that has been amended.

use std::{
    cell::OnceCell,
    fs,
    net::SocketAddr,
    ops::Range,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use axum::{
    Router,
    body::Bytes,
    http::{HeaderMap, Method, StatusCode, Uri},
};
use harbormint_client::amendments::follow_mint;
use harbormint_devnet::http;
use harbormint_protocol::*;
use harbormint_reserve::{Accounts, Board, HttpReserve, Refusal, Transfer};
use harbormint_testkit::local::{Layout, Local, Node, seeded};
use tokio::{net::TcpListener, time::timeout};

use crate::{
    audit::SHORT_EPOCHS,
    backups::{empty, log, lose_gateway},
    gate::{load, reboot, save, start, stop},
    harness::{
        Folder, Member, PATIENCE, PROGRAM, guardian, random_key, with_federation, with_rules,
    },
    pin::funded,
    reserve_copies::go_alone,
    shell::{Shell, wait_until},
};

/// What the last of t operators is told.
pub fn carry(local: &Local, options: &str) -> String {
    let amend = |operator, step: &str| {
        let keys = local.layout().keys(guardian(operator));
        Shell::new().succeed(&format!("amend {step} --keys {}", keys.display()))
    };
    let said = amend(0, &format!("propose {options}"));
    let approve = format!("approve {}", said.split_whitespace().last().unwrap());
    let mut said = Vec::from_iter((1..local.federation().t() as u8).map(|it| amend(it, &approve)));
    said.pop().unwrap()
}

#[test]
fn a_rotation_during_a_new_fees_notice_keeps_that_fee() {
    let folder = Folder::new();
    let layout = Layout::new(folder.path());
    let euro =
        |charter: &mut Charter| charter.unit = Some(Unit { code: "EUR".into(), decimals: 2 });
    let mut local = seeded(PROGRAM.as_ref(), layout, 4, euro).unwrap();
    local.start_all().unwrap();
    let keys = local.layout().keys(guardian(0));
    let list = || Shell::new().succeed(&format!("amend --keys {}", keys.display()));

    assert!(carry(&local, "--note-fee 0.02").contains("a fee of 0.02 EUR"));
    wait_until(|| list().contains("have made keyset"));
    assert!(carry(&local, "--rotate-keys").contains("a fee of 0.02 EUR"));
    assert_eq!(list().matches("A later rotation replaced this one").count(), 1);
}

/// Restarts a guardian on the ports of the guardian with number `site`.
fn move_guardian(local: &mut Local, number: u8, site: u8) -> [SocketAddr; 3] {
    let site = local.ports().guardian(GuardianId(site));
    local.kill(guardian(number)).unwrap();
    for (option, address) in
        ["--listen-peers", "--listen-clients", "--listen-http"].iter().zip(site)
    {
        set(local, guardian(number), option, &address.to_string());
    }
    local.start(guardian(number)).unwrap();
    site
}

pub fn cut_off_from_the_reserve(local: &mut Local, numbers: Range<u8>) {
    let nowhere = local.url(Node::Gateway(5));
    local.settled_status().unwrap();
    for node in numbers.map(guardian) {
        local.kill(node).unwrap();
        set(local, node, "--reserve-url", &nowhere);
        local.start_all().unwrap();
    }
}

pub fn set(local: &mut Local, node: Node, option: &str, value: &str) {
    let line = local.command_line(node);
    match line.iter().position(|it| it == option) {
        Some(at) => line[at + 1] = value.into(),
        None => line.extend([option.into(), value.into()]),
    }
}

fn amend_last(local: &mut Local) -> [SocketAddr; 3] {
    let (name, site) = (last_name(local), local.ports().guardian(GuardianId(4))[0]);
    carry(local, &format!("--move-guardian {name} --address {site}"));
    let link = format!("/mints/{}/amendments/1", local.federation().id());
    wait_until(|| get(&(local.url(Node::Reserve) + &link)).is_some());
    move_guardian(local, 3, 4)
}

/// Returns its new URL.
fn move_reserve(local: &mut Local) -> String {
    let address = local.ports().guardian(GuardianId(5))[0];
    carry(local, &format!("--reserve-url http://{address}"));
    set(local, Node::Reserve, "--listen", &address.to_string());
    local.restart(Node::Reserve).unwrap();
    wait_until(|| get(&format!("http://{address}/ready")).is_some());
    format!("http://{address}")
}

fn restart_empty(local: &mut Local, numbers: Range<u8>) {
    for node in numbers.clone().map(guardian) {
        local.kill(node).and_then(|()| local.clear_memory(node)).unwrap();
        fs::remove_dir_all(local.layout().data(node)).unwrap();
    }
    numbers.clone().for_each(|it| local.start(guardian(it)).unwrap());
    wait_until(|| local.status(guardian(numbers.start)).is_ok());
}

fn last_name(local: &Local) -> String {
    local.federation().charter().guardians[3].name.clone()
}

pub fn get(url: &str) -> Option<Vec<u8>> {
    http::get(url).ok()
}

#[test]
fn a_reserve_that_was_down_for_a_wind_down_takes_no_deposit() {
    with_federation(4, async |local, member| {
        let owner = funded(&member, 1).await;
        // No guardian can bring it the link.
        cut_off_from_the_reserve(local, 0..4);
        local.kill(Node::Reserve).unwrap();
        let said = carry(local, "--wind-down Farewell");
        assert!(
            said.contains("now in force") && said.contains("reserve has not answered"),
            "{said}"
        );

        local.start_all().unwrap();
        let (mint, reserve) = (member.federation.account(), member.federation.reserve_identity());
        let deposit = Transfer::deposit(owner.public(), mint, Amount(1), random_key().public());
        let verdict = async || member.reserve.transfer(deposit.sign(&reserve, &owner)).await;
        // Not even the keeper's word lets a deposit in.
        Shell::new().succeed(&go_alone(local));
        assert_eq!(verdict().await.map_err(|it| it.code()), Err(630));
        set(local, guardian(0), "--reserve-url", &local.url(Node::Reserve));
        local.restart(guardian(0)).unwrap();
        wait_until(|| {
            get(&format!("{}/mints/{mint}/amendments/1", local.url(Node::Reserve))).is_some()
        });
        assert_eq!(verdict().await, Err(Refusal::WindingDown.into()));
    });
}

#[test]
fn a_running_reserve_that_was_cut_off_from_a_wind_down_takes_no_deposit() {
    deposit_after_a_missed_wind_down(false);
}

/// The reports that wait in its sockets are older than the wind-down.
#[test]
fn a_reserve_that_was_paused_for_a_wind_down_takes_no_deposit() {
    deposit_after_a_missed_wind_down(true);
}

fn deposit_after_a_missed_wind_down(is_paused: bool) {
    with_federation(4, async |local, member| {
        let owner = funded(&member, 2).await;
        // `amend` does not reach it there.
        let address = local.ports().guardian(GuardianId(5))[0];
        set(local, Node::Reserve, "--listen", &address.to_string());
        local.restart(Node::Reserve).unwrap();
        let send_guardians_to = |local: &mut Local, url: &str| {
            for node in local.guardians() {
                set(local, node, "--reserve-url", url);
                local.restart(node).and_then(|()| local.wait_until_ready(node)).unwrap();
            }
        };
        send_guardians_to(local, &format!("http://{address}"));
        let reserve = HttpReserve::new(&member.federation, Some(&format!("http://{address}")));
        let [early, late] = [random_key(), random_key()].map(|claim| {
            Transfer::deposit(
                owner.public(),
                member.federation.account(),
                Amount(1),
                claim.public(),
            )
            .sign(&member.federation.reserve_identity(), &owner)
        });
        let made = async {
            while reserve.transfer(early).await.is_err() {
                tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            }
        };
        timeout(PATIENCE, made).await.unwrap();

        if is_paused {
            local.pause(Node::Reserve).unwrap();
            // A report is due every 2 s.
            tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        } else {
            send_guardians_to(local, &local.url(Node::Reserve));
        }
        let said = carry(local, "--wind-down Farewell");
        assert!(said.contains("now in force"), "{said}");
        if is_paused {
            stop(local, 0..4);
            local.resume(Node::Reserve).unwrap();
            // The pause may have outlasted its connection.
            wait_until(|| get(&format!("http://{address}/ready")).is_some());
        }
        let reserve = HttpReserve::new(&member.federation, Some(&format!("http://{address}")));
        let code = reserve.transfer(late).await.map_err(|it| it.code());
        // The link may have waited in a socket too.
        assert!(code == Err(630) || is_paused && code == Err(608), "{code:?}");
    });
}

#[test]
fn an_operator_who_approves_a_wind_down_late_waits_for_a_silent_reserve_too() {
    with_federation(4, async |local, _| {
        carry(local, "--wind-down Farewell");
        local.settled_status().unwrap();
        let page = local.url(guardian(3)) + "/amendments/1";
        wait_until(|| get(&page).is_some());
        let id = decode::<Link>(&get(&page).unwrap()).unwrap().amendment.id();
        local.kill(Node::Reserve).unwrap();
        let keys = local.layout().keys(guardian(3));
        let said = Shell::new().succeed(&format!("amend approve {id} --keys {}", keys.display()));
        assert!(said.contains("in force") && said.contains("reserve has not answered"), "{said}");
    });
}

#[test]
fn guardians_with_a_damaged_segment_find_the_sound_one_by_their_own_amendments() {
    with_rules(4, EpochRules { segment_entries_min: 1, ..SHORT_EPOCHS }, async |local, member| {
        let mut notes = member.deposit(&[0]).await;
        let moved = format!("http://{}/ready", amend_last(local)[2]);
        move_reserve(local);
        let epoch = || local.status(guardian(0)).unwrap().certified_epoch;
        let amended_in = epoch();
        while epoch() < amended_in + 8 || get(&moved).is_none() {
            notes = member.reissue(&notes).await;
        }
        restart_without_a_segment(local);
        local.wait_until_ready(guardian(0)).unwrap();
    });
}

#[test]
fn so_do_those_whose_amendments_came_after_their_newest_checkpoint() {
    // Only reissues end an epoch.
    let rules = EpochRules { blocks_max: 4096, batch_bytes_max: 64 << 10, segment_entries_min: 1 };
    with_rules(4, rules, async |local, member| {
        let mut notes = member.deposit(&[0; 8]).await;
        let has_sealed = |local: &Local, it| local.status(it).unwrap().certified_epoch >= 2;
        while local.settled_status().unwrap().epoch < 2 {
            notes = member.reissue(&notes).await;
        }
        wait_until(|| local.guardians().all(|it| has_sealed(local, it)));
        let moved = amend_last(local)[2];
        move_reserve(local);
        let urls = (0..3).map(|it| local.url(guardian(it))).chain([format!("http://{moved}")]);
        urls.for_each(|url| wait_until(|| get(&format!("{url}/amendments/2")).is_some()));
        restart_without_a_segment(local);
        local.wait_until_ready(guardian(0)).unwrap();
    });
}

/// Leaves the last guardian alone with the oldest segment.
fn restart_without_a_segment(local: &mut Local) {
    stop(local, 0..3);
    let segments = |it| local.layout().data(guardian(it)).join("segments");
    let names = fs::read_dir(segments(3)).unwrap().map(|it| it.unwrap().file_name());
    let common = names.filter(|name| (0..3).all(|it| segments(it).join(name).exists()));
    let age = |name: &std::ffi::OsString| {
        fs::metadata(segments(0).join(name)).unwrap().modified().unwrap()
    };
    let oldest = common.min_by_key(age).unwrap();
    (0..3).for_each(|it| fs::remove_file(segments(it).join(&oldest)).unwrap());
    start(local, 0..3);
}

#[test]
fn a_worker_a_proof_and_a_gateway_without_the_guardians_pages_follow_a_move() {
    with_federation(4, async |local, member| {
        let (shell, notes) = (Shell::new(), member.deposit(&[0]).await);
        let receipt = member.accepted(&member.replacing(&notes).spend(&notes)).await.receipt;
        fs::write(shell.path("receipt"), hex::encode(encode(&receipt))).unwrap();
        let federation = local.layout().federation().display().to_string();
        let _worker = shell.start(
            &format!("worker --federation {federation} --guardian 3 --key key --threads 1"),
            &[],
        );
        let site = amend_last(local);
        wait_until(|| shell.log().contains(&site[1].to_string()));

        wait_until(|| get(&format!("http://{}/ready", site[2])).is_some());
        let said = shell.succeed(&format!("proof show receipt --federation {federation}"));
        assert!(!said.contains("does not answer"), "{said}");

        let mut file = serde_json::to_value(local.federation()).unwrap();
        let guardians = file["charter"]["guardians"].as_array_mut().unwrap().iter_mut();
        guardians.for_each(|it| it["url"] = local.url(Node::Gateway(5)).into());
        fs::write(shell.path("blind.json"), file.to_string()).unwrap();
        set(local, Node::Gateway(1), "--federation", shell.path("blind.json").to_str().unwrap());
        local.start(Node::Gateway(1)).unwrap();
        wait_until(|| get(&(local.url(Node::Gateway(1)) + "/amendments/1")).is_some());
    });
}

#[test]
fn a_move_in_the_file_beats_an_older_amendment() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[0]).await;
        amend_last(local);
        let (file, site) = (local.layout().federation(), local.ports().guardian(GuardianId(5))[0]);
        let (file, name) = (file.to_str().unwrap(), last_name(local));
        local.kill(guardian(0)).unwrap();
        Shell::new()
            .succeed(&format!("setup move --federation {file} --name {name} --address {site}"));
        for node in [guardian(1), guardian(2), guardian(3), Node::Gateway(0)] {
            set(local, node, "--federation", file);
            local.restart(node).unwrap();
        }
        move_guardian(local, 3, 5);
        // Each has read the amendment in its ledger by the time that it is ready.
        [1, 2].into_iter().for_each(|it| local.wait_until_ready(guardian(it)).unwrap());
        wait_until(|| get(&(local.url(Node::Gateway(0)) + "/amendments/1")).is_some());
        member.reissue(&notes).await;
    });
}

#[test]
fn an_invite_learns_of_amendments_from_a_reserve_that_has_moved() {
    with_federation(4, async |local, _| {
        let amended = amend_last(local)[2];
        let (reserve, mint) = (move_reserve(local), local.federation().id());
        wait_until(|| get(&format!("{reserve}/mints/{mint}/amendments/1")).is_some());
        local.guardians().for_each(|node| local.kill(node).unwrap());
        let (file, site) = (local.layout().federation(), local.ports().guardian(GuardianId(6))[0]);
        let setup =
            |step| Shell::new().succeed(&format!("setup {step} --federation {}", file.display()));
        setup(format!("move --name {} --address {site}", last_name(local)));
        let invite: Invite = setup(format!("invite --reserve-url {reserve}")).parse().unwrap();
        let moved = local.ports().guardian(GuardianId(6))[2];
        assert_eq!(invite.guardians[3..], [amended, moved].map(|it| format!("http://{it}")));
    });
}

#[test]
fn the_doctor_learns_of_a_move_that_only_the_invites_gateway_can_tell() {
    with_federation(4, async |local, _| {
        let (moved, gateway) = (move_reserve(local), local.url(Node::Gateway(0)));
        wait_until(|| get(&format!("{gateway}/amendments/1")).is_some());
        local.guardians().for_each(|node| local.kill(node).unwrap());
        let invite = Invite::new(local.federation(), vec![gateway]);
        let said = Shell::new().refuse(&format!("doctor --timeout 2 {invite}"));
        assert!(said.contains(&moved), "{said}");
    });
}

#[test]
fn a_move_in_the_file_beats_an_amendment_that_the_reserve_has_missed() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[0]).await;
        let [amended, moved] = [4, 5].map(|it| local.ports().guardian(GuardianId(it))[0]);
        let (file, name) = (local.layout().federation(), last_name(local));
        let read = || serde_json::from_slice::<Federation>(&fs::read(&file).unwrap()).unwrap();
        local.settled_status().unwrap();
        local.kill(Node::Reserve).unwrap();
        carry(local, &format!("--move-guardian {name} --address {amended}"));
        let informed = read();
        assert!(follow_mint(&informed, None, PATIENCE).await);
        assert_eq!(informed.amendments().0.len(), 1);
        local.guardians().for_each(|node| local.kill(node).unwrap());
        local.start(Node::Reserve).unwrap();
        wait_until(|| get(&(local.url(Node::Reserve) + "/ready")).is_some());

        let line =
            format!("setup move --federation {} --name {name} --address {moved}", file.display());
        Shell::new().succeed(&line);
        // Some other server has taken the address of the amendment.
        let squatter = tokio::net::TcpListener::bind(amended).await.unwrap().into_std().unwrap();
        squatter.set_nonblocking(false).unwrap();
        std::thread::spawn(move || squatter.incoming().for_each(drop));
        for node in local.guardians().chain([Node::Gateway(0)]) {
            set(local, node, "--federation", file.to_str().unwrap());
        }
        (0..4).for_each(|number| local.start(guardian(number)).unwrap());
        let [.., pages] = move_guardian(local, 3, 5);
        wait_until(|| get(&format!("http://{pages}/ready")).is_some());
        (0..3).for_each(|number| local.wait_until_ready(guardian(number)).unwrap());
        // From here on nothing is ordered, signed or audited without the one that has moved.
        local.kill(guardian(0)).unwrap();
        local.restart(guardian(1)).unwrap();
        local.restart(Node::Gateway(0)).unwrap();
        wait_until(|| get(&(local.url(Node::Gateway(0)) + "/amendments/1")).is_some());
        move_guardian(local, 3, 5);
        member.reissue(&notes).await;
        let invite = Shell::new().succeed(&format!("setup invite --federation {}", file.display()));
        Shell::new().succeed(&format!("audit {}", invite.trim()));
    });
}

#[test]
fn empty_guardians_deny_no_amendment_and_restart_from_a_survivor_that_has_moved() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[0]).await;
        let site = amend_last(local);
        wait_until(|| get(&format!("http://{}/ready", site[2])).is_some());
        restart_empty(local, 0..3);
        for page in ["/amendments/1", "/ballots"] {
            assert!(local.get(guardian(0), page).unwrap_err().to_string().contains("503"));
        }
        let steps = [("seal 0", "Era 0 is sealed"), ("restart 0 --accept-risk", "has begun")];
        for (step, done) in steps {
            let take = |operator| crate::restart::recover(local, operator, step);
            wait_until(|| (0..3).any(|operator| take(operator).is_ok_and(|it| it.contains(done))));
        }
        member.reissue(&notes).await;
    });
}

#[test]
fn a_restart_finds_a_reserve_that_has_moved_as_the_survivor_has() {
    with_federation(4, async |local, _| {
        let site = amend_last(local);
        move_reserve(local);
        wait_until(|| get(&format!("http://{}/amendments/2", site[2])).is_some());
        restart_empty(local, 0..3);

        let (shell, keys) = (Shell::new(), local.layout().keys(guardian(3)));
        let file = get(&format!("http://{}/federation", site[2])).unwrap();
        fs::write(shell.path("present"), file).unwrap();
        let look = format!("recover --federation present --keys {}", keys.display());
        wait_until(|| shell.command(&look).output().unwrap().status.success());
    });
}

/// Stands before the guardian at `url`. It confirms the first ballot and loses it, as a restart does.
fn forgetful(url: String) -> Router {
    let has_lost = Arc::new(AtomicBool::new(false));
    Router::new().fallback(async move |method: Method, path: Uri, body: Bytes| {
        if method == Method::POST && !has_lost.swap(true, SeqCst) {
            return (StatusCode::OK, HeaderMap::new(), Bytes::new());
        }
        let http = harbormint_transport::http::tls::client_for([url.as_str()]).build().unwrap();
        let answer = http.request(method, format!("{url}{path}")).body(body).send().await.unwrap();
        (answer.status(), answer.headers().clone(), answer.bytes().await.unwrap())
    })
}

#[test]
fn a_ballot_that_the_guardians_have_lost_is_sent_again() {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
    let runtime = runtime.unwrap();
    with_federation(4, async |local, _| {
        let (shell, mut file) = (Shell::new(), serde_json::to_value(local.federation()).unwrap());
        for listed in file["charter"]["guardians"].as_array_mut().unwrap() {
            let pages = forgetful(listed["url"].as_str().unwrap().trim_end_matches('/').into());
            let listener = runtime.spawn(TcpListener::bind("127.0.0.1:0")).await.unwrap().unwrap();
            listed["url"] = format!("http://{}", listener.local_addr().unwrap()).into();
            runtime.spawn(axum::serve(listener, pages).into_future());
        }
        fs::write(shell.path("forgetful.json"), file.to_string()).unwrap();
        let keys = local.layout().keys(guardian(0)).display().to_string();
        shell.succeed(&format!(
            "amend propose --wind-down Farewell --keys {keys} --federation forgetful.json"
        ));
        assert!(shell.succeed(&format!("amend list --keys {keys}")).contains("Farewell"));
    });
}

#[test]
fn a_gateway_repeats_a_failed_save_of_its_amendments() {
    with_federation(4, async |local, _| {
        let (shell, gateway) = (Shell::new(), Node::Gateway(1));
        let file = shell.path("receipt.amendments");
        fs::create_dir(&file).unwrap();
        set(local, gateway, "--receipt-file", shell.path("receipt").to_str().unwrap());
        local.start(gateway).unwrap();
        carry(local, "--wind-down Farewell");
        wait_until(|| log(local, gateway).contains("cannot save the amendments"));

        fs::remove_dir(&file).unwrap();
        wait_until(|| file.exists());
        assert_eq!(decode::<Chain>(&fs::read(&file).unwrap()).unwrap().0.len(), 1);
    });
}

#[test]
fn a_guardian_that_has_moved_is_found_without_waiting_for_one_that_is_paused() {
    with_federation(4, async |local, _| {
        let file = fs::read(local.layout().federation()).unwrap();
        let founded: Federation = serde_json::from_slice(&file).unwrap();
        let moved = format!("http://{}", amend_last(local)[2]);
        for url in [local.url(guardian(1)), local.url(guardian(2)), moved] {
            wait_until(|| get(&format!("{url}/ready")).is_some());
            wait_until(|| get(&format!("{url}/amendments/1")).is_some());
        }
        local.pause(guardian(0)).unwrap();
        assert!(timeout(PATIENCE, follow_mint(&founded, None, 2 * PATIENCE)).await.unwrap());
        local.kill(guardian(0)).unwrap();
    });
}

#[test]
fn a_new_invite_names_a_guardian_where_it_is_now() {
    with_federation(4, async |local, _| {
        let site = local.ports().guardian(GuardianId(4));
        let name = &local.federation().charter().guardians[0].name;
        carry(local, &format!("--move-guardian {name} --address {}", site[0]));
        let line = format!("setup invite --federation {}", local.layout().federation().display());
        let invite: Invite = Shell::new().succeed(&line).parse().unwrap();
        assert_eq!(invite.guardians[0], format!("http://{}", site[2]));
    });
}

#[test]
fn an_old_invite_outlives_the_addresses_of_all_guardians_but_the_last() {
    with_federation(4, async |local, _| {
        let shell = Shell::new();
        let file = local.layout().federation();
        let invite = shell.succeed(&format!("setup invite --federation {}", file.display()));
        for number in 0..3 {
            let name = &local.federation().charter().guardians[usize::from(number)].name;
            let site = local.ports().guardian(GuardianId(4 + number));
            carry(local, &format!("--move-guardian {name} --address {}", site[0]));
            move_guardian(local, number, 4 + number);
            wait_until(|| get(&format!("http://{}/ready", site[2])).is_some());
        }
        shell.wallet("ada", &format!("join {}", invite.trim())).unwrap();
        shell.succeed(&format!("audit {}", invite.trim()));
    });
}

#[test]
fn a_guardian_that_is_moved_to_an_ipv6_address_listens_there() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[0]).await;
        local.kill(guardian(3)).unwrap();
        let line = local.command_line(guardian(3));
        while let Some(at) = line.iter().position(|it| it.to_string_lossy().starts_with("--listen"))
        {
            line.drain(at..at + 2);
        }
        local.start_all().unwrap();
        let [peers, _, http] = local.ports().guardian(GuardianId(3)).map(|it| it.port());
        carry(local, &format!("--move-guardian {} --address [::1]:{peers}", last_name(local)));
        wait_until(|| get(&format!("http://[::1]:{http}/amendments/1")).is_some());
        local.kill(guardian(0)).unwrap();
        member.reissue(&notes).await;
    });
}

#[test]
fn a_guardian_forgets_an_amendment_that_a_restart_has_lost() {
    with_rules(4, SHORT_EPOCHS, async |local, member| {
        let change = format!("--add-gateway {}", local.url(Node::Gateway(1)));
        carry_and_lose(local, &member, &change, false).await;
        assert_eq!(get(&(local.url(guardian(3)) + "/amendments/1")), None);
        assert!(carry(local, &change).contains("Amendment 1 is now in force"));
    });
}

#[test]
fn a_reserve_that_has_a_lost_amendment_takes_no_deposit_after_a_wind_down() {
    with_rules(4, SHORT_EPOCHS, async |local, member| {
        let owner = funded(&member, 2).await;
        let change = format!("--add-gateway {}", local.url(Node::Gateway(1)));
        let lost = carry_and_lose(local, &member, &change, true).await;
        let page = local.url(guardian(3)) + "/amendments/1";
        wait_until(|| get(&page) == Some(encode(&lost)));
        let reserve = HttpReserve::new(&member.federation, None);
        let deposit = async || {
            let (mint, key) = (member.federation.account(), member.federation.reserve_identity());
            let deposit = Transfer::deposit(owner.public(), mint, Amount(1), random_key().public());
            reserve.transfer(deposit.sign(&key, &owner)).await
        };
        deposit().await.unwrap();
        assert!(carry(local, "--wind-down Farewell").contains("Amendment 2 is now in force"));
        assert_eq!(deposit().await, Err(Refusal::WindingDown.into()));
    });
}

/// Returns the mint's first link, which a restart has then lost.
async fn carry_and_lose(
    local: &mut Local,
    member: &Member,
    change: &str,
    reserve_has_it: bool,
) -> Link {
    let (link, lost) = (local.url(guardian(3)) + "/amendments/1", OnceCell::<Link>::new());
    let amend = async |local: &mut Local| {
        carry(local, change);
        wait_until(|| get(&link).is_some());
        lost.set(decode(&get(&link).unwrap()).unwrap()).unwrap();
    };
    let tell_the_reserve = async || {
        while reserve_has_it
            && member.reserve.amend(lost.get().unwrap().clone(), None).await != Ok(1)
        {}
    };
    lose(local, member, amend, tell_the_reserve).await;
    lost.into_inner().unwrap()
}

/// Has a signed restart lose the amendments that `amend` makes, while the reserve is down.
///
/// `meanwhile` runs before that restart, when the reserve is back and no guardian is up.
pub async fn lose(
    local: &mut Local,
    member: &Member,
    amend: impl AsyncFnOnce(&mut Local),
    meanwhile: impl AsyncFnOnce(),
) {
    let mut notes = member.deposit(&[0]).await;
    local.kill(Node::Reserve).unwrap();
    local.settled_status().unwrap();
    stop(local, 0..1);
    save(local, 0..1, "old");
    start(local, 0..1);
    local.wait_until_ready(guardian(0)).unwrap();
    amend(local).await;
    let epoch = local.settled_status().unwrap().epoch;
    while local.status(guardian(3)).unwrap().certified_epoch <= epoch + 1 {
        notes = member.reissue(&notes).await;
    }

    lose_gateway(local);
    stop(local, 0..4);
    reboot(local, 0..4);
    load(local, 0..1, "old");
    empty(local, 1..3);
    local.start(Node::Reserve).unwrap();
    meanwhile().await;
    start(local, 0..3);
    crate::restart::restart(local, 0, 0..3, "--accept-loss --without 3");
    start(local, 3..4);
    local.wait_until_ready(guardian(3)).unwrap();
}

/// Stand-ins show a ledger in which the third ballot came before the first was withdrawn.
#[test]
fn an_amendment_that_is_carried_is_not_said_to_wait_for_approvals() {
    with_federation(4, async |local, _| {
        let (id, shell) = (Digest([7; 32]), Shell::new());
        let page = async move || ([("harbormint-carried", id.to_string())], vec![0u8; 8]);
        let pages = axum::Router::new().route("/ballots", axum::routing::get(page));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, pages).into_future());
        for (stand_ins, saying) in [(1, "No amendment waits"), (4, "nothing can stop it")] {
            let mut file = serde_json::to_value(local.federation()).unwrap();
            let guardians = file["charter"]["guardians"].as_array_mut().unwrap();
            guardians[..stand_ins].iter_mut().for_each(|it| it["url"] = url.clone().into());
            fs::write(shell.path("file"), file.to_string()).unwrap();
            let mut list = Command::new(PROGRAM);
            list.args(["amend", "--federation"]).arg(shell.path("file"));
            list.arg("--keys").arg(local.layout().keys(guardian(0)));
            crate::audit::run(list, 0, saying).await;
        }
    });
}
