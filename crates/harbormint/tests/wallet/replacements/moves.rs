//! A guardian that has joined later is found at another address, as a founder is.

use harbormint_known_bug::fails;

use super::*;

#[test]
fn a_guardian_that_was_added_can_be_given_another_address() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    mint.change(None, true);
    let (file, sites) = (folder.path().join("moved.json"), mint.local.ports());
    fs::copy(mint.local.layout().federation(), &file).unwrap();

    let [listen, ..] = sites.guardian(GuardianId(5));
    let mut gateway = Command::new(PROGRAM);
    gateway.args(["gateway", "--threads=2", &format!("--listen={listen}"), "--federation"]);
    gateway.arg(&file).arg(format!("--guardian=4={}", sites.guardian(GuardianId(4))[1]));
    let mut gateway = Newcomer(gateway.stderr(Stdio::piped()).spawn().unwrap());
    fails(1307, "there is no guardian 4", || {
        while http::get(&format!("http://{listen}/ready")).is_err() {
            if gateway.0.try_wait().unwrap().is_some() {
                panic!("{}", std::io::read_to_string(gateway.0.stderr.take().unwrap()).unwrap());
            }
            thread::sleep(Duration::from_millis(100));
        }
    });

    let set_address = |name: &str| {
        let mut setup = Command::new(PROGRAM);
        setup.args(["setup", "move", "--address=127.0.0.9", "--name", name, "--federation"]);
        let output = setup.arg(&file).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    };
    fails(1307, "no guardian is called New 4", || set_address(&mint.roster[4].0));
    set_address(&mint.roster[0].0);
}
