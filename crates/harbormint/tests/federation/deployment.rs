//! What the files in `deploy/` count on, and options as service managers pass them.

use std::{cell::RefCell, fs, os::unix::net::UnixDatagram, process::Command};

use harbormint_devnet::http;
use harbormint_protocol::{GuardianId, Invite};
use harbormint_testkit::local::Node;

use crate::{
    backups::log,
    harness::{PATIENCE, guardian, with_federation},
    shell::{Shell, wait_until},
};

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

#[test]
fn a_blank_variable_counts_as_not_set_unless_it_names_a_file() {
    with_federation(4, async |local, member| {
        for node in local.guardians() {
            let blank = ["HARBORMINT_RESERVE_URL", "HARBORMINT_LOG", "HARBORMINT_THREADS"];
            local.launch(node).environment.extend(blank.map(|name| (name, "".into())));
            local.kill(node).unwrap();
            fs::write(local.layout().log(node), "").unwrap();
            local.start_all().unwrap();
        }
        member.deposit(&[0]).await;
        wait_until(|| log(local, guardian(0)).contains("ordering works"));
    });
    let shell = Shell::new();
    let line = "setup code --name Quay --address quay.example";
    assert!(!shell.start(line, &[("HARBORMINT_PASSPHRASE_FILE", "")]).succeeds());
    assert!(shell.log().contains("--passphrase-file"), "{}", shell.log());
}

#[test]
fn a_reserves_url_that_cannot_work_is_refused_at_once() {
    let shell = Shell::new();
    fs::write(shell.path("blank.toml"), "reserve_url = ''").unwrap();
    assert!(shell.reject("guardian --keys k --data d --config blank.toml").contains("a URL"));
    for url in ["", "reserve.example", "localhost:7410", "ftp://a", "http://", "http://a?b"] {
        for command in ["guardian --keys k --data d", "recover", "setup invite"] {
            let said = shell.reject(&format!("{command} --reserve-url={url}"));
            assert!(said.contains("expected a URL"), "{said}");
        }
    }
}

#[test]
fn each_server_tells_systemd_that_it_has_started_and_one_that_fails_does_not() {
    with_federation(4, async |local, _| {
        let shell = Shell::new();
        let (path, mut heard) = (shell.path("notify"), [0; 64]);
        let systemd = UnixDatagram::bind(&path).unwrap();
        let variable = [("NOTIFY_SOCKET", path.to_str().unwrap())];

        let taken = format!("web-wallet --listen {}", local.ports().reserve());
        assert!(!shell.start(&taken, &variable).succeeds());
        systemd.set_nonblocking(true).unwrap();
        assert!(systemd.recv(&mut heard).is_err());

        systemd.set_nonblocking(false).unwrap();
        systemd.set_read_timeout(Some(PATIENCE)).unwrap();
        let mut assert_started = || {
            let length = systemd.recv(&mut heard).unwrap();
            assert_eq!(&heard[..length], b"READY=1\n");
        };
        let worker = Node::Worker(GuardianId(0), 0);
        for node in [Node::Reserve, guardian(0), Node::Gateway(0), worker] {
            local.launch(node).environment.push(("NOTIFY_SOCKET", path.clone().into()));
            if node != worker {
                local.kill(node).unwrap();
            }
            local.start(node).unwrap();
            assert_started();
        }
        let _web =
            shell.start(&format!("web-wallet --listen {}", local.ports().web_wallet()), &variable);
        assert_started();
    });
}

/// Only their folders and ports are changed.
#[test]
fn a_gateway_and_a_web_wallet_serve_with_the_packages_options() {
    with_federation(4, async |local, _| {
        let (shell, public, private) =
            (Shell::new(), local.ports().gateway(4), local.ports().gateway(5));
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        fs::create_dir(shell.path("tls")).unwrap();
        fs::write(shell.path("tls/fullchain.pem"), made.cert.pem()).unwrap();
        fs::write(shell.path("tls/privkey.pem"), made.signing_key.serialize_pem()).unwrap();
        fs::copy(local.layout().federation(), shell.path("federation.json")).unwrap();
        let trusted = reqwest::Certificate::from_pem(made.cert.pem().as_bytes()).unwrap();

        for (server, page) in [("gateway", "ready"), ("web-wallet", "wallet.js")] {
            let file = fs::read_to_string(format!("{DEPLOY}/config/{server}.toml")).unwrap();
            let file = file.replace("/etc/harbormint/", "");
            fs::write(shell.path("own.toml"), file.replace("/var/lib/harbormint-gateway/", ""))
                .unwrap();
            let ports = format!("--listen {public} --listen-metrics {private}");
            let server =
                RefCell::new(shell.start(&format!("{server} --config own.toml {ports}"), &[]));
            let client = reqwest::Client::builder().no_proxy().tls_certs_only([trusted.clone()]);
            let client = client.build().unwrap();
            wait_until(|| {
                assert!(server.borrow_mut().0.try_wait().unwrap().is_none(), "{}", shell.log());
                http::body(client.get(format!("https://{public}/{page}"))).is_ok()
            });
        }
    });
}

#[test]
fn every_unit_waits_for_its_start_and_is_spared_by_needrestart() {
    let files = fs::read_dir(format!("{DEPLOY}/systemd")).unwrap().map(|it| it.unwrap().path());
    let units = Vec::from_iter(files.filter(|it| it.extension().is_some_and(|it| it == "service")));
    assert_eq!(units.len(), 7);
    // This is how needrestart reads its settings.
    let is_spared =
        r"do shift; %r = %{$nrconf{override_rc}}; exit !grep { $ARGV[0] =~ $_ && !$r{$_} } keys %r";
    for unit in units {
        assert!(fs::read_to_string(&unit).unwrap().contains("\nType=notify\n"), "{unit:?}");
        let mut perl = Command::new("perl");
        perl.args(["-e", is_spared, &format!("{DEPLOY}/debian/needrestart.conf")]);
        assert!(perl.arg(unit.file_name().unwrap()).status().unwrap().success(), "{unit:?}");
    }
}

#[test]
fn the_page_for_each_second_is_small_and_a_shop_has_the_metrics_of_its_alerts() {
    with_federation(4, async |local, _| {
        let scrapes = fs::read_to_string(format!("{DEPLOY}/prometheus.yml")).unwrap();
        let path = scrapes.lines().find_map(|it| it.trim().strip_prefix("metrics_path: "));
        let page = local.get(guardian(0), path.unwrap()).unwrap();
        assert!(page.len() < 1000, "{page}");
        for series in ["harbormint_outage", "harbormint_obstacle"] {
            assert!(page.contains(&format!("{series}{{reason=\"no_quorum\"}} ")), "{page}");
        }

        let (shell, private) = (Shell::new(), local.ports().gateway(5));
        let invite = Invite::new(local.federation(), vec![local.url(Node::Gateway(0))]);
        let line = format!(
            "shop --data shop --invite {invite} --listen {} --listen-metrics {private}",
            local.ports().shop()
        );
        let _shop = shell.start(&line, &[]);
        let metrics = || local.get(Node::Gateway(5), "/metrics");
        wait_until(|| metrics().is_ok());
        let rules = fs::read_to_string(format!("{DEPLOY}/alerts.yml")).unwrap();
        let words = rules.split(|c: char| !c.is_alphanumeric() && c != '_');
        let names = Vec::from_iter(words.filter(|it| it.starts_with("harbormint_shop_")));
        assert!(!names.is_empty());
        for name in names {
            assert!(metrics().unwrap().contains(&format!("\n{name} ")), "{name}");
        }
    });
}
