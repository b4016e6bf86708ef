//! `harbormint-lab bench-core`.

use std::{env, path::PathBuf};

use anyhow::{Result, ensure};
use harbormint_testkit::{
    bench::{Seed, Setup, Workload, measure_cores},
    local::companion,
};

/// Measure what guardians spend outside the curves, with made-up requests and workers that check nothing.
#[derive(clap::Args)]
pub struct Command {
    /// A workload with `workers`. Every request is a reissue, and `skew` and `expect` are not used.
    workload: PathBuf,

    /// Requests a second in every phase [default: the workload's].
    #[arg(long)]
    rate: Option<f64>,

    /// How many gateways to play.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..))]
    gateways: u8,

    /// The `harbormint` program [default: the one beside this program].
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,

    /// Where the data goes until the run is over [default: the temporary folder].
    #[arg(long, value_name = "FOLDER")]
    work_dir: Option<PathBuf>,
}

impl Command {
    pub fn run(self) -> Result<()> {
        let mut workload = Workload::read(&self.workload)?;
        if let Some(rate) = self.rate {
            workload = workload.at_rate(rate)?;
        }
        let setup = Setup { workload, seed: Seed(rand::random()), generators: self.gateways };
        let lab = env::current_exe()?;
        let program = self.program.map_or_else(|| companion(&lab, "harbormint"), Ok)?;
        let report =
            measure_cores(&setup, program, lab, self.work_dir.unwrap_or_else(env::temp_dir))?;
        println!("{report}");
        ensure!(report.failures().is_empty(), "{}", report.failures().join("; "));
        Ok(())
    }
}
