//! A mint that has changed its guardians recovers, and is audited, as a new one is.

mod lost_state;

use std::net::TcpListener;

use axum::{
    Router,
    body::Bytes,
    http::{HeaderMap, Method, StatusCode, Uri},
};
use harbormint_devnet::{http, poll};
use harbormint_guardian::{Phase, Status};
use harbormint_protocol::{Change, Followed, GuardianId, MintUpdate, ShownReceipt, decode, encode};
use rustix::process::{Pid, Signal, kill_process};

mod lost_seatings;
mod old_releases;
mod reversion;
mod unheard_handovers;

use super::{
    replacements::{Changing, Newcomer, guardian_in, pages},
    *,
};

const GATEWAY: Node = Node::Gateway(0);
const FOUNDERS: [usize; 4] = [0, 1, 2, 3];

fn until(mut is_so: impl FnMut() -> bool) {
    poll(|| Ok(is_so())).unwrap();
}

/// Guardians go by their sites, of which the founders have the first four.
impl Changing<'_> {
    fn sites(&self) -> Vec<usize> {
        self.roster.iter().map(|it| it.2).collect()
    }

    fn home(&self, site: usize) -> PathBuf {
        self.folder.join(format!("site-{site}"))
    }

    fn data(&self, site: usize) -> PathBuf {
        if site < 4 { self.local.layout().data(node(site)) } else { self.home(site).join("data") }
    }

    /// Cuts their power.
    fn stop(&mut self, sites: &[usize]) {
        for &site in sites {
            match site.checked_sub(4) {
                None => _ = self.local.kill(node(site)),
                Some(nth) => self.newcomers[nth].stop(),
            }
        }
        sites.iter().for_each(|it| self.local.clear_memory(node(*it)).unwrap());
    }

    fn start(&mut self, sites: &[usize]) {
        for &site in sites {
            match site.checked_sub(4) {
                None => self.local.start(node(site)).unwrap(),
                Some(nth) => {
                    self.newcomers[nth] =
                        guardian_in(&self.local, (&self.home(site), site), &["guardian"])
                }
            }
        }
    }

    fn page(&self, site: usize, path: &str) -> (u16, String) {
        let answer = http::send(http::CLIENT.get(pages(&self.local, site) + path));
        answer.map_or((0, String::new()), |it| (it.0, String::from_utf8_lossy(&it.1).into()))
    }

    fn has_halted(&self, site: usize) -> bool {
        let status = serde_json::from_str::<Status>(&self.page(site, "/status").1);
        status.is_ok_and(|it| matches!(it.phase, Phase::Halted { .. }))
    }

    fn wait_until_ready(&self, sites: &[usize]) {
        sites.iter().for_each(|it| until(|| self.page(*it, "/ready").0 == 200));
    }

    /// Whether the step succeeded, and what it said.
    fn recover(&self, keys: &Path, step: &str) -> (bool, String) {
        let mut command = Command::new(PROGRAM);
        let output =
            command.arg("recover").args(step.split(' ')).arg("--keys").arg(keys).output().unwrap();
        (
            output.status.success(),
            String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
        )
    }

    /// The operators take `step` in turn, until one is told that it `has_worked`.
    fn agree(&self, step: &str, has_worked: &str) {
        let mut operators = self.roster.iter().cycle();
        until(|| {
            let (is_done, said) = self.recover(&operators.next().unwrap().1, step);
            assert!(!said.contains("nobody signed"), "{said}");
            is_done && said.contains(has_worked)
        });
    }

    fn restart(&self, era: usize, option: &str) {
        self.agree(&format!("seal {era}"), &format!("Era {era} is sealed"));
        self.agree(&format!("restart {era} {option}"), "has begun");
        self.wait_until_ready(&self.sites());
    }

    fn folders(&self, sites: &[usize]) -> Vec<PathBuf> {
        sites
            .iter()
            .map(|it| self.data(*it))
            .chain([self.local.layout().data(Node::Reserve)])
            .collect()
    }

    /// Stops the reserve and these guardians, does `work` on each folder, and starts them again.
    fn with_disks(&mut self, sites: &[usize], work: impl Fn(&Path)) {
        self.stop(sites);
        self.local.kill(Node::Reserve).unwrap();
        self.folders(sites).iter().for_each(|it| work(it));
        self.local.start(Node::Reserve).unwrap();
        self.start(sites);
    }

    fn take_images(&mut self) {
        self.with_disks(&self.sites(), |it| image(it, &it.with_extension("image")));
        self.wait_until_ready(&self.sites());
    }

    fn start_images(&mut self, sites: &[usize]) {
        self.with_disks(sites, |it| {
            fs::remove_dir_all(it).unwrap();
            fs::rename(it.with_extension("image"), it).unwrap();
        });
    }

    fn gateway_lacks(&self, link: usize) -> bool {
        let call = http::CLIENT.get(format!("{}/amendments/{link}", self.local.url(GATEWAY)));
        http::send(call).is_ok_and(|it| it.0 == 404)
    }

    fn receipt_file(&self) -> PathBuf {
        let mut files =
            fs::read_dir(self.local.layout().root()).unwrap().map(|it| it.unwrap().path());
        files.find(|it| it.extension().is_some_and(|it| it == "receipt")).unwrap()
    }

    /// Has `payee` take `token`, and waits until the gateway has saved that receipt.
    fn receive(&self, payee: &Member, token: &str) {
        let said = payee.succeeds(&format!("receive {token}"));
        let position = said["operation"]["receipts"][0]["position"].as_u64().unwrap();
        let saved = || decode::<ShownReceipt>(&fs::read(self.receipt_file()).unwrap()).unwrap();
        until(|| saved().position().0 >= position);
    }

    /// Where its roster lists the guardian with the lowest number. All others are renumbered if that one leaves.
    fn first_seat(&self) -> usize {
        self.roster.iter().position(|it| it.0 == self.known.guardians()[0].name).unwrap()
    }
}

fn node(site: usize) -> Node {
    Node::Guardian(GuardianId(site as u8))
}

/// A copy that passes for the original: a hard link keeps an anchor's inode and time of birth.
fn image(from: &Path, to: &Path) {
    fs::create_dir(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let (source, copy) = (entry.path(), to.join(entry.file_name()));
        if source.is_dir() {
            image(&source, &copy);
        } else if entry.file_name().to_string_lossy().starts_with("anchor-") {
            fs::hard_link(source, copy).unwrap();
        } else if source.is_file() {
            fs::copy(source, copy).unwrap();
        }
    }
}

#[test]
fn a_signed_restart_reopens_a_mint_that_has_added_replaced_and_removed_guardians() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    let alice = Member::funded(&mint.local, folder.path());
    mint.change(None, true);
    mint.change(Some(0), true);
    mint.change(Some(0), false);
    alice.succeeds("redeem 10");

    let lost = &mint.sites()[1..3];
    mint.stop(lost);
    lost.iter().for_each(|it| fs::remove_dir_all(mint.data(*it)).unwrap());
    mint.start(lost);
    mint.restart(3, "--accept-risk");
    assert_eq!(alice.succeeds("redeem 10")["balance"]["spendable"], 980);
}

/// The stand-in passes every call on to the reserve, and spoils the signatures of its first link.
#[test]
fn nobody_approves_a_seal_that_no_restart_could_follow() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    mint.change(None, true);
    let (reserve, mut link) = (mint.local.url(Node::Reserve), mint.known.amendments().0[0].clone());
    link.endorsements.pop();
    link.endorsements.pop();
    let link: Bytes = encode(&link).into();
    let pass_on = async move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
        if uri.path().ends_with("/amendments/1") {
            return (StatusCode::OK, link);
        }
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let call = http.request(method, format!("{reserve}{uri}")).headers(headers).body(body);
        let answer = call.send().await.unwrap();
        (answer.status(), answer.bytes().await.unwrap())
    };
    let (listener, runtime) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), tokio::runtime::Runtime::new().unwrap());
    let step = format!("seal 1 --reserve-url http://{}", listener.local_addr().unwrap());
    listener.set_nonblocking(true).unwrap();
    runtime.spawn(async {
        let listener = tokio::net::TcpListener::from_std(listener).unwrap();
        axum::serve(listener, Router::new().fallback(pass_on)).await
    });

    until(|| {
        let (_, said) = mint.recover(&mint.roster[0].1, &step);
        assert!(!said.contains("Signed"), "{said}");
        said.contains("an amendment that nobody signed")
    });
}

#[test]
fn a_restarted_gateway_halts_images_with_a_later_rosters_receipt_even_without_its_links() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    let alice = Member::funded(&mint.local, folder.path());
    mint.change(None, true);
    let token = alice.token("send 100");
    mint.take_images();
    mint.receive(&Member::join(&mint.local, folder.path().join("bob")), &token);

    mint.local.kill(GATEWAY).unwrap();
    fs::remove_file(mint.receipt_file().with_added_extension("amendments")).unwrap();
    mint.start_images(&mint.sites());
    mint.local.start(GATEWAY).unwrap();
    for site in mint.sites() {
        until(|| mint.has_halted(site));
    }
}

#[test]
fn a_gateway_and_wallets_drop_a_removal_that_a_restart_has_lost() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    let alice = Member::funded(&mint.local, folder.path());
    let bob = Member::join(&mint.local, folder.path().join("bob"));
    mint.change(None, true);
    bob.succeeds(&format!("receive {}", alice.token("send 100")));
    let token = alice.token("send 10");
    mint.take_images();
    let (roster, sites, kept) =
        (mint.roster.clone(), mint.sites(), mint.known.amendments().0.len());
    mint.change(Some(mint.first_seat()), false);
    mint.receive(&Member::join(&mint.local, folder.path().join("carol")), &token);
    for member in [&alice, &bob] {
        member.succeeds("balance");
    }

    // The gateway runs all the time, with a receipt of the lost roster.
    mint.start_images(&sites);
    mint.roster = roster;
    mint.restart(1, "--accept-loss");
    until(|| mint.gateway_lacks(kept + 1));
    assert_eq!(alice.succeeds("redeem 10")["balance"]["spendable"], 880);
    assert_eq!(bob.succeeds("redeem 10 --direct")["balance"]["spendable"], 90);
}

/// Returns a token that has been spent since the images were taken, and a member who has heard nothing since.
fn add_after_images(mint: &mut Changing) -> (String, Member) {
    let alice = Member::funded(&mint.local, mint.folder);
    let [bob, thief] = ["bob", "thief"].map(|it| Member::join(&mint.local, mint.folder.join(it)));
    let token = alice.token("send 100");
    mint.take_images();
    mint.change(None, true);
    mint.receive(&bob, &token);
    (token, thief)
}

#[test]
fn founders_images_wait_for_a_newcomer_that_runs_and_a_restart_takes_its_ledger() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    let (token, thief) = add_after_images(&mut mint);
    let logs = mint.local.layout().clone();
    let log = |site| fs::read_to_string(logs.log(node(site))).unwrap();
    let openings = || FOUNDERS.map(|it| log(it).matches("has opened the gate").count());
    let handovers = || FOUNDERS.map(|it| log(it).matches("in a new era").count());
    let (opened, handed_over) = (openings(), handovers());

    // The founders' roll call is complete before the reserve answers, so only their waiting lets the newcomer be heard.
    mint.stop(&FOUNDERS);
    mint.local.kill(Node::Reserve).unwrap();
    for it in mint.folders(&FOUNDERS) {
        fs::remove_dir_all(&it).unwrap();
        fs::rename(it.with_extension("image"), it).unwrap();
    }
    mint.start(&FOUNDERS);
    FOUNDERS
        .iter()
        .for_each(|it| until(|| mint.page(*it, "/ready").1.contains("the reserve must")));
    mint.local.start(Node::Reserve).unwrap();
    until(|| handovers().iter().zip(handed_over).all(|(now, before)| *now > before));
    assert_eq!(openings(), opened);

    mint.restart(1, "--accept-risk");
    assert_eq!(thief.exits(1, &format!("receive {token} --timeout 600"))["error"]["code"], 201);
}

/// Starts the founders' images, with the newcomer and the gateway off.
///
/// They are bit for bit a mint of four after a power cut, which must open.
fn open_images_alone(mint: &mut Changing) {
    mint.local.kill(GATEWAY).unwrap();
    mint.stop(&[4]);
    mint.start_images(&FOUNDERS);
    mint.wait_until_ready(&FOUNDERS);
}

#[test]
fn founders_images_that_have_opened_stop_once_the_newcomer_starts() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    add_after_images(&mut mint);
    open_images_alone(&mut mint);
    mint.start(&[4]);
    FOUNDERS.iter().for_each(|it| until(|| mint.page(*it, "/ready").0 == 503));
}

#[test]
fn founders_images_stop_for_a_gateway_that_has_the_handover_and_no_later_receipt() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    let alice = Member::funded(&mint.local, folder.path());
    let bob = Member::join(&mint.local, folder.path().join("bob"));
    let token = alice.token("send 100");
    mint.take_images();
    mint.change(None, true);
    let file = mint.receipt_file().with_added_extension("amendments");
    let saved = || decode::<Followed>(&fs::read(&file).ok()?).ok();
    until(|| saved().is_some_and(|it| it.handovers.roster_number() == 1));
    open_images_alone(&mut mint);
    bob.succeeds(&format!("receive {token} --direct"));
    mint.local.start(GATEWAY).unwrap();
    let waits = |mint: &Changing, site| mint.page(site, "/ready").1.contains("is of an era that");
    FOUNDERS.iter().for_each(|it| until(|| waits(&mint, *it)));

    // They stay closed without the gateway, and a restart that accepts the loss has their whole ledger.
    mint.local.kill(GATEWAY).unwrap();
    mint.local.restart(node(0)).unwrap();
    until(|| waits(&mint, 0));
    mint.roster.pop();
    mint.agree("seal 0", "is sealed");
    until(|| {
        let (is_done, said) = mint.recover(&mint.roster[0].1, "restart 0 --accept-risk");
        assert!(!is_done, "{said}");
        said.contains("If only backups are left")
    });
    mint.restart(0, "--accept-loss");
    mint.local.start(GATEWAY).unwrap();
    until(|| mint.gateway_lacks(1));
    assert_eq!(alice.exits(1, &format!("receive {token} --timeout 600"))["error"]["code"], 201);
}

/// The images stand for guardians that have not read the seal yet.
#[test]
fn a_step_that_seats_nobody_outdates_no_folder_when_it_is_posted_as_a_handover() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    let alice = Member::funded(&mint.local, folder.path());
    mint.take_images();
    mint.agree("seal 0", "is sealed");
    let shown = || http::get(&format!("{}/eras", pages(&mint.local, 0))).unwrap_or_default();
    let mut seal = Vec::new();
    until(|| {
        seal = shown();
        decode::<harbormint_protocol::Eras>(&seal).is_ok_and(|it| it.is_sealed())
    });
    mint.start_images(&FOUNDERS);
    mint.wait_until_ready(&FOUNDERS);
    for site in FOUNDERS {
        let post = http::CLIENT.post(format!("{}/handovers", pages(&mint.local, site)));
        assert_eq!(http::send(post.body(seal.clone())).unwrap().0, 200);
    }
    alice.succeeds("redeem 1 --direct");
}

#[test]
fn founders_images_halt_for_a_gateways_receipt_of_a_roster_that_they_have_never_heard_of() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    let (_, thief) = add_after_images(&mut mint);
    open_images_alone(&mut mint);
    mint.local.start(GATEWAY).unwrap();
    FOUNDERS.iter().for_each(|it| until(|| mint.has_halted(*it)));

    // The saved proof holds without the gateway, and a restart must write it off.
    mint.local.kill(GATEWAY).unwrap();
    until(|| {
        fs::read_to_string(mint.local.layout().log(node(0))).unwrap().contains("halt is saved")
    });
    mint.local.restart(node(0)).unwrap();
    until(|| mint.has_halted(0));
    mint.roster.pop();
    mint.agree("seal 0", "is sealed");
    until(|| mint.recover(&mint.roster[0].1, "restart 0").1.contains("has halted for a receipt"));
    mint.restart(0, "--accept-loss");
    mint.local.start(GATEWAY).unwrap();
    until(|| mint.gateway_lacks(1));
    thief.succeeds("faucet 10");
    thief.succeeds("deposit 10");
}

#[test]
fn a_members_receipt_with_its_links_halts_founders_images() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    add_after_images(&mut mint);
    open_images_alone(&mut mint);
    let saved = decode::<ShownReceipt>(&fs::read(mint.receipt_file()).unwrap()).unwrap();
    let file = folder.path().join("receipt.hex");
    fs::write(&file, hex::encode(encode(&saved.receipt))).unwrap();
    let show = || {
        let mut command = Command::new(PROGRAM);
        command.args(["proof", "show"]).arg(&file).arg("--federation");
        String::from_utf8(command.arg(mint.local.layout().federation()).output().unwrap().stderr)
    };
    assert!(show().unwrap().contains("mint-update"));

    let update = MintUpdate(mint.known.amendments().0.clone(), <_>::default());
    fs::write(folder.path().join("amendments"), format!("{update}\n")).unwrap();
    until(|| {
        let said = show().unwrap();
        assert!(!said.contains("mint-update"), "{said}");
        FOUNDERS.iter().all(|it| mint.has_halted(*it))
    });
}

#[test]
fn an_invite_with_no_gateway_says_so() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let warns = |options: &[&str]| {
        let mut command = Command::new(PROGRAM);
        command.args(["setup", "invite", "--federation"]).arg(local.layout().federation());
        let output = command.args(options).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap().contains("names no gateway")
    };
    assert!(warns(&[]) && !warns(&["--gateway", &local.url(GATEWAY)]));
}

#[test]
fn an_emptied_founder_finds_a_roster_of_another_size_while_the_reserve_is_down() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    mint.change(None, true);
    mint.local.kill(Node::Reserve).unwrap();
    mint.stop(&[0]);
    fs::remove_dir_all(mint.data(0)).unwrap();
    mint.start(&[0]);
    mint.wait_until_ready(&[0]);
}

#[test]
fn an_audit_that_outlasts_a_replacement_takes_the_newcomers_receipts() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    let alice = Member::funded(&mint.local, folder.path());

    // It opens its file once it has followed the amendments, and then waits for the reserve.
    mint.local.kill(Node::Reserve).unwrap();
    let (mut command, state) = (Command::new(PROGRAM), folder.path().join("audited"));
    command.args(["audit", &mint.invite, "--state"]).arg(&state);
    let mut audit = Newcomer(command.spawn().unwrap());
    until(|| state.exists());
    kill_process(Pid::from_child(&audit.0), Signal::STOP).unwrap();
    mint.local.start(Node::Reserve).unwrap();
    mint.change(Some(0), true);
    // The receipt now needs the newcomer.
    mint.stop(&[1]);
    alice.succeeds("redeem 100");
    mint.start(&[1]);
    mint.wait_until_ready(&[1]);
    kill_process(Pid::from_child(&audit.0), Signal::CONT).unwrap();
    assert_eq!(audit.0.wait().unwrap().code(), Some(0));
}

#[test]
fn a_worker_finds_its_guardian_by_the_files_number_after_a_renumbering() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    mint.change(None, true);
    // Unless the newcomer sorts last, founder 3 has a new number already.
    if mint.known.guardians()[3].name == mint.roster[3].0 {
        mint.change(Some(0), false);
    }
    let (mut command, log) = (Command::new(PROGRAM), folder.path().join("worker.log"));
    command.args(["worker", "--guardian=3", "--threads=1", "--key=worker.key", "--federation"]);
    command.arg(mint.local.layout().federation()).current_dir(folder.path());
    let _worker = Newcomer(command.stderr(fs::File::create(&log).unwrap()).spawn().unwrap());
    let said = || fs::read_to_string(&log).unwrap();
    until(|| said().contains("must have this line"));
    assert!(said().contains(&mint.known.charter().guardians[3].name), "{}", said());
}

#[test]
fn no_guardian_is_added_at_or_moved_to_a_port_of_another() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    let (mover, other) = (&mint.known.guardians()[0].clone(), &mint.known.guardians()[1].clone());
    let code = |address: &str| {
        let identity = harbormint_crypto::ed25519::SigningKey::from_seed([7; 32]).public();
        harbormint_protocol::GuardianCode { identity, name: "New".into(), address: address.into() }
    };
    let alias = other.peer_address.replace("127.0.0.1", "localhost");
    assert_ne!(alias, other.peer_address);
    for options in [
        vec!["--add-guardian", &code(&alias).to_string()],
        vec!["--move-guardian", &mover.name, "--address", &alias],
        vec!["--add-guardian", &code(&other.peer_address).to_string()],
        vec!["--move-guardian", &mover.name, "--address", &other.client_address],
    ] {
        let mut amend = Command::new(PROGRAM);
        amend.args(["amend", "propose", "--keys"]).arg(&mint.roster[0].1).args(options);
        let said = String::from_utf8(amend.output().unwrap().stderr).unwrap();
        assert!(said.contains(&format!("{} listens at", other.name)), "{said}");
    }

    // A guardian's own ports are free for it.
    for (_, keys, _) in &mint.roster[..3] {
        let mut amend = Command::new(PROGRAM);
        amend.args(["amend", "propose", "--move-guardian", &mover.name, "--keys"]).arg(keys);
        assert!(amend.args(["--address", &mover.peer_address]).status().unwrap().success());
    }
    mint.wait(|it| matches!(it, Change::MoveGuardian(..)));
}
