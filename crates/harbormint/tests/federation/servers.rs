//! What all servers share: a configuration file, TLS that follows its files, and named proxies.

use std::{fs, process::Command};

use harbormint_testkit::local::{Node, Ports};
use rcgen::{CertificateParams, KeyPair, date_time_ymd};
use reqwest::Client;
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    harness::{PROGRAM, with_federation},
    shell::{Shell, wait_until},
};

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
async fn an_expired_certificate_is_reported_and_only_a_whole_renewal_replaces_it() {
    let (shell, ports) = (Shell::new(), Ports::any().unwrap());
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

    fs::write(shell.path("key"), renewed.1).unwrap();
    hang_up();
    wait_until(|| shell.log().contains("serving a renewed"));
    assert_eq!(get(format!("https://{public}/ready")).await.status(), 200);
}

#[test]
fn a_guardian_that_may_open_too_few_files_says_so() {
    let line = format!("ulimit -n 64 && exec '{PROGRAM}' guardian --keys none --data none");
    let output = Command::new("sh").args(["-c", &line]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("open files, and may have 64"));
}
