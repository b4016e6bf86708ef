//! Who sees the member's network address: gateways, guardians and proxies.

use std::{
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    process::Command,
    sync::{Arc, Mutex},
    thread,
};

use harbormint_protocol::Invite;
use harbormint_testkit::local::{Local, Node};
use serde_json::Value;

use crate::{Member, PROGRAM, federation};

/// A SOCKS5 proxy that leads every name to this machine. Returns its URL, and what it was asked for.
fn socks_proxy() -> (String, Arc<Mutex<Vec<String>>>) {
    let (listener, asked) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<Mutex<Vec<_>>>::default());
    let (url, log) = (format!("socks5://{}", listener.local_addr().unwrap()), asked.clone());
    let serve = move |mut near: &TcpStream| -> io::Result<()> {
        let read = |count: u8| {
            let (mut from, mut bytes) = (near, vec![0; count.into()]);
            from.read_exact(&mut bytes).map(|()| bytes)
        };
        read(read(2)?[1])?;
        { near }.write_all(&[5, 0])?;
        let is_name = read(4)?[3] == 3;
        let host = read(if is_name { read(1)?[0] } else { 4 })?;
        let port = u16::from_be_bytes(read(2)?.try_into().unwrap());
        let host = if is_name { String::from_utf8(host).unwrap() } else { "127.0.0.1".into() };
        log.lock().unwrap().push(format!("http://{host}:{port}"));
        let far = &TcpStream::connect(("127.0.0.1", port))?;
        near.write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0])?;
        thread::scope(|scope| {
            for (mut from, mut to) in [(near, far), (far, near)] {
                scope.spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Write)));
            }
        });
        Ok(())
    };
    thread::spawn(move || {
        for near in listener.incoming() {
            let serve = serve.clone();
            thread::spawn(move || serve(&near?));
        }
    });
    (url, asked)
}

/// Stops the guardians and listens in their places. The result says whether any has been called.
fn watch_guardians(local: &mut Local) -> impl Fn() -> bool + use<> {
    local.guardians().for_each(|guardian| local.kill(guardian).unwrap());
    let guardians = local.federation().charter().guardians.iter();
    let addresses = guardians.flat_map(|it| [&it.client_address, &it.url["http://".len()..]]);
    let listeners: Vec<_> = addresses.map(|address| TcpListener::bind(address).unwrap()).collect();
    listeners.iter().for_each(|listener| listener.set_nonblocking(true).unwrap());
    move || listeners.iter().any(|listener| listener.accept().is_ok())
}

impl Member {
    fn behind(&self, (variable, proxy): (&str, &str), arguments: &str) -> Value {
        let mut command = self.command(arguments);
        command.env_clear().env("HARBORMINT_WALLET", &self.0).env(variable, proxy);
        serde_json::from_slice(&command.output().unwrap().stdout).unwrap()
    }
}

#[test]
fn a_socks_proxy_carries_every_call_and_resolves_an_onion_name() {
    let folder = tempfile::tempdir().unwrap();
    let (local, (proxy, asked)) = (federation(folder.path()), socks_proxy());
    let onion = local.url(Node::Gateway(0)).replace("127.0.0.1", "mint.onion");
    let join = format!("join {}", Invite::new(local.federation(), vec![onion.clone()]));
    let alice = Member(folder.path().join("alice"));
    for unusable in ["", "ftp://127.0.0.1:1"] {
        assert_eq!(alice.behind(("ALL_PROXY", unusable), &join)["error"]["code"], 728);
    }
    for command in [&join, "faucet 100", "deposit 100", "redeem 40"] {
        let said = alice.behind(("https_proxy", &proxy), &format!("{command} --timeout 600"));
        assert!(said["error"].is_null() && said["went_direct"].is_null(), "{said}");
    }
    let asked = asked.lock().unwrap();
    assert!(asked.contains(&onion) && asked.contains(&local.url(Node::Reserve)), "{asked:?}");
}

#[test]
fn only_a_payment_with_no_proxy_goes_past_a_silent_gateway_and_it_says_so() {
    let folder = tempfile::tempdir().unwrap();
    let (mut local, (proxy, _)) = (federation(folder.path()), socks_proxy());
    let alice = Member::funded(&local, folder.path());
    let invite = Invite::new(local.federation(), vec![local.url(Node::Gateway(0))]);
    local.kill(Node::Gateway(0)).unwrap();
    let was_called = watch_guardians(&mut local);

    for (status, command) in [
        (0, "balance"),
        (0, "send 5"),
        (1, "check"),
        (1, "check 3"),
        (1, "restore"),
        (1, &format!("join {invite}")),
    ] {
        alice.exits(status, &format!("{command} --timeout 1"));
    }
    for (command, code) in [("redeem 40 --timeout 1", 722), ("redeem 40 --direct", 728)] {
        assert_eq!(alice.behind(("ALL_PROXY", &proxy), command)["error"]["code"], code);
    }
    assert!(!was_called());
    let goes_direct =
        |_| alice.exits(3, "check --timeout 1")["went_direct"] == true && was_called();
    assert!((0..60).any(goes_direct));
}

#[test]
fn a_gateway_that_is_no_url_or_is_public_without_tls_is_a_wrong_command_line() {
    for url in ["http://", "http://127.0.0.1:74010", "http://127.0.0.1 :1", "http://mint.example"] {
        for command in [["wallet", "address"], ["setup", "invite"]] {
            let output =
                Command::new(PROGRAM).args(command).args(["--gateway", url]).output().unwrap();
            let said = String::from_utf8(output.stderr).unwrap();
            assert!(output.status.code() == Some(2) && said.contains("the gateway"), "{said}");
        }
    }
}

#[test]
fn a_fifth_gateway_is_tried() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let alice = Member::funded(&local, folder.path());
    let dead: String = (0..4).map(|it| format!(" --gateway http://127.0.0.1:1/{it}")).collect();
    alice.exits(0, &format!("check{dead} --gateway {} --timeout 60", local.url(Node::Gateway(0))));
}
