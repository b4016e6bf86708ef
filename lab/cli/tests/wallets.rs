//! The benchmark's real wallets, held against the program that members run.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

use std::{
    collections::BTreeMap,
    fs, io, mem,
    path::Path,
    process::Command,
    sync::{Arc, Mutex},
};

use harbormint_client::gateway::{Dialer, Http, Link};
use harbormint_protocol::Invite;
use harbormint_seeds as seeds;
use harbormint_testkit::local::{Layout, Node, companion, seeded};
use http_body_util::{BodyExt, Full};
use hyper::{
    Request, Response,
    body::{Bytes, Incoming},
    service::service_fn,
};
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto,
};
use rustls::{ServerConfig, crypto::aws_lc_rs};
use serde_json::Value;
use tokio::{net::TcpListener, runtime::Runtime};
use tokio_rustls::TlsAcceptor;

const LAB: &str = env!("CARGO_BIN_EXE_harbormint-lab");

/// With one gateway, a busy machine causes no probe and no second call.
const REISSUES: &str = r#"
name = "wallets"
guardians = 4
gateways = 1
phase = [{ seconds = 3, rate = 10 }]
mix = { reissue = 1 }
shape = [{ inputs = 2, outputs = 3 }]
"#;

/// The number of connections, and of calls by the first part of their path.
type Counts = BTreeMap<String, u64>;

#[test]
fn a_member_of_the_benchmark_makes_the_calls_of_a_real_send_and_of_a_real_receive() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let each = &bench(folder, REISSUES)["per_member"];
    let calls = each["calls"].as_object().unwrap().iter().map(|(path, mean)| (&**path, mean));
    let member: Counts = (calls.chain([("connections", &each["connections"])]))
        .map(|(name, mean)| (name.into(), mean.as_f64().unwrap().round() as u64))
        .collect();
    assert_eq!(member.get("/submit"), Some(&1));

    let program = companion(Path::new(LAB), "harbormint").unwrap();
    let mut local = seeded(&program, Layout::new(folder.join("mint")), 4, |_| ()).unwrap();
    local.start_all().unwrap();
    let (runtime, seen) = (Runtime::new().unwrap(), Arc::default());
    let url = runtime.block_on(spy(&local.url(Node::Gateway(0)), folder, Arc::clone(&seen)));
    let wallet = |name: &str, arguments: &str| {
        let mut command = Command::new(&program);
        command.args(["wallet", "--json", "--timeout=600"]).args(arguments.split(' '));
        command.env("HARBORMINT_WALLET", folder.join(name));
        let output = command.env("SSL_CERT_FILE", folder.join("spy.pem")).output().unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
        let answer: Value = serde_json::from_slice(&output.stdout).unwrap();
        (answer, mem::take(&mut *seen.lock().unwrap()))
    };
    let join = format!("join {}", Invite::new(local.federation(), vec![url]));
    for name in ["payer", "payee"] {
        [&*join, "faucet 1000", "deposit 1000"].iter().for_each(|it| drop(wallet(name, it)));
    }

    // On a busy machine a wallet may have to repeat a call, or to go on without an answer.
    let mut payments = Vec::new();
    while payments.len() < 5 {
        let (sent, by_payer) = wallet("payer", "send 37");
        let (_, by_payee) =
            wallet("payee", &format!("receive {}", sent["token"].as_str().unwrap()));
        if by_payer == member && by_payee == member {
            return;
        }
        payments.push((by_payer, by_payee));
    }
    panic!("a member has {member:?}, but `send` and `receive` have {payments:#?}");
}

#[test]
fn wallets_make_every_kind_of_request_and_leave_a_gateway_that_dies() {
    let folder = tempfile::tempdir().unwrap();
    let workload = r#"
        name = "all kinds"
        guardians = 4
        preloaded_spent = 1_000
        phase = [{ seconds = 5, rate = 30 }]
        shape = [{ inputs = 2, outputs = 3 }]
        fault = [{ at_s = 2, for_s = 2, kind = "kill_gateway" }]
        [mix]
        reissue = 4
        deposit = 1
        redeem = 1
        check = 1
        retry = 1
        lost_answer = 1
        race = 1
        replay = 1
        forged = 1
    "#;
    let report = bench(folder.path(), workload);
    assert_eq!(report["members"], "wallets");
    assert!(report["notes_respent"].as_u64() > Some(0));
    assert!(report["generator_cpu_us_per_request"].as_f64() > Some(0.0));
    assert!(report["per_member"]["calls"]["/attest-deposit"].as_f64() > Some(0.0));
}

/// The report of a run with real wallets, which must pass.
fn bench(folder: &Path, workload: &str) -> Value {
    fs::write(folder.join("workload.toml"), workload).unwrap();
    let arguments =
        "bench workload.toml --wallets --excuse-lag --work-dir work --report report.json";
    let mut command = Command::new(LAB);
    command.args(arguments.split(' ')).arg(format!("--seed={}", seeds::random::<u32>()));
    let output = command.current_dir(folder).output().unwrap();
    let text = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
    assert!(output.status.success(), "{text}");
    serde_json::from_slice(&fs::read(folder.join("report.json")).unwrap()).unwrap()
}

/// Puts TLS in front of `gateway`, and counts what passes. Returns its own URL.
async fn spy(gateway: &str, folder: &Path, seen: Arc<Mutex<Counts>>) -> String {
    let own = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    fs::write(folder.join("spy.pem"), own.cert.pem()).unwrap();
    let mut tls = (ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into()))
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![own.cert.der().clone()], own.signing_key.into())
        .unwrap();
    tls.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    let (tls, link) =
        (TlsAcceptor::from(Arc::new(tls)), Link::new(gateway, Dialer::default()).unwrap());

    let note = move |name: String| *seen.lock().unwrap().entry(name).or_default() += 1;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            note("connections".into());
            let (handshake, link, note) = (tls.accept(stream), link.clone(), note.clone());
            let service = service_fn(move |request: Request<Incoming>| {
                note(format!("/{}", request.uri().path().split('/').nth(1).unwrap()));
                pass_on(link.clone(), request)
            });
            tokio::spawn(async move {
                let stream = TokioIo::new(handshake.await?);
                auto::Builder::new(TokioExecutor::new()).serve_connection(stream, service).await
            });
        }
    });
    url
}

async fn pass_on(link: Link, request: Request<Incoming>) -> io::Result<Response<Full<Bytes>>> {
    let (head, body) = request.into_parts();
    let body = body.collect().await.map_err(io::Error::other)?.to_bytes();
    let answer = link.call(head.method, head.uri.path(), head.headers, body).await;
    let answer = answer.map_err(io::Error::other)?;
    Response::builder().status(answer.status).body(Full::new(answer.body)).map_err(io::Error::other)
}
