//! A gateway's federation file that a `setup move` has left behind.

use std::{fs, os::unix::fs::PermissionsExt};

use harbormint_protocol::{Federation, GuardianId};
use harbormint_testkit::local::{Local, Node};

use crate::{harness::with_federation, shell::Shell};

/// Writes the mint's file with another address for one guardian.
fn write_other_file(local: &Local, shell: &Shell) {
    let mut file = serde_json::to_value(local.federation()).unwrap();
    let url = format!("http://{}", local.ports().guardian(GuardianId(4))[2]);
    file["charter"]["guardians"][3]["url"] = url.into();
    fs::write(shell.path("federation.json"), file.to_string()).unwrap();
}

#[test]
fn setup_open_starts_the_servers_on_the_file_whose_fingerprint_it_was_given() {
    with_federation(4, async |local, _| {
        let shell = Shell::new();
        write_other_file(local, &shell);
        fs::write(shell.path("serve.toml"), "federation = 'federation.json'\ndomain = 'localhost'")
            .unwrap();
        let reserve = format!("data = {:?}", local.layout().data(Node::Reserve));
        fs::write(shell.path("reserve.toml"), reserve).unwrap();
        // It notes the file, and then ends the command.
        fs::write(
            shell.path("systemctl"),
            "#!/bin/sh\n/bin/cp federation.json started.json; exit 1",
        )
        .unwrap();
        fs::set_permissions(shell.path("systemctl"), fs::Permissions::from_mode(0o755)).unwrap();

        let (fingerprint, from) =
            (local.federation().fingerprint(), local.ports().guardian(GuardianId(0))[0]);
        let mut open =
            shell.command(&format!("setup open {fingerprint} --from {from} --config-folder ."));
        let said = open.env("PATH", shell.path("")).output().unwrap();
        let started = fs::read(shell.path("started.json")).unwrap_or_else(|_| panic!("{said:?}"));
        assert_eq!(
            serde_json::from_slice::<Federation>(&started).unwrap().fingerprint(),
            fingerprint
        );
    });
}

#[test]
fn no_link_is_printed_that_pins_another_file_than_its_gateway_has() {
    with_federation(4, async |local, _| {
        let (shell, gateway) = (Shell::new(), local.url(Node::Gateway(0)));
        write_other_file(local, &shell);
        let said = shell.fail(&format!(
            "setup invite --federation federation.json --gateway {gateway} --web-wallet {gateway}"
        ));
        assert!(said.contains("has a federation file with other addresses"), "{said}");
    });
}
