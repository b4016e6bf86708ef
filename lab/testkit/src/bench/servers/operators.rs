//! What the guardians' operators do during a run, with the program that real ones use.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{BufRead, BufReader, Write},
    path::PathBuf,
    process::{ChildStdout, Command, Stdio},
    sync::{Arc, Weak},
    thread::{self, JoinHandle},
};

use anyhow::{Context, Result, ensure};
use commonware_utils::sync::Mutex;
use harbormint_client::amendments::follow_guardians;
use harbormint_protocol::{Change, Federation, GuardianId, Invite};

use super::Servers;
use crate::{
    bench::{
        limits::{POLL_TIMEOUT, ROTATION_NOTICE_S, ROTATION_OVERLAP_S, ROTATION_POLL_INTERVAL},
        progress::say,
        workload::FaultKind,
    },
    local::{Layout, Node},
};

/// What operators have tried and not yet done, each with the reason. Whatever is left fails the run.
pub(super) type Undone = Mutex<BTreeMap<String, String>>;

#[derive(Clone)]
struct Operators {
    program: PathBuf,
    layout: Layout,
    federation: Federation,
    /// Every seat. Those that the run replaces come last, since a newcomer's key file is on one machine only.
    voters: Vec<GuardianId>,
    log: PathBuf,
    /// Whether the workload has a fault that could explain a failed command.
    may_repeat: bool,
    /// It is gone once the run is over.
    undone: Weak<Undone>,
}

impl Servers<'_> {
    /// It waits for nothing. Only the machine of guardian 0 acts.
    pub(super) fn order_rotation(&self, fault: usize) {
        let (operators, earlier) = (self.operators(), self.setup.workload.rotations_before(fault));
        if self.processes.is_here(GuardianId(0)) {
            operators.meanwhile(move |it| it.carry(earlier, &["--rotate-keys"], None));
        }
    }

    /// Replaces these guardians, which have been killed, in turn. The caller then starts their newcomers.
    pub(super) fn replace(
        &self,
        fault: usize,
        seats: &[GuardianId],
    ) -> Result<JoinHandle<Result<()>>> {
        let turns = (self.setup.workload.rotations_before(fault)..).zip(seats.iter().copied());
        let turns = Vec::from_iter(turns.filter(|(_, seat)| self.processes.is_here(*seat)));
        let operators = self.operators();
        for &(_, seat) in &turns {
            let data = operators.layout.data(Node::Guardian(seat));
            fs::rename(data, self.folder.discarded(fault, seat))?;
        }
        Ok(thread::spawn(move || {
            turns.into_iter().try_for_each(|(earlier, seat)| operators.replace(earlier, seat))
        }))
    }

    /// Starts a further guardian beside guardian 0, which serves once the operators have let it in.
    pub(super) fn add_guardian(&mut self, fault: usize) -> Result<()> {
        if !self.processes.is_here(GuardianId(0)) {
            return Ok(());
        }
        let (operators, earlier) = (self.operators(), self.setup.workload.rotations_before(fault));
        let guardian = GuardianId((self.setup.workload.guardians + self.added.len()) as u8);
        let (local, node) = (&self.processes.local, Node::Guardian(guardian));
        let address = local.ports().guardian(guardian)[0].to_string();
        let mut join = operators.join(node, &format!("Guardian {guardian}"), &address)?;
        join.envs(local.run_folder(node).map(|folder| ("HARBORMINT_RUN", folder)));
        let mut join = join.spawn()?;
        let printed = join.stdout.take();
        self.added.push(join);
        operators
            .meanwhile(move |it| it.carry(earlier, &["--add-guardian", &code(printed)?], None));
        Ok(())
    }

    fn operators(&self) -> Operators {
        let local = &self.processes.local;
        let mut voters = Vec::from_iter(local.federation().guardian_ids());
        let faults = &self.setup.workload.faults;
        voters.sort_by_key(|seat| {
            faults.iter().any(|it| it.kind == FaultKind::Replace && it.may_hit(*seat))
        });
        Operators {
            program: local.program().into(),
            layout: self.folder.layout(),
            federation: local.federation().clone(),
            voters,
            log: self.folder.logs().join("operators.log"),
            may_repeat: (faults.iter())
                .any(|it| !matches!(it.kind, FaultKind::RotateKeys | FaultKind::AddGuardian)),
            undone: Arc::downgrade(&self.undone),
        }
    }
}

impl Operators {
    /// Has one operator propose new keys, and t - 1 others approve. A later order would call off one
    /// that is under way, so they first wait for the `earlier` rotations, as the guide says.
    ///
    /// A command that failed may have had its effect. If all repeated a proposal, they could carry it twice.
    fn carry(&self, earlier: usize, options: &[&str], without: Option<GuardianId>) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let are_over = || {
            let chain = self.federation.amendments();
            chain.activated().count() >= earlier
                && matches!(chain.changes().next_back(), None | Some(Change::RetireBefore(_)))
        };
        while !are_over() {
            thread::sleep(ROTATION_POLL_INTERVAL);
            runtime.block_on(follow_guardians(&self.federation, &Default::default(), POLL_TIMEOUT));
        }
        let added = self.federation.guardian_ids().skip(self.voters.len());
        let all = self.voters.iter().copied().chain(added).filter(|it| Some(*it) != without);
        let mut operators = all.take(self.federation.t());
        let terms =
            [format!("--notice={ROTATION_NOTICE_S}s"), format!("--overlap={ROTATION_OVERLAP_S}s")];
        let proposal = [&["propose", &terms[0], &terms[1]], options].concat();
        let first = operators.next().context("the mint has no operator")?;
        let id = self.insist(format!("operator {first}'s `amend propose`"), || {
            let printed = self.amend(first, &proposal)?;
            let id = printed.lines().find_map(|line| line.split_once("harbormint amend approve "));
            Ok(id.with_context(|| printed.clone())?.1.to_string())
        })?;
        for operator in operators {
            let (what, id) = (format!("operator {operator}'s `amend approve {id}`"), id.clone());
            self.clone().meanwhile(move |it| {
                it.insist(what, || it.amend(operator, &["approve", &id])).map(drop)
            });
        }
        Ok(())
    }

    /// What `harbormint amend` prints, if it succeeds.
    fn amend(&self, operator: GuardianId, words: &[&str]) -> Result<String> {
        let mut amend = Command::new(&self.program);
        amend.arg("amend").args(words);
        let output =
            amend.arg("--keys").arg(self.layout.keys(Node::Guardian(operator))).output()?;
        let mut log = File::options().create(true).append(true).open(&self.log)?;
        log.write_all(&[&output.stdout[..], &output.stderr].concat())?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
        Ok(String::from_utf8(output.stdout)?)
    }

    /// Repeats a step until it succeeds, or the run is over. With no fault, it has one try.
    fn insist<T>(&self, what: String, step: impl Fn() -> Result<T>) -> Result<T> {
        if !self.may_repeat {
            return step().context(what);
        }
        loop {
            let (outcome, undone) = (step(), self.undone.upgrade().context("the run is over")?);
            let Err(error) = &outcome else {
                undone.lock().remove(&what);
                return outcome;
            };
            if undone.lock().insert(what.clone(), format!("{error:#}")).is_none() {
                say(format_args!("{what} failed, and is repeated: {error:#}"));
            }
            drop(undone);
            thread::sleep(ROTATION_POLL_INTERVAL);
        }
    }

    fn meanwhile(self, work: impl FnOnce(&Self) -> Result<()> + Send + 'static) {
        thread::spawn(move || {
            if let (Err(error), Some(undone)) = (work(&self), self.undone.upgrade()) {
                undone.lock().insert("an order for new keys".into(), format!("{error:#}"));
            }
        });
    }

    /// The newcomer keeps the leaver's name, addresses and paths.
    fn replace(&self, earlier: usize, seat: GuardianId) -> Result<()> {
        let (leaver, node) = (&self.federation.guardians()[seat.index()], Node::Guardian(seat));
        fs::remove_file(self.layout.keys(node))?;
        let (mut join, code) = self.insist(format!("newcomer {seat}'s `setup join`"), || {
            let mut join = self.join(node, &leaver.name, &leaver.peer_address)?;
            let mut join = join.args(["--replace", &leaver.name, "--no-serve"]).spawn()?;
            let code = code(join.stdout.take()).inspect_err(|_| _ = join.wait())?;
            Ok((join, code))
        })?;
        // It ends with this program, since that closes its standard input.
        let _tether = join.stdin.take();
        self.carry(earlier, &["--replace-guardian", &leaver.name, "--with", &code], Some(seat))?;
        ensure!(join.wait()?.success(), "the newcomer got no seat");
        Ok(())
    }

    fn join(&self, node: Node, name: &str, address: &str) -> Result<Command> {
        let mut join = Command::new(&self.program);
        join.args(["setup", "join", &Invite::new(&self.federation, Vec::new()).to_string()]);
        join.args(["--name", name, "--address", address, "--tethered"]);
        join.arg("--keys").arg(self.layout.keys(node)).arg("--data").arg(self.layout.data(node));
        let log = File::options().create(true).append(true).open(&self.log)?;
        join.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log);
        Ok(join)
    }
}

/// The first line that a newcomer has `printed`.
fn code(printed: Option<ChildStdout>) -> Result<String> {
    let mut lines = BufReader::new(printed.context("it is piped")?).lines();
    Ok(lines.next().context("the newcomer printed no code")??)
}
