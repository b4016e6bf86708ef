//! Has guardians and gateways trace a sample of the requests, and gathers what they noted.

use std::{collections::BTreeSet, fs, path::PathBuf};

use harbormint_steps::{Event, Step, VARIABLE};

use super::Servers;
use crate::{
    bench::{Part, clock::Clock, limits::TRACED_REQUESTS, results::Passage},
    local::Node,
};

impl Servers<'_> {
    /// A run that steps wall clocks has no trace, since its times could not be compared.
    pub(super) fn prepare_trace(&mut self, node: Node) {
        let workload = &self.setup.workload;
        if matches!(node, Node::Guardian(_) | Node::Gateway(_))
            && workload.faults.iter().all(|fault| fault.clock_step_s().is_none())
        {
            let one_in = (workload.requests() / TRACED_REQUESTS).ceil().max(1.0);
            let setting = format!("{one_in}:{}", self.trace_file(node).display());
            self.processes.local.launch(node).environment.push((VARIABLE, setting.into()));
        }
    }

    /// Of blocks, it keeps only those that hold a traced request.
    pub(super) fn passages(&self, clock: Clock) -> Vec<Passage> {
        let mut passages = Vec::new();
        for node in self.processes.nodes() {
            // An older program leaves no file, and one that is killed may leave half a line.
            let lines = fs::read_to_string(self.trace_file(node)).unwrap_or_default();
            let events = lines.lines().filter_map(|line| serde_json::from_str(line).ok());
            let part = match node {
                Node::Guardian(guardian) => Part::Guardian(guardian),
                Node::Gateway(number) => Part::Gateway(number as u8),
                _ => continue,
            };
            passages.extend(events.map(|Event { time, step, subject }| Passage {
                at_s: clock.at(time),
                part,
                step,
                subject,
            }));
        }
        let height = |it: &Passage| if let Step::Decided(at) = it.step { Some(at) } else { None };
        let heights: BTreeSet<_> = passages.iter().filter_map(height).collect();
        passages.retain(|it| !it.step.is_of_block() || heights.contains(&it.subject));
        passages
    }

    fn trace_file(&self, node: Node) -> PathBuf {
        self.processes.local.layout().root().join(format!("{node}.trace"))
    }
}
