//! `harbormint-lab cheat`, which tests and benchmarks run in place of `harbormint guardian`.

use std::path::PathBuf;

use anyhow::Result;
use harbormint_testkit::attackers;

/// Run a guardian that cheats on demand. It signs proof against its own key.
#[derive(clap::Args)]
pub struct Command {
    #[command(flatten)]
    config: harbormint_guardian_server::Config,

    /// The attacks to make, such as {"bad_shares": 0.01}. It is read again and again.
    #[arg(long, value_name = "FILE")]
    orders: PathBuf,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match attackers::serve(self.config, self.orders)? {}
    }
}
