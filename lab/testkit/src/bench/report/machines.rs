//! What each machine did in some seconds of a run.

use std::{collections::BTreeSet, fmt};

use serde::Serialize;

use super::{ratio, table::figure};
use crate::bench::{
    Part,
    vitals::{Load, Vitals},
};

#[derive(Clone, Debug, Default, Serialize)]
pub struct Machines(Vec<Machine>);

#[derive(Clone, Debug, Serialize)]
struct Machine {
    parts: BTreeSet<Part>,
    cores: usize,
    #[serde(flatten)]
    load: Load,
    /// All its busy time, for each reissue that the mint completed.
    busy_us_per_reissue: Option<f64>,
}

impl Machines {
    pub fn of(all: &[Vitals], counts: impl Fn(usize) -> bool, reissues_per_s: Option<f64>) -> Self {
        let machine = |vitals: &Vitals| {
            let load = vitals.mean(&counts)?;
            let busy_us = load.busy() * 1e4 * vitals.cores as f64;
            let busy_us_per_reissue = reissues_per_s.and_then(|rate| ratio(busy_us, rate));
            let (parts, cores) = (vitals.parts.clone(), vitals.cores);
            Some(Machine { parts, cores, load, busy_us_per_reissue })
        };
        Self(all.iter().filter_map(machine).collect())
    }
}

impl fmt::Display for Machines {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.is_empty() {
            return Ok(());
        }
        writeln!(f)?;
        let mut row = |name: &str, cells: [String; 12]| {
            writeln!(f, "  {name:<22}{}", String::from_iter(cells.map(|it| format!("{it:>8}"))))
        };
        let headings = |words: &str| {
            let mut words = words.split('|');
            std::array::from_fn(|_| words.next().unwrap_or_default().to_owned())
        };
        row(
            "",
            headings("|compute|kernel|others|iowait|stolen|idle|busy µs|threads|sent|disk|fsync"),
        )?;
        row("machine of", headings("cores|%|%|%|%|%|%|/reissue|waiting|Mbit/s|busy %|ms"))?;
        for Machine { parts, cores, load, busy_us_per_reissue } in &self.0 {
            let mut names = parts.iter().map(Part::to_string);
            let name = match (names.next().unwrap_or_default(), names.len()) {
                (first, 0) => first,
                (first, 1) => format!("{first}, {}", String::from_iter(names)),
                (first, more) => format!("{first} and {more} more"),
            };
            let cells = [
                (Some(*cores as f64), 0),
                (Some(load.computing), 1),
                (Some(load.kernel), 1),
                (Some(load.others), 1),
                (Some(load.disk_wait), 1),
                (Some(load.stolen), 1),
                (Some(load.idle), 1),
                (*busy_us_per_reissue, 0),
                (Some(load.waiting_threads), 1),
                (Some(load.sent_mbit_s), 0),
                (Some(load.disk_busy), 0),
                (Some(load.fsync_ms), 1),
            ];
            row(&format!("  {name}"), cells.map(|(value, decimals)| figure(value, decimals)))?;
        }
        Ok(())
    }
}
