//! The simulator itself. `cargo xtask test` also runs a sweep of seeds.

use harbormint_testkit::simulator::simulate;

#[test]
fn one_seed_gives_one_trace() {
    let run = |seed| std::thread::spawn(move || simulate(seed, None));
    let runs: Vec<_> = (0..8).map(|seed| [run(seed), run(seed)]).collect();
    let mut traces = Vec::new();
    for (seed, runs) in runs.into_iter().enumerate() {
        let [first, second] = runs.map(|run| run.join().unwrap());
        assert_eq!(first.failure, None, "seed {seed}");
        assert_eq!(first, second, "seed {seed}");
        assert!(first.tally.accepted > 0 && !traces.contains(&first.trace), "seed {seed}");
        traces.push(first.trace);
    }
}
