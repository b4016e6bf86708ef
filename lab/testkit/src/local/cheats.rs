//! Runs `harbormint-lab cheat` in a guardian's place, and tells it what to do.

use std::{
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::Result;
use harbormint_protocol::GuardianId;

use super::{Layout, Local, Node, companion};
use crate::attackers::{Deeds, Orders, read_deeds, read_first_lie, write_orders};

/// Guardians of a [`Local`] federation that cheat on demand.
pub trait Cheats {
    /// Makes `guardian` one that can [`Self::cheat`], from its next start on. `lab` is the
    /// `harbormint-lab` binary.
    fn corrupt_with(&mut self, lab: &Path, guardian: GuardianId);

    /// The same for a test, with the [`companion`] of the federation's program. Panics without one.
    fn corrupt(&mut self, guardian: GuardianId);

    /// Has a corrupt guardian make these attacks and no others, with no restart.
    fn cheat(&self, guardian: GuardianId, orders: &Orders) -> Result<()>;

    /// What a corrupt guardian has done.
    fn deeds(&self, guardian: GuardianId) -> Result<Deeds>;

    /// When a corrupt guardian first lied to a client.
    fn first_lie(&self, guardian: GuardianId) -> Result<Option<SystemTime>>;
}

impl Cheats for Local {
    fn corrupt_with(&mut self, lab: &Path, guardian: GuardianId) {
        let orders = orders_file(self.layout(), guardian);
        let launch = self.launch(Node::Guardian(guardian));
        launch.program = lab.into();
        if std::mem::replace(&mut launch.arguments[0], "cheat".into()) != "cheat" {
            launch.arguments.extend(["--orders".into(), orders.into()]);
        }
    }

    fn corrupt(&mut self, guardian: GuardianId) {
        let lab = companion(self.program(), "harbormint-lab").expect("a cheat needs its program");
        self.corrupt_with(&lab, guardian);
    }

    fn cheat(&self, guardian: GuardianId, orders: &Orders) -> Result<()> {
        write_orders(&orders_file(self.layout(), guardian), orders)
    }

    fn deeds(&self, guardian: GuardianId) -> Result<Deeds> {
        read_deeds(&orders_file(self.layout(), guardian))
    }

    fn first_lie(&self, guardian: GuardianId) -> Result<Option<SystemTime>> {
        read_first_lie(&orders_file(self.layout(), guardian))
    }
}

/// Says what a corrupt guardian is to do.
pub fn orders_file(layout: &Layout, guardian: GuardianId) -> PathBuf {
    layout.root().join(format!("{}.orders", Node::Guardian(guardian)))
}
