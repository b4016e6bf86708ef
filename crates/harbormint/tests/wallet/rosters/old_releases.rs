//! Keys are not dealt while a guardian runs release 0.5, which could be left without its shares.

use super::*;

/// The stand-in for guardian 3 lacks every page that 0.5 lacks.
#[test]
fn no_operator_approves_new_keys_beside_a_guardian_of_0_5_unless_it_is_left_out() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    mint.stop(&[3]);
    let (address, runtime) =
        (mint.local.ports().guardian(GuardianId(3))[2], tokio::runtime::Runtime::new().unwrap());
    let listener = runtime.block_on(tokio::net::TcpListener::bind(address)).unwrap();
    runtime.spawn(async { axum::serve(listener, Router::new()).await });

    let amend = |operator: usize, words: &[&str]| {
        let mut command = Command::new(PROGRAM);
        let output = command.arg("amend").args(words).arg("--keys").arg(&mint.roster[operator].1);
        let output = output.output().unwrap();
        (
            output.status.success(),
            String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
        )
    };
    let old = &mint.roster[3].0.clone();
    let is_refused = |(is_done, said): (bool, String)| {
        assert!(!is_done && said.contains(&format!("release 0.5: {old}.")), "{said}");
    };
    let identity = harbormint_crypto::ed25519::SigningKey::from_seed([7; 32]).public();
    let (name, address) = ("New".into(), "127.0.0.1:9".into());
    let code = harbormint_protocol::GuardianCode { identity, name, address }.to_string();
    is_refused(amend(0, &["propose", "--rotate-keys"]));
    is_refused(amend(0, &["propose", "--note-fee=1"]));
    is_refused(amend(0, &["propose", "--add-guardian", &code]));
    assert!(amend(0, &["propose", "--add-gateway=https://gateway.example"]).0);

    let (is_done, said) = amend(0, &["propose", "--rotate-keys", "--without", old]);
    assert!(is_done, "{said}");
    let mut words = said.split(|it: char| !it.is_ascii_hexdigit());
    let id = words.find(|it| it.len() == 64).unwrap();
    is_refused(amend(1, &["approve", id]));
    for operator in [1, 2] {
        assert!(amend(operator, &["approve", id, "--without", old]).0);
    }
    until(|| !mint.gateway_lacks(2));
}
