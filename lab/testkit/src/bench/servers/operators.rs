//! What the guardians' operators do during a run, with the program that real ones use.

use std::{fs::File, process::Command, thread};

use anyhow::Result;

use super::Servers;
use crate::bench::limits::{ROTATION_NOTICE_S, ROTATION_OVERLAP_S};

impl Servers<'_> {
    /// Has the first t operators propose the same rotation, which carries it. It waits for nothing.
    pub(super) fn order_rotation(&self) -> Result<()> {
        let local = &self.processes.local;
        let federation = local.federation();
        let operators = federation.guardian_ids().zip(local.guardians()).take(federation.t());
        for (_, guardian) in operators.filter(|(id, _)| self.processes.is_here(*id)) {
            let log = self.folder.logs().join("operators.log");
            let log = File::options().create(true).append(true).open(log)?;
            let mut amend = Command::new(local.program());
            amend
                .args(["amend", "propose", "--rotate-keys", "--keys"])
                .arg(local.layout().keys(guardian));
            amend.args([
                format!("--notice={ROTATION_NOTICE_S}s"),
                format!("--overlap={ROTATION_OVERLAP_S}s"),
            ]);
            let mut child = amend.stdout(log.try_clone()?).stderr(log).spawn()?;
            thread::spawn(move || child.wait());
        }
        Ok(())
    }
}
