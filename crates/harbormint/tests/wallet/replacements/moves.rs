//! A guardian that has joined later is found at another address, as a founder is.

use super::*;

/// One founder is dead, so every quorum needs the newcomer.
#[test]
fn a_guardian_that_was_added_can_be_given_another_address() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    let alice = Member::funded(&mint.local, folder.path());
    mint.change(None, true);
    let founders = [0, 1, 2, 3].map(|it| Node::Guardian(GuardianId(it)));
    mint.local.kill(founders[3]).unwrap();
    mint.newcomers[0].stop();

    let mut setup = Command::new(PROGRAM);
    setup.args(["setup", "move", "--address=127.0.0.9", "--name=New 4", "--federation"]);
    let said = setup.arg(mint.local.layout().federation()).output().unwrap().stderr;
    assert!(String::from_utf8(said).unwrap().contains("--peers"));

    let [peer, client, http] = mint.local.ports().guardian(GuardianId(5));
    let listed = mint.known.charter().guardians.iter().map(|it| &*it.peer_address);
    let peers = format!("--peers={},{peer}", Vec::from_iter(listed).join(","));
    let listen = [("peers", peer), ("clients", client), ("http", http)];
    let listen = listen.map(|(port, address)| format!("--listen-{port}={address}"));
    let words = ["guardian", &peers, &listen[0], &listen[1], &listen[2]];
    mint.newcomers[0] = guardian_in(&mint.local, (&folder.path().join("site-4"), 4), &words);
    for node in &founders[..3] {
        mint.local.kill(*node).unwrap();
        mint.local.command_line(*node).push(peers.clone().into());
        mint.local.start(*node).unwrap();
    }
    let gateway = Node::Gateway(0);
    mint.local.kill(gateway).unwrap();
    mint.local.command_line(gateway).push(format!("--guardian=4={client}").into());
    mint.local.start(gateway).unwrap();
    mint.local.wait_until_ready(gateway).unwrap();
    assert_eq!(alice.succeeds("redeem 10")["balance"]["spendable"], 990);

    // The open mint can then be amended, so that everybody finds the guardian.
    for (_, keys, _) in [0, 1, 2, 4].map(|it| &mint.roster[it]) {
        let mut amend = Command::new(PROGRAM);
        amend.args(["amend", "propose", "--move-guardian=New 4", &format!("--address={peer}")]);
        let output = amend.arg("--keys").arg(keys).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    wait_for_link(&mint.local.url(gateway), mint.known.amendments().0.len() as u64 + 1);

    let mut other = Command::new(PROGRAM);
    other.args(["gateway", "--listen=127.0.0.1:0", "--receipt-file=none", "--federation"]);
    other.arg(mint.local.layout().federation()).arg(format!("--guardian=5={client}"));
    let said = String::from_utf8(other.output().unwrap().stderr).unwrap();
    assert!(said.contains("there is no guardian 5"), "{said}");
}
