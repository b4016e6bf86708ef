//! Guardians and a reserve behind proxies with TLS, as `docs/operating.md` advises.

use std::{fs, path::Path, process::Command, time::Duration};

use axum::{Router, http::Uri};
use harbormint_protocol::Invite;
use harbormint_transport::{
    http::{self, Capacity, Entrance},
    tls::Tls,
};
use tokio::net::TcpListener;

use crate::{
    audit::{fetch, run, serve_file},
    harness::{PROGRAM, with_federation},
};

#[test]
fn audit_status_and_proofs_work_over_tls_and_only_with_a_trusted_certificate() {
    with_federation(4, async |local, member| {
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

        let command = |authorities: &Path, line: String| {
            let mut command = Command::new(PROGRAM);
            command.args(line.split(' ')).env("HARBORMINT_FEDERATION", local.layout().federation());
            command.env("SSL_CERT_FILE", authorities).env_remove("SSL_CERT_DIR");
            command
        };
        run(command(&ours, format!("audit {invite} --timeout 180")), 0, "fully backed").await;
        run(command(&other, format!("audit {plain} --timeout 180")), 3, "certificate").await;
        run(command(&ours, format!("proof fetch {guardian}")), 0, "holds no proof").await;
        run(command(&other, format!("status {guardian}")), 1, "certificate").await;
        let mut status = command(&ours, format!("status {guardian}"));
        let shown = tokio::task::spawn_blocking(move || status.output()).await.unwrap().unwrap();
        assert!(String::from_utf8_lossy(&shown.stdout).contains("as seen by"), "{shown:?}");
    });
}

/// Returns where `url` is now served with TLS.
fn proxy(url: &str, tls: &Tls) -> String {
    let (url, listener) = (url.to_owned(), http::listen(([127, 0, 0, 1], 0).into()).unwrap());
    let address = listener.local_addr().unwrap();
    let pass = async move |uri: Uri| fetch(format!("{url}{}", uri.path_and_query().unwrap())).await;
    let (entrance, router) =
        (Entrance { listener, tls: Some(tls.clone()) }, Router::new().fallback(pass));
    let capacity =
        Capacity { connections: 16, bytes: 1 << 24, time_per_second: Duration::from_secs(1) };
    tokio::spawn(http::serve(entrance, router, capacity, |_, _| ()));
    format!("https://{address}")
}
