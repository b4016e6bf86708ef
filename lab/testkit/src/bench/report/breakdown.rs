//! Where the time went in some seconds of a run: along the requests' way, and at each machine.

use std::{fmt, ops::Range, str::FromStr};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use super::{machines::Machines, mean, path, steps::Steps};
use crate::bench::Results;

/// Whole seconds of a run, written as `40..45`.
#[derive(Clone, Debug)]
pub struct Window(pub(super) Range<f64>);

#[derive(Clone, Debug, Default, Serialize)]
pub struct Breakdown {
    window_s: Vec<Range<f64>>,
    window_reissues_per_s: Option<f64>,
    steps: Option<Steps>,
    machines: Machines,
}

impl Breakdown {
    pub fn of(results: &Results, window_s: Vec<Range<f64>>) -> Self {
        let counts = |at_s: f64| window_s.iter().any(|span| span.contains(&at_s));
        let counts_second = |second: usize| counts(second as f64 + 0.5);
        let seconds = results.clients.tally.seconds.iter().enumerate();
        let rate = mean(seconds.filter(|it| counts_second(it.0)).map(|it| it.1.reissued as f64));
        Self {
            window_reissues_per_s: rate,
            steps: Steps::of(path::all(results, counts), &results.servers),
            machines: Machines::of(&results.servers.machines, counts_second, rate),
            window_s,
        }
    }
}

impl FromStr for Window {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let second = |text: &str| text.trim().parse::<u32>().ok().map(f64::from);
        let window = text.split_once("..").and_then(|(from, to)| Some(second(from)?..second(to)?));
        let window = window.context("it must be two whole seconds of the run, such as 40..45")?;
        ensure!(!window.is_empty(), "it must end after it begins");
        Ok(Self(window))
    }
}

impl fmt::Display for Breakdown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let spans = self.window_s.iter().map(|span| format!("{} to {}", span.start, span.end));
        let spans = Vec::from_iter(spans).join(", ");
        let Some(rate) = self.window_reissues_per_s else {
            return writeln!(f, "\n  There is no load to show in seconds [{spans}]");
        };
        writeln!(f, "\n  Where the time went in seconds {spans}, at {rate:.0} reissues a second")?;
        self.steps.iter().try_for_each(|steps| write!(f, "{steps}"))?;
        write!(f, "{}", self.machines)
    }
}
