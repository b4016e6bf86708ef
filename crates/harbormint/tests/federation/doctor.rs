//! `harbormint doctor`, on a sound mint and on one whose addresses fail in each way.

use std::{ffi::OsStr, process::Command};

use harbormint_protocol::Invite;
use harbormint_testkit::local::Node;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
};

use crate::harness::{PROGRAM, guardian, with_federation};

/// Returns whether it passed, and what it printed.
async fn doctor(mint: impl AsRef<OsStr>, options: &str) -> (bool, String) {
    let mut command = Command::new(PROGRAM);
    command.arg("doctor").arg(mint).args(options.split(' '));
    let output = tokio::task::spawn_blocking(move || command.output()).await.unwrap().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

/// Why it says that this `service` of `owner` has failed.
fn cause<'a>(said: &'a str, service: &str, owner: &str) -> &'a str {
    let is_it =
        |line: &str| line.starts_with(&format!("FAILED  {service}")) && line.contains(owner);
    said.lines().skip_while(|line| !is_it(line)).nth(1).unwrap_or_else(|| panic!("{said}"))
}

#[test]
fn it_names_each_address_that_is_closed_silent_or_leads_elsewhere() {
    with_federation(4, async |local, member| {
        let (gateways, guardians) =
            (vec![local.url(Node::Gateway(0))], vec![local.url(guardian(0))]);
        let fingerprint = member.federation.fingerprint();
        let invite = Invite { fingerprint, gateways, guardians }.to_string();
        let (passed, said) = doctor(&invite, "--timeout 180").await;
        assert!(passed && said.contains("All 14 addresses work"), "{said}");

        // Guardian 1 is gone, and its first two ports are forwarded to guardian 0's clients' port.
        local.kill(guardian(1)).unwrap();
        local.kill(Node::Gateway(0)).unwrap();
        let sites = member.federation.all_sites();
        for address in [&sites[1].peer_address, &sites[1].client_address] {
            let (listener, to) = (TcpListener::bind(address).await.unwrap(), sites[0].clone());
            tokio::spawn(async move {
                while let Ok((mut caller, _)) = listener.accept().await {
                    let mut callee = TcpStream::connect(&to.client_address).await.unwrap();
                    tokio::spawn(async move { copy_bidirectional(&mut caller, &mut callee).await });
                }
            });
        }
        let (passed, said) = doctor(&invite, "--timeout 180").await;
        assert!(!passed && said.contains("4 of 14 addresses fail"), "{said}");
        assert!(cause(&said, "peers", "guardian 1").contains("leads to a clients' port"), "{said}");
        assert!(cause(&said, "clients", "guardian 1").contains("this guardian does not"), "{said}");
        assert!(cause(&said, "HTTP", "guardian 1").contains("is closed"), "{said}");
        assert!(cause(&said, "HTTP", "a gateway").contains("is closed"), "{said}");

        // With so short a timeout others may fail too, and a busy machine may not even connect.
        local.pause(guardian(2)).unwrap();
        let (_, said) = doctor(local.layout().federation(), "--timeout 2 --skip-peer-ports").await;
        local.resume(guardian(2)).unwrap();
        let why = cause(&said, "clients", "guardian 2");
        assert!(why.contains("but silent") || why.contains("no reply"), "{said}");
        assert!(said.contains("of 9 addresses fail") && !said.contains("peers"), "{said}");

        let (passed, said) = doctor("federatoin.json", "--timeout 1").await;
        assert!(!passed && said.contains("neither a file nor an invite code"), "{said}");
    });
}
