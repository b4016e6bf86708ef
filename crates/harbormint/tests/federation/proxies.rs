//! Guardians and a reserve behind proxies with TLS, as `docs/servers.md` advises.

use std::{fs, net::SocketAddr, path::Path, process::Command, time::Duration};

use axum::{
    Router,
    http::{HeaderMap, Uri},
};
use harbormint_protocol::Invite;
use harbormint_transport::http::{
    self, Capacity, Entrance,
    tls::{self, Tls},
};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    sync::watch,
};

use crate::{
    audit::{run, serve_file},
    harness::{PROGRAM, with_federation},
};

#[test]
fn audit_status_and_proofs_work_over_tls_and_only_with_a_trusted_certificate() {
    with_federation(4, async |local, member| {
        let (first, password) =
            (local.guardians().next().unwrap(), local.layout().root().join("password"));
        fs::write(&password, "a proxy needs a password").unwrap();
        local
            .launch(first)
            .environment
            .push(("HARBORMINT_DASHBOARD_PASSWORD_FILE", password.clone().into()));
        local.kill(first).unwrap();
        local.start_all().unwrap();
        member.deposit(&[9]).await;
        let [(ours, tls), (other, _)] = ["ours", "other"].map(|name| {
            let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
            let file = local.layout().root().join(name);
            fs::write(&file, made.cert.pem() + &made.signing_key.serialize_pem()).unwrap();
            let tls = Tls::read(&file, &file).unwrap();
            (file, tls)
        });
        let mut charter = local.federation().charter().clone();
        let urls = charter.guardians.iter_mut().map(|guardian| &mut guardian.url);
        urls.chain([&mut charter.reserve.url]).for_each(|url| *url = proxy(url, &tls));
        let guardian = charter.guardians[0].url.clone();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let plain = serve_file(local, charter, listener, Router::new());
        let invite = Invite { gateways: vec![proxy(&plain.gateways[0], &tls)], ..plain.clone() };

        let federation = local.layout().federation();
        let command = |authorities: &Path, line: String| {
            let mut command = Command::new(PROGRAM);
            command.args(line.split(' ')).env("HARBORMINT_FEDERATION", &federation);
            command.env("SSL_CERT_FILE", authorities).env_remove("SSL_CERT_DIR");
            command
        };
        run(command(&ours, format!("audit {invite} --timeout 180")), 0, "fully backed").await;
        run(command(&other, format!("audit {plain} --timeout 180")), 3, "certificate").await;
        run(command(&ours, format!("proof fetch {guardian}")), 0, "holds no proof").await;
        run(command(&other, format!("status {guardian}")), 1, "certificate").await;
        let mut status = command(&ours, format!("status {guardian}"));
        status.arg("--password-file").arg(&password);
        let shown = tokio::task::spawn_blocking(move || status.output()).await.unwrap().unwrap();
        assert!(String::from_utf8_lossy(&shown.stdout).contains("as seen by"), "{shown:?}");
        run(command(&ours, format!("status {guardian}")), 1, "cannot ask").await;

        // The guardian can also serve TLS itself.
        let files = [("tls-certificate", &ours), ("tls-key", &ours)];
        let flags = files.map(|(flag, file)| format!("--{flag}={}", file.display()).into());
        local.command_line(first).extend(flags);
        local.kill(first).unwrap();
        local.start_all().unwrap();
        let url = local.url(first).replace("http:", "https:");
        let line = format!("status {url} --password-file {}", password.display());
        let mut status = command(&ours, line);
        let shown = tokio::task::spawn_blocking(move || status.output()).await.unwrap().unwrap();
        assert!(String::from_utf8_lossy(&shown.stdout).contains("as seen by"), "{shown:?}");
    });
}

/// The server offers HTTP/2, with which a call that times out leaves its connection in use.
#[tokio::test]
async fn a_connection_that_falls_silent_is_not_used_again() {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, made.cert.pem() + &made.signing_key.serialize_pem()).unwrap();
    let server = serve(Router::new(), &Tls::read(file.path(), file.path()).unwrap());

    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", relay.local_addr().unwrap());
    let silence = watch::Sender::new(());
    let silenced = silence.clone();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = relay.accept().await {
            let (mut far, mut silenced) = (TcpStream::connect(server).await, silenced.subscribe());
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = silenced.changed() => std::future::pending().await,
                    _ = copy_bidirectional(&mut near, far.as_mut().unwrap()) => {}
                }
            });
        }
    });

    let authority = reqwest::Certificate::from_der(made.cert.der()).unwrap();
    let client = tls::client_for([&*url]).tls_certs_only([authority]).build().unwrap();
    let call = |seconds| client.get(&url).timeout(Duration::from_secs(seconds)).send();
    call(60).await.unwrap().bytes().await.unwrap();
    silence.send_replace(());
    _ = call(1).await;
    call(20).await.expect("it waits on the silent connection");
}

/// Returns where `url` is now served with TLS.
fn proxy(url: &str, tls: &Tls) -> String {
    let url = url.to_owned();
    let pass = async move |uri: Uri, headers: HeaderMap| {
        let call = tls::client_for([&*url])
            .build()
            .unwrap()
            .get(format!("{url}{}", uri.path_and_query().unwrap()));
        let answer = call.headers(headers).send().await.unwrap();
        (answer.status(), answer.bytes().await.unwrap())
    };
    format!("https://{}", serve(Router::new().fallback(pass), tls))
}

fn serve(router: Router, tls: &Tls) -> SocketAddr {
    let listener = http::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    let entrance = Entrance { tls: Some(tls.clone()), ..listener.into() };
    let capacity =
        Capacity { connections: 16, bytes: 1 << 24, time_per_second: Duration::from_secs(1) };
    tokio::spawn(http::serve(entrance, router, capacity, |_, _| ()));
    address
}
