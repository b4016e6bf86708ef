//! What service managers, containers and certificates ask of the servers.

use std::{
    cell::RefCell,
    fs,
    process::{Command, Stdio},
};

use harbormint_seeds as seeds;
use harbormint_testkit::local::{Layout, Local, Node, Ports};
use rcgen::{CertificateParams, KeyPair, date_time_ymd};
use reqwest::Client;
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    harness::{PROGRAM, guardian, with_federation},
    shell::{Running, Shell, wait_until},
};

const SECOND_GATEWAY: Node = Node::Gateway(1);

#[test]
fn no_server_dies_of_sighup_or_would_dump_its_memory() {
    with_federation(4, async |local, member| {
        for node in [Node::Reserve, guardian(0), Node::Gateway(0)] {
            let pid = local.pid(node).unwrap();
            let filter = fs::read_to_string(format!("/proc/{pid}/coredump_filter")).unwrap();
            assert_eq!(filter, "00000000\n");
            kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::HUP).unwrap();
        }
        member.deposit(&[0]).await;
    });
}

/// How long the handover takes, and that it is complete, is tested in simulated time.
#[test]
fn sigterm_has_a_guardian_hand_over_and_then_ends_it_also_without_a_quorum() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[0]).await;
        let leader = local.status(guardian(0)).unwrap().leader.map_or(0, |it| it.0);
        terminate(local, guardian(leader));
        let notes = member.reissue(&notes).await;

        let others = [1, 2].map(|step| guardian((leader + step) % 4));
        others.iter().for_each(|node| terminate(local, *node));
        local.start_all().unwrap();
        member.reissue(&notes).await;
    });
}

fn terminate(local: &mut Local, node: Node) {
    let pid = Pid::from_raw(local.pid(node).unwrap() as i32).unwrap();
    kill_process(pid, Signal::TERM).unwrap();
    let local = RefCell::new(local);
    wait_until(|| local.borrow_mut().check_running().is_err());
    let local = local.into_inner();
    let end = format!("{:#}", local.check_running().unwrap_err());
    assert!(end.contains("SIGTERM"), "{end}");
    assert_eq!(local.take_ended(), [node]);
    let log = fs::read_to_string(local.layout().log(node)).unwrap();
    assert!(log.contains("stopping: handing over"), "{log}");
}

#[test]
fn a_containers_first_process_ends_on_sigterm() {
    let (shell, ports) = (Shell::new(), Ports::drawn(&mut seeds::rng()).unwrap());
    let local =
        Local::found(PROGRAM.as_ref(), Layout::new(shell.path("mint")), ports, 4, |_| ()).unwrap();
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--pid", "--kill-child", PROGRAM, "worker", "--guardian=0"]);
    command
        .arg("--key")
        .arg(shell.path("key"))
        .arg("--federation")
        .arg(local.layout().federation());
    command.stdout(Stdio::null()).stderr(fs::File::create(shell.path("log")).unwrap());
    let mut container = Running(command.spawn().unwrap());
    wait_until(|| shell.log().contains("must have this line"));

    let children = format!("/proc/{0}/task/{0}/children", container.0.id());
    let first = || Pid::from_raw(fs::read_to_string(&children).ok()?.trim().parse().ok()?);
    kill_process(first().unwrap(), Signal::TERM).unwrap();
    wait_until(|| first().is_none());
    assert_eq!(container.0.wait().unwrap().code(), Some(143));
}

#[test]
fn an_expired_certificate_is_reported_and_only_a_whole_renewal_replaces_it() {
    with_federation(4, async |local, _| {
        let [expired, renewed] = [2001, 4000].map(|year| {
            let (mut terms, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
            terms.not_after = date_time_ymd(year, 1, 1);
            (terms.self_signed(&key).unwrap(), key.serialize_pem())
        });
        let [chain, key] = ["chain", "key"].map(|name| local.layout().root().join(name));
        fs::write(&chain, expired.0.pem()).unwrap();
        fs::write(&key, expired.1).unwrap();
        let options = ["--tls-certificate".as_ref(), &*chain, "--tls-key".as_ref(), &*key];
        local.command_line(SECOND_GATEWAY).extend(options.map(Into::into));
        local.start(SECOND_GATEWAY).unwrap();
        let http = Client::builder().no_proxy().tls_danger_accept_invalid_certs(true);
        let http = http.pool_max_idle_per_host(0).tls_info(true).build().unwrap();
        let url = local.url(SECOND_GATEWAY).replace("http:", "https:") + "/ready";
        let ready = async || http.get(&url).send().await.unwrap();

        until_logged(local, "expired on Jan  1 00:00:00 2001");
        fs::write(chain, renewed.0.pem()).unwrap();
        until_logged(local, "The last one stays");
        assert!(ready().await.text().await.unwrap().contains("expired"));

        fs::write(key, renewed.1).unwrap();
        until_logged(local, "serving a renewed");
        let answer = ready().await;
        let served = answer.extensions().get::<reqwest::tls::TlsInfo>().unwrap();
        assert_eq!(served.peer_certificate().unwrap(), &**renewed.0.der());
        assert!(!answer.text().await.unwrap().contains("expired"));
    });
}

#[test]
fn a_gateway_names_the_guardian_that_it_cannot_look_up() {
    with_federation(4, async |local, _| {
        // A label that ends in a hyphen is turned down without a question to any resolver.
        local.command_line(SECOND_GATEWAY).push("--guardian=2=quay-.invalid:7401".into());
        local.start(SECOND_GATEWAY).unwrap();
        until_logged(local, "cannot look up guardian 2 at quay-.invalid:7401");
    });
}

#[test]
fn a_guardian_that_may_open_too_few_files_says_so() {
    let line = format!("ulimit -n 64 && exec '{PROGRAM}' guardian --keys none --data none");
    let output = Command::new("sh").args(["-c", &line]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("open files, and may have 64"));
}

#[test]
fn members_keep_their_own_rate_limits_only_behind_a_proxy_that_is_named() {
    with_federation(4, async |local, _| {
        for (number, proxy, is_ours) in [(1, "127.0.0.0/8", true), (2, "192.0.2.9", false)] {
            let (node, file) = (Node::Gateway(number), local.layout().root().join("gateway.toml"));
            fs::write(&file, format!("rate-burst = 1\ntrusted_proxies = ['::1', '{proxy}']"))
                .unwrap();
            let arguments = local.command_line(node);
            *arguments.last_mut().unwrap() = "1".into();
            arguments.extend(["--config".into(), file.into()]);
            local.start(node).unwrap();
            local.wait_until_ready(node).unwrap();

            let http = Client::builder().no_proxy().build().unwrap();
            let is_limited = async |member: u8| {
                let call = http.post(local.url(node) + "/check");
                let call = call.header("x-forwarded-for", format!("198.51.100.{member}"));
                call.send().await.unwrap().status() == 503
            };
            let [same, others] =
                [[1; 5], [2, 3, 4, 5, 6]].map(|it| futures::future::join_all(it.map(is_limited)));
            assert!(same.await.contains(&true));
            // Two addresses may share a bucket, by chance.
            assert_eq!(others.await.iter().filter(|it| **it).count() <= 1, is_ours);
        }
    });
}

#[tokio::test]
async fn the_web_wallet_survives_sighup_and_shows_its_certificates_expiry_only_with_private_metrics()
 {
    let (shell, ports) = (Shell::new(), Ports::drawn(&mut seeds::rng()).unwrap());
    let [expired, renewed] = [2001, 4000].map(|year| {
        let (mut terms, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        terms.not_after = date_time_ymd(year, 1, 1);
        (terms.self_signed(&key).unwrap().pem(), key.serialize_pem())
    });
    fs::write(shell.path("chain"), expired.0).unwrap();
    fs::write(shell.path("key"), expired.1).unwrap();
    let (public, private) = (ports.web_wallet(), ports.reserve());
    let line = format!("web-wallet --listen {public} --listen-metrics {private}");
    let server = shell.start(&format!("{line} --tls-certificate chain --tls-key key"), &[]);
    let http = Client::builder().no_proxy().tls_danger_accept_invalid_certs(true);
    let http = http.redirect(reqwest::redirect::Policy::none());
    let http = http.pool_max_idle_per_host(0).build().unwrap();
    let get = async |url: String| http.get(url).send().await.unwrap();
    let hang_up = || kill_process(Pid::from_child(&server.0), Signal::HUP).unwrap();

    wait_until(|| shell.log().contains("expired on Jan  1 00:00:00 2001"));
    fs::write(shell.path("chain"), renewed.0).unwrap();
    hang_up();
    wait_until(|| shell.log().contains("The last one stays"));
    assert_eq!(get(format!("https://{public}/ready")).await.status(), 503);
    let metrics = get(format!("http://{private}/metrics")).await.text().await.unwrap();
    assert!(metrics.contains("tls_expiry_timestamp_seconds 978307200"), "{metrics}");
    assert_eq!(get(format!("https://{public}/metrics")).await.status(), 404);
    let escaped = get(format!("https://{public}/%23hmrequest1q")).await;
    assert_eq!(escaped.headers()["location"], "./#hmrequest1q");

    fs::write(shell.path("key"), renewed.1).unwrap();
    hang_up();
    wait_until(|| shell.log().contains("serving a renewed"));
    assert_eq!(get(format!("https://{public}/ready")).await.status(), 200);
}

fn until_logged(local: &Local, words: &str) {
    wait_until(|| fs::read_to_string(local.layout().log(SECOND_GATEWAY)).unwrap().contains(words));
}
