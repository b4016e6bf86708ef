//! `harbormint serve --domain`, with Pebble as its certificate authority.

use std::{
    fs,
    io::Write,
    net::{SocketAddr, TcpListener, TcpStream},
    os::unix::{fs::PermissionsExt, net::UnixDatagram},
    process::{Command, Stdio},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use axum::{
    Json, Router,
    http::{StatusCode, Uri},
    response::IntoResponse,
};
use harbormint_seeds as seeds;
use harbormint_testkit::local::{Layout, Local, Node, Ports};
use harbormint_transport::http::{self, Capacity, Entrance, tls::Tls};
use reqwest::{Certificate, Client, tls::TlsInfo};
use serde_json::json;

use crate::{
    harness::PROGRAM,
    shell::{Running, Shell, wait_until},
};

const DOMAIN: &str = "mint.test";
const FAILING: &str = "\nharbormint_tls_renewal_failing 1\n";

/// A founded mint whose guardians are off, and an authority that finds every name at 127.0.0.1.
struct Scene {
    shell: Shell,
    local: Local,
    authority: [Running; 2],
}

/// The gateways' ports that stand in for others.
#[derive(Clone, Copy)]
enum Port {
    Https,
    Metrics,
    Http,
    Acme,
    Management,
    Dns,
    DnsManagement,
    Elsewhere,
}

impl Scene {
    fn new(life_s: u32) -> Self {
        let (shell, ports) = (Shell::new(), Ports::drawn(&mut seeds::rng()).unwrap());
        let layout = Layout::new(shell.path("mint"));
        let local = Local::found(PROGRAM.as_ref(), layout, ports, 4, |_| ()).unwrap();
        let at = |port: Port| local.ports().gateway(port as usize);
        let own = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        fs::write(shell.path("trusted.pem"), own.cert.pem()).unwrap();
        fs::write(shell.path("key.pem"), own.signing_key.serialize_pem()).unwrap();
        let config = json!({ "pebble": {
            "listenAddress": at(Port::Acme), "managementListenAddress": at(Port::Management),
            "certificate": "trusted.pem", "privateKey": "key.pem",
            "httpPort": at(Port::Http).port(), "certificateValidityPeriod": life_s,
        }});
        fs::write(shell.path("pebble.json"), config.to_string()).unwrap();
        let (dns, unused) = (at(Port::Dns), "-http01= -https01= -tlsalpn01= -defaultIPv6=");
        let lines = [
            format!(
                "pebble-challtestsrv -dns01 {dns} -management {} {unused}",
                at(Port::DnsManagement)
            ),
            format!("pebble -config pebble.json -dnsserver {dns}"),
        ];
        let authority = lines.map(|line| {
            let (program, options) = line.split_once(' ').unwrap();
            let mut command = Command::new(program);
            command.args(options.split(' ')).current_dir(shell.path(""));
            command.envs([("PEBBLE_VA_NOSLEEP", "1"), ("PEBBLE_WFE_NONCEREJECT", "0")]);
            command.env("PEBBLE_AUTHZREUSE", "0").stderr(Stdio::null());
            let log = fs::File::create(shell.path(format!("{program}.log"))).unwrap();
            Running(command.stdout(log).spawn().expect("Debian's package `pebble` has it"))
        });
        for port in [Port::Acme, Port::Management, Port::Dns] {
            wait_until(|| TcpStream::connect(at(port)).is_ok());
        }
        let scene = Self { shell, local, authority };
        let root = scene.get(&format!("https://{}/roots/0", scene.at(Port::Management))).unwrap();
        let trusted = fs::File::options().append(true).open(scene.shell.path("trusted.pem"));
        trusted.unwrap().write_all(root.0.as_bytes()).unwrap();
        scene
    }

    fn at(&self, port: Port) -> SocketAddr {
        self.local.ports().gateway(port as usize)
    }

    fn serve(&self, directory: Port, challenged: Port) -> Running {
        let [listen, metrics, directory, challenged] =
            [Port::Https, Port::Metrics, directory, challenged].map(|it| self.at(it));
        let line = format!(
            "serve --federation mint/federation.json --domain {DOMAIN} --threads 1 --listen {listen} \
             --listen-metrics {metrics} --listen-acme {challenged} --acme-directory https://{directory}/dir"
        );
        self.shell.start(
            &line,
            &[
                ("SSL_CERT_FILE", "trusted.pem"),
                ("NOTIFY_SOCKET", self.shell.path("notify").to_str().unwrap()),
            ],
        )
    }

    /// A page and its server's certificate, if a client that trusts only Pebble accepts that.
    fn get(&self, url: &str) -> reqwest::Result<(String, Vec<u8>)> {
        let trusted = Certificate::from_pem_bundle(&self.read("trusted.pem"))?;
        let client = Client::builder().no_proxy().tls_certs_only(trusted).tls_info(true);
        let client = client.resolve(DOMAIN, self.at(Port::Https)).build()?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            let page = client.get(url).send().await?.error_for_status()?;
            let shown = page.extensions().get().and_then(TlsInfo::peer_certificate).unwrap().into();
            Ok((page.text().await?, shown))
        })
    }

    fn page(&self, path: &str) -> Option<(String, Vec<u8>)> {
        self.get(&format!("https://{DOMAIN}:{}{path}", self.at(Port::Https).port())).ok()
    }

    fn metrics(&self) -> String {
        self.local.get(Node::Gateway(Port::Metrics as usize), "/metrics").unwrap_or_default()
    }

    fn read(&self, file: &str) -> Vec<u8> {
        fs::read(self.shell.path(file)).unwrap()
    }

    fn count_at_authority(&self, words: &str) -> usize {
        String::from_utf8(self.read("pebble.log")).unwrap().matches(words).count()
    }

    /// Puts a certificate for the same key in its place, of which only the last third is left.
    fn age_certificate(&self) {
        self.put_certificate(1000, 400);
    }

    fn put_certificate(&self, age_s: u64, left_s: u64) {
        let key = String::from_utf8(self.read("mint/tls/privkey.pem")).unwrap();
        let mut terms = rcgen::CertificateParams::new([DOMAIN.to_owned()]).unwrap();
        let now = x509_parser::time::ASN1Time::now().to_datetime();
        terms.not_before = now - std::time::Duration::from_secs(age_s);
        terms.not_after = now + std::time::Duration::from_secs(left_s);
        let old = terms.self_signed(&rcgen::KeyPair::from_pem(&key).unwrap()).unwrap().pem();
        fs::write(self.shell.path("mint/tls/fullchain.pem"), &old).unwrap();
        let trusted = [self.read("trusted.pem"), old.into()].concat();
        fs::write(self.shell.path("trusted.pem"), trusted).unwrap();
    }
}

#[test]
fn one_port_has_the_gateway_and_the_wallet_and_a_restart_needs_no_authority() {
    let mut scene = Scene::new(90 * 86_400);
    let server = scene.serve(Port::Acme, Port::Http);
    wait_until(|| scene.page("/").is_some());
    let (page, first) = scene.page("/").unwrap();
    assert!(page.contains("wallet.js"), "{page}");
    assert!(scene.page("/federation").unwrap().0.contains("\"charter\""));
    assert!(scene.metrics().contains("\nharbormint_tls_renewal_failing 0\n"));
    assert!(TcpStream::connect(scene.at(Port::Http)).is_err());
    for (file, mode) in [("acme-account", 0o600), ("privkey", 0o640), ("fullchain", 0o644)] {
        let found = fs::metadata(scene.shell.path(format!("mint/tls/{file}.pem"))).unwrap();
        assert_eq!(found.permissions().mode() & 0o777, mode, "{file}");
    }

    drop(server);
    // The authority is stopped.
    scene.authority.iter_mut().for_each(|it| it.0.kill().unwrap());
    let _server = scene.serve(Port::Acme, Port::Http);
    wait_until(|| scene.page("/").is_some());
    assert_eq!(scene.page("/").unwrap().1, first);
    assert_eq!(scene.shell.log().matches("asking for a TLS certificate").count(), 1);
}

#[test]
fn a_renewal_that_fails_leaves_the_last_certificate_says_why_and_is_tried_again() {
    let scene = Scene::new(90 * 86_400);
    let server = scene.serve(Port::Acme, Port::Http);
    wait_until(|| scene.page("/").is_some());
    drop(server);
    scene.age_certificate();

    let taken = TcpListener::bind(scene.at(Port::Elsewhere)).unwrap();
    let server = scene.serve(Port::Acme, Port::Elsewhere);
    wait_until(|| scene.metrics().contains(FAILING));
    wait_until(|| scene.shell.log().contains("cannot listen on"));
    drop((server, taken));
    // The authority's call now finds a closed port.
    let server = scene.serve(Port::Acme, Port::Elsewhere);
    wait_until(|| scene.shell.log().contains("that port 80 is open"));
    drop(server);

    let taken = TcpListener::bind(scene.at(Port::Http)).unwrap();
    let _server = scene.serve(Port::Acme, Port::Http);
    wait_until(|| scene.metrics().contains(FAILING));
    let (_, old) = scene.page("/").unwrap();
    drop(taken);
    wait_until(|| scene.page("/").is_some_and(|(_, shown)| shown != old));
    wait_until(|| scene.metrics().contains("\nharbormint_tls_renewal_failing 0\n"));
    assert_eq!(scene.count_at_authority("accounts in memory"), 1);
}

#[test]
fn a_running_server_renews_a_certificate_that_comes_due() {
    let scene = Scene::new(6);
    let _server = scene.serve(Port::Acme, Port::Http);
    wait_until(|| scene.shell.log().matches("serving a renewed TLS certificate").count() >= 2);
    assert_eq!(scene.count_at_authority("accounts in memory"), 1);
}

#[test]
fn a_first_try_that_fails_is_not_repeated_at_once() {
    let scene = Scene::new(90 * 86_400);
    let mut server = scene.serve(Port::Elsewhere, Port::Http);
    wait_until(|| scene.shell.log().contains("Nothing is served, and the next try is in 15m"));
    assert!(server.0.try_wait().unwrap().is_none());
}

#[test]
fn a_certificate_from_another_authority_does_not_keep_the_one_now_named_from_being_asked() {
    let scene = Scene::new(90 * 86_400);
    let server = scene.serve(Port::Acme, Port::Http);
    wait_until(|| scene.page("/").is_some());
    drop(server);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    let calls = withhold_certificates(&scene);
    let _server = scene.serve(Port::Elsewhere, Port::Http);
    wait_until(|| scene.metrics().contains(FAILING));
    assert!(calls.lock().unwrap().iter().any(|it| it == "/finalize"));
    assert!(scene.page("/").is_some(), "the last one stays");
}

#[test]
fn systemd_hears_of_no_start_while_the_first_proof_fails() {
    let scene = Scene::new(90 * 86_400);
    let systemd = UnixDatagram::bind(scene.shell.path("notify")).unwrap();
    let _server = scene.serve(Port::Acme, Port::Elsewhere);
    wait_until(|| scene.shell.log().contains("that port 80 is open"));
    systemd.set_nonblocking(true).unwrap();
    assert!(systemd.recv(&mut [0; 64]).is_err(), "it has said that it is ready");
}

#[test]
fn a_failed_download_is_repeated_without_a_new_order_and_no_sooner_than_the_authority_asks() {
    let scene = Scene::new(90 * 86_400);
    fs::create_dir(scene.shell.path("mint/tls")).unwrap();
    let key = rcgen::KeyPair::generate().unwrap().serialize_pem();
    fs::write(scene.shell.path("mint/tls/privkey.pem"), key).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    let calls = withhold_certificates(&scene);
    scene.put_certificate(100, 40);

    let began = Instant::now();
    let _server = scene.serve(Port::Elsewhere, Port::Http);
    let pauses = || {
        let log = scene.shell.log();
        Vec::from_iter(
            log.lines().filter_map(|it| Some(it.split_once("the next try is in ")?.1.to_owned())),
        )
    };
    wait_until(|| pauses().len() >= 3);
    let count = |path| calls.lock().unwrap().iter().filter(|it| *it == path).count();
    assert_eq!((count("/newOrder"), count("/finalize"), count("/certificate")), (1, 1, 3));
    let pauses = Vec::from_iter(pauses().iter().map(|it| humantime::parse_duration(it).unwrap()));
    assert_eq!(pauses.len(), 3);
    assert_eq!(pauses[..2], [1, 2].map(Duration::from_secs));
    // The log has the whole seconds that were left of the hour when it was written.
    let (hour, since_asked) = (Duration::from_hours(1), began.elapsed() - pauses[0] - pauses[1]);
    assert!(pauses[2] <= hour && (pauses[2] + since_asked).as_secs() >= 3599, "{pauses:?}");
}

#[test]
fn a_restart_forgets_neither_an_open_order_nor_the_pause_that_the_authority_has_asked_for() {
    let scene = Scene::new(90 * 86_400);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    let calls = withhold_certificates(&scene);

    // With no certificate yet, each start makes one try in 15 minutes.
    for tries in 1..=4 {
        let _server = scene.serve(Port::Elsewhere, Port::Http);
        wait_until(|| scene.shell.log().matches("the next try is in").count() == tries);
    }
    let count = |path| calls.lock().unwrap().iter().filter(|it| *it == path).count();
    assert_eq!((count("/newOrder"), count("/certificate"), count("/newAccount")), (1, 3, 3));
    assert!(scene.shell.log().contains("has asked not to be called"));
}

/// An authority that issues, but hands nothing over, and the third time asks for an hour's pause.
/// Returns the paths that it is called at.
fn withhold_certificates(scene: &Scene) -> Arc<Mutex<Vec<String>>> {
    let (address, calls) = (scene.at(Port::Elsewhere), Arc::<Mutex<Vec<String>>>::default());
    let noted = calls.clone();
    let answer = async move |uri: Uri| {
        let (at, mut calls) =
            (|page: &str| format!("https://{address}/{page}"), noted.lock().unwrap());
        calls.push(uri.path().into());
        let count = |path| calls.iter().filter(|it| *it == path).count();
        let name = json!({ "type": "dns", "value": DOMAIN });
        let is_issued = count("/finalize") >= count("/newOrder");
        let (status, body) = match uri.path() {
            "/dir" | "/newNonce" => (
                200,
                json!({
                    "newNonce": at("newNonce"), "newAccount": at("newAccount"), "newOrder": at("newOrder")
                }),
            ),
            "/newAccount" => (200, json!({ "status": "valid" })),
            "/proof" => (200, json!({ "identifier": name, "status": "valid", "challenges": [] })),
            "/certificate" => {
                (503, json!({ "type": "urn:ietf:params:acme:error:serverInternal", "status": 503 }))
            }
            _ => (
                200,
                json!({
                    "status": if is_issued { "valid" } else { "ready" }, "identifiers": [name],
                    "authorizations": [at("proof")], "finalize": at("finalize"), "certificate": at("certificate"),
                }),
            ),
        };
        let pause = if count("/certificate") >= 3 { "3600" } else { "0" };
        let headers = [
            ("replay-nonce", "nonce".into()),
            ("location", at("order")),
            ("retry-after", pause.into()),
        ];
        (StatusCode::from_u16(status).unwrap(), headers, Json(body)).into_response()
    };
    let tls = Tls::read(&scene.shell.path("trusted.pem"), &scene.shell.path("key.pem")).unwrap();
    let entrance = Entrance { tls: Some(tls), ..http::listen(address).unwrap().into() };
    let capacity =
        Capacity { connections: 32, bytes: 8 << 20, time_per_second: Duration::from_secs(1) };
    tokio::spawn(http::accept(
        entrance,
        Router::new().fallback(answer).into(),
        capacity,
        |_, _| (),
    ));
    calls
}
