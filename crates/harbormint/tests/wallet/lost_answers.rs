//! A request is accepted, its answer is lost, and the mint changes before the wallet asks again.

use std::{
    io::{self, Read},
    net::{Shutdown, TcpListener, TcpStream},
};

use harbormint_protocol::GuardianId;

use super::{replacements::Changing, *};

/// Relays to `gateway`. It passes a request on, and no answer to it back.
fn losing_answers(gateway: &str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let gateway = gateway.trim_start_matches("http://").trim_end_matches('/').to_owned();
    let relay = move |mut near: TcpStream| -> io::Result<()> {
        let mut far = TcpStream::connect(&gateway)?;
        let (mut answers, mut back) = (far.try_clone()?, near.try_clone()?);
        thread::spawn(move || io::copy(&mut answers, &mut back));
        thread::spawn(move || {
            let mut bytes = [0; 1 << 16];
            while let Ok(count @ 1..) = near.read(&mut bytes) {
                if bytes.starts_with(b"POST /submit") {
                    near.shutdown(Shutdown::Write)?;
                }
                far.write_all(&bytes[..count])?;
            }
            Ok::<_, io::Error>(())
        });
        Ok(())
    };
    thread::spawn(move || listener.incoming().try_for_each(|it| relay(it?)));
    url
}

#[test]
fn a_deposit_that_a_former_roster_has_accepted_is_collected_with_no_word_from_the_reserve() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    let alice = Member::join(&mint.local, folder.path().join("alice"));
    alice.succeeds("faucet 1000");
    // So the guardian who leaves is one of those who attest it.
    let last = Node::Guardian(GuardianId(3));
    mint.local.kill(last).unwrap();
    let relay = losing_answers(&mint.local.url(Node::Gateway(0)));
    let mut deposit = alice.start(&format!("deposit 1000 --gateway {relay} --timeout 600"));
    let status = format!("{}/status", super::replacements::pages(&mint.local, 0));
    let is_accepted = |_| {
        thread::sleep(Duration::from_millis(100));
        let page = harbormint_devnet::http::get(&status).unwrap_or_default();
        serde_json::from_slice::<Value>(&page)
            .is_ok_and(|it| it["deposited"].to_string().contains("1000"))
    };
    assert!((0..3000).any(is_accepted));
    deposit.kill().unwrap();
    deposit.wait().unwrap();
    mint.local.start(last).unwrap();

    mint.change(Some(0), true);
    mint.local.kill(Node::Reserve).unwrap();
    assert_eq!(alice.exits(0, "check --timeout 120")["balance"]["spendable"], 1000);
}
