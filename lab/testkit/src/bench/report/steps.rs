//! How long each step of the traced requests took beside its floor, and how far apart the guardians were.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

use super::{
    mean,
    path::{BESIDE, LEGS, Leg, MILESTONES, Path, WHOLE},
    quantile,
    tail::Tail,
};
use crate::bench::{Part, results::ServerResults};

/// Of the traced requests whose whole path is known.
#[derive(Clone, Debug, Serialize)]
pub struct Steps {
    requests: usize,
    /// Those that were refused, had no answer, or lack a step.
    left_out: usize,
    each: Vec<Span>,
    all: Span,
    beside: Vec<Span>,
    guardians: Vec<Spread>,
    slowest: Tail,
}

#[derive(Clone, Debug, Serialize)]
struct Span {
    step: &'static str,
    floor_ms: f64,
    mean_ms: f64,
    p50_ms: f64,
    p90_ms: f64,
    p99_ms: f64,
}

/// When guardians reached a milestone, in ms after the submission, for the median request.
#[derive(Clone, Debug, Serialize)]
struct Spread {
    step: &'static str,
    /// How many reached it, on average.
    count: f64,
    floor_ms: f64,
    half_ms: f64,
    /// With up to eleven guardians, that is all but the last.
    ninety_percent_ms: f64,
    last_ms: f64,
    /// The last, for the slowest 1% of requests.
    last_p99_ms: f64,
    /// Who was last most often, and for what percentage of the requests.
    mostly_last: Part,
    mostly_last_percent: f64,
}

impl Steps {
    /// `None` if no request was traced from end to end.
    pub fn of(traced: Vec<Option<Path>>, servers: &ServerResults) -> Option<Self> {
        let left_out = traced.iter().filter(|path| path.is_none()).count();
        let paths: Vec<_> = traced.into_iter().flatten().collect();
        let span = |leg| Span::of(leg, &paths);
        Some(Self {
            requests: paths.len(),
            left_out,
            each: LEGS.into_iter().map(span).collect::<Option<_>>()?,
            all: span(WHOLE)?,
            beside: BESIDE.into_iter().map(span).collect::<Option<_>>()?,
            guardians: (0..MILESTONES.len()).filter_map(|it| Spread::of(it, &paths)).collect(),
            slowest: Tail::of(&paths, servers)?,
        })
    }
}

impl Span {
    fn of(leg @ Leg(step, from, to): Leg, paths: &[Path]) -> Option<Self> {
        let spans = || paths.iter().map(|path| path.ms(leg));
        Some(Self {
            step,
            floor_ms: mean(paths.iter().map(|path| path.floor[to] - path.floor[from]))?,
            mean_ms: mean(spans())?,
            p50_ms: quantile(spans(), 0.5)?,
            p90_ms: quantile(spans(), 0.9)?,
            p99_ms: quantile(spans(), 0.99)?,
        })
    }
}

impl Spread {
    fn of(milestone: usize, paths: &[Path]) -> Option<Self> {
        let (step, place) = MILESTONES[milestone];
        let requests = || paths.iter().map(|path| &path.milestones[milestone]);
        let reached_by =
            |fraction| requests().filter_map(move |it| quantile(it.values().copied(), fraction));
        let mut times_last = BTreeMap::<Part, f64>::new();
        for (last, _) in requests().filter_map(|it| it.iter().max_by(|a, b| a.1.total_cmp(b.1))) {
            *times_last.entry(*last).or_default() += 1.0;
        }
        let (mostly_last, times) = times_last.into_iter().max_by(|a, b| a.1.total_cmp(&b.1))?;
        Some(Self {
            step,
            count: mean(requests().map(|it| it.len() as f64))?,
            floor_ms: mean(paths.iter().map(|path| path.floor[place]))?,
            half_ms: quantile(reached_by(0.5), 0.5)?,
            ninety_percent_ms: quantile(reached_by(0.9), 0.5)?,
            last_ms: quantile(reached_by(1.0), 0.5)?,
            last_p99_ms: quantile(reached_by(1.0), 0.99)?,
            mostly_last,
            mostly_last_percent: times * 100.0 / paths.len() as f64,
        })
    }
}

impl fmt::Display for Steps {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let headings =
            |words: &[&str]| String::from_iter(words.iter().map(|it| format!("{it:>9}")));
        let cells = |ms: &[f64]| String::from_iter(ms.iter().map(|it| format!("{it:>9.1}")));
        let row = |f: &mut fmt::Formatter<'_>, it: &Span| {
            let ms = [it.floor_ms, it.mean_ms, it.p50_ms, it.p90_ms, it.p99_ms];
            writeln!(f, "    {:<24}{}", it.step, cells(&ms))
        };
        let title = format!("ms, of {} requests", self.requests);
        writeln!(f, "\n  {title:<26}{}", headings(&["floor", "mean", "p50", "p90", "p99"]))?;
        self.each.iter().chain([&self.all]).try_for_each(|span| row(f, span))?;
        writeln!(f, "  beside the proposal and the first vote")?;
        self.beside.iter().try_for_each(|span| row(f, span))?;
        writeln!(f, "  {} more were refused, had no answer or lack a step", self.left_out)?;

        let columns = headings(&["count", "floor", "half", "90%", "last", "its p99"]);
        writeln!(f, "\n  {:<26}{columns}  mostly last", "ms until a guardian")?;
        for it in &self.guardians {
            let Spread { step, mostly_last: last, mostly_last_percent: percent, .. } = it;
            let figures = [
                it.count,
                it.floor_ms,
                it.half_ms,
                it.ninety_percent_ms,
                it.last_ms,
                it.last_p99_ms,
            ];
            writeln!(f, "    {step:<24}{}  {last} ({percent:.0}%)", cells(&figures))?;
        }
        write!(f, "{}", self.slowest)
    }
}
