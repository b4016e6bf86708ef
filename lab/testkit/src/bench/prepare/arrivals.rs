//! When requests are due: a Poisson process whose rate follows the phases.

use rand::{Rng, RngExt};
use rand_distr::Exp1;

use crate::bench::workload::Workload;

/// The seconds at which the requests of one of `generators` are due.
///
/// Poisson processes add up to a Poisson process, so the generators need not know of each other.
pub fn arrivals(
    workload: &Workload,
    generators: u8,
    mut rng: impl Rng,
) -> impl Iterator<Item = f64> {
    let mut phases = workload.timetable().peekable();
    let mut now = 0.0;
    std::iter::from_fn(move || {
        loop {
            let (span, phase) = phases.peek()?;
            // A ramp is drawn at its peak rate and then thinned.
            let peak = phase.peak_rate();
            now += rng.sample::<f64, _>(Exp1) * f64::from(generators) / peak;
            if !span.contains(&now) {
                now = span.end;
                phases.next();
            } else if rng.random::<f64>() * peak < phase.rate_at((now - span.start) / phase.seconds)
            {
                return Some(now);
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::{seed::Seed, workload::tests::minimal};

    #[test]
    fn the_rate_follows_phases_ramps_and_pauses() {
        let pause = "[[phase]]\nseconds = 10\nrate = 0\n";
        let ramp = "[[phase]]\nseconds = 20\nrate = 0\nend_rate = 4000\n";
        let workload = minimal(&[pause, ramp].concat()).unwrap();
        let times: Vec<_> = arrivals(&workload, 2, Seed(1).rng("", ())).collect();
        assert!(times.is_sorted());
        for (from, expected) in [(0, 500.0_f64), (10, 0.0), (20, 5000.0), (30, 15_000.0), (40, 0.0)]
        {
            let count =
                times.iter().filter(|at| (from..from + 10).contains(&(**at as u32))).count();
            assert!((count as f64 - expected).abs() <= 4.0 * expected.sqrt(), "{from}: {count}");
        }
    }

    #[test]
    fn gaps_are_exponential() {
        let workload = minimal("").unwrap().at_rate(1000.0).unwrap();
        let times: Vec<_> = arrivals(&workload, 1, Seed(1).rng("", ())).collect();
        let long = times.windows(2).filter(|pair| pair[1] - pair[0] > 0.002).count();
        assert!((long as f64 / times.len() as f64 - (-2.0_f64).exp()).abs() < 0.02);
    }
}
