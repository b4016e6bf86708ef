//! What the guardians' operators do during a run, with the program that real ones use.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader},
    path::PathBuf,
    process::{ChildStdout, Command, Stdio},
    thread::{self, JoinHandle},
};

use anyhow::{Context, Result, ensure};
use harbormint_client::amendments::follow_guardians;
use harbormint_protocol::{Change, Federation, GuardianId, Invite};

use super::Servers;
use crate::{
    bench::{
        limits::{POLL_TIMEOUT, ROTATION_NOTICE_S, ROTATION_OVERLAP_S, ROTATION_POLL_INTERVAL},
        workload::FaultKind,
    },
    local::{Layout, Node},
};

struct Operators {
    program: PathBuf,
    layout: Layout,
    federation: Federation,
    /// Every seat. Those that the run replaces come last, since a newcomer's key file is on one machine only.
    voters: Vec<GuardianId>,
    log: PathBuf,
}

impl Servers<'_> {
    /// It waits for nothing, and the members notice if no rotation follows. Only the machine of guardian 0 acts.
    pub(super) fn order_rotation(&self, fault: usize) {
        let (operators, earlier) = (self.operators(), self.setup.workload.rotations_before(fault));
        if self.processes.is_here(GuardianId(0)) {
            thread::spawn(move || operators.carry(earlier, &["--rotate-keys"], None));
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
        thread::spawn(move || operators.carry(earlier, &["--add-guardian", &code(printed)?], None));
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
        }
    }
}

impl Operators {
    /// Has t operators propose the same new keys, which carries that. A later order would call off one
    /// that is under way, so they first wait for the `earlier` rotations, as the guide says.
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
        let operators = self.voters.iter().copied().chain(added).filter(|it| Some(*it) != without);
        for operator in operators.take(self.federation.t()) {
            let log = File::options().create(true).append(true).open(&self.log)?;
            let mut amend = Command::new(&self.program);
            amend
                .args(["amend", "propose", "--keys"])
                .arg(self.layout.keys(Node::Guardian(operator)));
            amend.args([
                format!("--notice={ROTATION_NOTICE_S}s"),
                format!("--overlap={ROTATION_OVERLAP_S}s"),
            ]);
            let mut child = amend.args(options).stdout(log.try_clone()?).stderr(log).spawn()?;
            thread::spawn(move || child.wait());
        }
        Ok(())
    }

    /// The newcomer keeps the leaver's name, addresses and paths.
    fn replace(&self, earlier: usize, seat: GuardianId) -> Result<()> {
        let (leaver, node) = (&self.federation.guardians()[seat.index()], Node::Guardian(seat));
        fs::remove_file(self.layout.keys(node))?;
        let mut join = self.join(node, &leaver.name, &leaver.peer_address)?;
        let mut join = join.args(["--replace", &leaver.name, "--no-serve"]).spawn()?;
        // It ends with this program, since that closes its standard input.
        let _tether = join.stdin.take();
        let code = code(join.stdout.take())?;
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
