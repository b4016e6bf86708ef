//! A person at an interactive shell is asked, and can paste anything.

use std::{
    ffi::OsStr,
    fs::File,
    io::Read,
    os::unix::ffi::OsStrExt,
    sync::mpsc::{Receiver, channel},
};

use rustix::{
    fs::{Mode, OFlags},
    pty::{OpenptFlags, openpt, ptsname, unlockpt},
};

use super::{backups::alice_and_bob, *};

const PROMPT: &str = "ready> ";

/// A shell beside a member's folder, in which `wallet` runs that wallet.
pub struct Shell {
    process: Child,
    keys: File,
    screen: Receiver<u8>,
}

impl Shell {
    pub fn open(member: &Member) -> Self {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let keys = File::from(openpt(flags).unwrap());
        unlockpt(&keys).unwrap();
        let name = ptsname(&keys, Vec::new()).unwrap();
        let flags = OFlags::RDWR | OFlags::NOCTTY | OFlags::CLOEXEC;
        let terminal =
            || rustix::fs::open(OsStr::from_bytes(name.as_bytes()), flags, Mode::empty()).unwrap();
        let mut command = Command::new("setsid");
        command.args(["--ctty", "bash", "--norc", "--noediting", "-i"]);
        command.env("HARBORMINT_WALLET", &member.0).env("PS1", PROMPT).env("HISTFILE", "");
        command.stdin(terminal()).stdout(terminal()).stderr(terminal());
        let process = command.current_dir(member.0.parent().unwrap()).spawn().unwrap();
        let ((show, screen), output) = (channel(), keys.try_clone().unwrap());
        let mut bytes = std::io::BufReader::new(output).bytes().map_while(Result::ok);
        thread::spawn(move || bytes.try_for_each(|byte| show.send(byte)));
        let mut shell = Self { process, keys, screen };
        shell.ends();
        shell.types(&format!("alias wallet=\"'{PROGRAM}' wallet\"\n"));
        shell.ends();
        shell
    }

    pub fn types(&mut self, text: &str) {
        self.keys.write_all(text.as_bytes()).unwrap();
    }

    /// What is shown up to `text`. The command must not end before that.
    pub fn shows(&mut self, text: &str) -> String {
        let mut shown = String::new();
        while !shown.ends_with(text) {
            assert!(!shown.ends_with(PROMPT), "no {text:?} in: {shown}");
            let byte = self.screen.recv_timeout(Duration::from_secs(120));
            shown.push(byte.unwrap_or_else(|_| panic!("no {text:?} in: {shown}")).into());
        }
        shown
    }

    pub fn ends(&mut self) -> String {
        self.shows(PROMPT)
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

#[test]
fn a_person_whose_request_comes_from_a_file_is_asked_and_a_script_is_not() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, alice, bob) = alice_and_bob(folder.path());
    fs::write(folder.path().join("request"), bob.request(300)).unwrap();
    let mut shell = Shell::open(&alice);
    for command in ["wallet pay < request\n", "cat request | wallet pay\n"] {
        shell.types(command);
        assert!(shell.shows("Go on?").contains("This pays 300"));
        shell.types("n\n");
        shell.ends();
    }
    assert_eq!(alice.spendable(), 1000);
    shell.types(&format!("sh -c \"'{PROGRAM}' wallet --timeout 600 pay < request; true\"\n"));
    shell.ends();
    assert_eq!(alice.spendable(), 700);
}

#[test]
fn a_paste_is_read_whole_however_long_its_lines_and_whatever_comes_first() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, alice, bob) = alice_and_bob(folder.path());
    let (token, long) = (alice.token("send 21"), "so much. ".repeat(500));
    let mut shell = Shell::open(&bob);
    shell.types("wallet request 21 --wait --timeout 600\n");
    shell.shows("Paste the token: ");
    shell.types("\n");
    shell.shows("The request still waits");
    shell.shows("Paste the token: ");
    shell.types(&format!("Here is the money\n\n{long}{token}\nThank you\n"));
    shell.ends();
    assert_eq!(bob.spendable(), 21);

    let backup = bob.succeeds("words");
    let [words, invite] = ["words", "invite"].map(|key| backup[key].as_str().unwrap());
    shell.types(&format!("wallet --folder heir --timeout 600 restore {invite}\n"));
    shell.shows("Your 12 words: ");
    shell.types(&format!("Seed phrase\n{}x\x7f\n", words.replace(' ', "\n")));
    shell.ends();
    assert_eq!(Member(folder.path().join("heir")).spendable(), 21);
}

const PASTE: &str = "Paste the token: ";

/// A shell whose script waits for a token, and then says whether it has gone on.
fn scripted_till(payee: &Member) -> Shell {
    let script = format!("'{PROGRAM}' wallet request 740 --wait --offline\necho went on\n");
    fs::write(payee.0.with_file_name("till"), script).unwrap();
    let mut shell = Shell::open(payee);
    // Tests that run in the background inherit ignored signals.
    shell.types("env --default-signal bash till\n");
    shell.shows(PASTE);
    shell
}

#[test]
fn ctrl_z_and_ctrl_c_at_a_prompt_reach_the_script_around_it() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, _, bob) = alice_and_bob(folder.path());
    let mut shell = scripted_till(&bob);
    shell.types("\x03");
    assert!(!shell.ends().contains("went on"));
    let mut shell = scripted_till(&bob);
    shell.types("\x1a");
    assert!(!shell.ends().contains("went on"));

    let mut shell = Shell::open(&bob);
    shell.types(&format!("env --default-signal '{PROGRAM}' wallet words --confirm\n"));
    shell.shows("Your 12 words: ");
    shell.types("half\x1a");
    shell.ends();
    shell.types("fg\n");
    shell.shows("Your 12 words: ");
    shell.types(&format!("{}\n", bob.succeeds("words")["words"].as_str().unwrap()));
    shell.shows("the right words");
}

#[test]
fn ctrl_c_stops_the_script_after_a_wrong_paste_too() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, _, bob) = alice_and_bob(folder.path());
    let mut shell = scripted_till(&bob);
    shell.types("\n");
    shell.shows(PASTE);
    shell.types("\x03");
    let shown = shell.ends();
    assert!(!shown.contains("went on"), "{shown}");
}

#[test]
fn a_prompt_that_began_in_the_background_hears_enter() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, _, bob) = alice_and_bob(folder.path());
    let mut shell = Shell::open(&bob);
    // A shell that edits lines sets this mode while it has the terminal. `wait` ends once the job is stopped.
    shell.types(&format!(
        "stty -icrnl; env --default-signal '{PROGRAM}' wallet words --confirm & wait $!; stty icrnl; fg\n"
    ));
    shell.shows("Your 12 words: ");
    shell.types(&format!("{}\r", bob.succeeds("words")["words"].as_str().unwrap()));
    shell.shows("the right words");
}

#[test]
fn ctrl_c_at_a_prompt_prints_its_error_as_json() {
    let folder = tempfile::tempdir().unwrap();
    let mut shell = Shell::open(&Member(folder.path().join("bob")));
    shell.types(&format!("env --default-signal '{PROGRAM}' wallet --json receive\n"));
    shell.shows(PASTE);
    shell.types("\x03");
    shell.shows(r#""code":725"#);
}

#[test]
fn ctrl_w_erases_one_word() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, _, bob) = alice_and_bob(folder.path());
    let mut shell = Shell::open(&bob);
    shell.types("wallet words --confirm\n");
    shell.shows("Your 12 words: ");
    shell.types(&format!(
        "{} zoo été  \x17\x17\n",
        bob.succeeds("words")["words"].as_str().unwrap()
    ));
    shell.shows("the right words");
}

#[test]
fn a_spent_token_leaves_the_request_waiting_and_one_that_is_taken_ends_it() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, alice, bob) = alice_and_bob(folder.path());
    let spent = alice.token("send 740");
    alice.succeeds(&format!("receive {spent}"));
    let mut shell = Shell::open(&bob);
    shell.types("wallet request 740 --wait --timeout 600\n");
    let shown = shell.shows(PASTE);
    let request = shown.split_whitespace().find(|it| it.starts_with("hmrequest1")).unwrap();
    shell.types(&(spent + "\n"));
    assert!(shell.shows(PASTE).contains("error 201"));
    shell.types(&(alice.token(&format!("pay {request}")) + "\n"));
    shell.ends();
    assert_eq!(bob.spendable(), 740);

    shell.types("wallet request 2 --wait --timeout 600\n");
    shell.shows(PASTE);
    shell.types(&(alice.token("send 1") + "\n"));
    assert!(shell.ends().contains("error 735"));

    let whole = alice.token("send 7");
    let mut part: harbormint_protocol::Token = whole.parse().unwrap();
    part.notes.retain(|it| it.note.denomination.amount().0 == 1);
    alice.succeeds(&format!("receive {part}"));
    shell.types("wallet request 7 --wait --timeout 600\n");
    shell.shows(PASTE);
    shell.types(&(whole + "\n"));
    let (shown, missing) = (shell.ends(), format!("{} of the 7 is missing", part.notes.len()));
    assert!(shown.contains("error 201") && shown.contains(&missing), "{shown}");
}

#[test]
fn a_script_is_not_asked_in_the_background_or_with_yes() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, alice, bob) = alice_and_bob(folder.path());
    let mut shell = Shell::open(&alice);
    let mut run = |script: String| {
        fs::write(folder.path().join("request"), bob.request(300)).unwrap();
        fs::write(folder.path().join("script"), script).unwrap();
        // The second line is a no if there is a question, and otherwise the shell's `read` takes it.
        shell.types("sh script && read -t 1\nn\n");
        let shown = shell.ends();
        assert!(!shown.contains("Go on?"), "{shown}");
    };
    let pay = format!("'{PROGRAM}' wallet --timeout 600 pay < request");
    run(format!("( {pay} & ) | cat"));
    assert_eq!(alice.spendable(), 700);
    run(format!("exec {pay} --yes"));
    assert_eq!(alice.spendable(), 400);

    // Without that, nothing tells it from a launcher that a person has typed, who must be asked.
    fs::write(folder.path().join("request"), bob.request(300)).unwrap();
    fs::write(folder.path().join("script"), format!("exec {pay}")).unwrap();
    shell.types("sh script\n");
    shell.shows("Go on?");
    shell.types("n\n");
    shell.ends();
    assert_eq!(alice.spendable(), 400);
}

#[test]
fn a_restore_on_a_new_machine_reads_the_words_and_the_invite() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, alice, _) = alice_and_bob(folder.path());
    let (backup, held) = (alice.succeeds("words"), alice.spendable());
    let heir = Member(folder.path().join("heir"));
    let mut shell = Shell::open(&heir);
    shell.types("wallet restore --yes --timeout 600\n");
    shell.shows("the invite code: ");
    for part in ["words", "invite"] {
        shell.types(&format!("{}\n", backup[part].as_str().unwrap()));
    }
    shell.ends();
    assert_eq!(heir.spendable(), held);
}
