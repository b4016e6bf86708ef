//! Which kind of member a run had, and what each one asked of the gateways.

use std::{collections::BTreeMap, fmt, ops::Range};

use serde::Serialize;

use super::ratio;
use crate::bench::{Results, load::Contacts};

#[derive(Clone, Debug, Default, Serialize)]
pub struct Members {
    pub members: Kind,
    /// Of real wallets, in measured phases,
    per_member: Option<PerMember>,
    /// and in the burst.
    per_member_in_burst: Option<PerMember>,
    /// The fraction of all their calls for which a generator had no open file or port.
    pub calls_forgone: Option<f64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    #[default]
    SharedConnections,
    Wallets,
    WalletsAtFewAddresses,
}

/// The means of the members who were due in some seconds.
#[derive(Clone, Debug, Serialize)]
struct PerMember {
    connections: f64,
    connections_refused: f64,
    calls: BTreeMap<String, f64>,
    calls_refused: f64,
}

impl Members {
    pub fn of(results: &Results) -> Self {
        let workload = &results.setup.workload;
        if !workload.wallets {
            return Self::default();
        }
        let (_, all) = sum(results, std::slice::from_ref(&(0.0..workload.seconds())));
        Self {
            members: match results.clients.has_own_addresses {
                true => Kind::Wallets,
                false => Kind::WalletsAtFewAddresses,
            },
            per_member: PerMember::of(results, &workload.measured()),
            per_member_in_burst: PerMember::of(results, &workload.bursts()),
            calls_forgone: ratio(
                all.connections_forgone as f64,
                all.calls.values().sum::<u64>() as f64,
            ),
        }
    }
}

impl PerMember {
    fn of(results: &Results, stretches: &[Range<f64>]) -> Option<Self> {
        let (due, contacts) = sum(results, stretches);
        let each = |count: u64| count as f64 / due as f64;
        (due > 0).then(|| Self {
            connections: each(contacts.connections),
            connections_refused: each(contacts.connections_refused),
            calls: contacts.calls.into_iter().map(|(path, count)| (path, each(count))).collect(),
            calls_refused: each(contacts.calls_refused),
        })
    }
}

/// How many requests were due in `stretches`, and what their members did.
fn sum(results: &Results, stretches: &[Range<f64>]) -> (u64, Contacts) {
    let (mut due, mut contacts) = (0, Contacts::default());
    for (at_s, second) in (0..).map(f64::from).zip(&results.clients.tally.seconds) {
        if stretches.iter().any(|it| it.contains(&(at_s + 0.5))) {
            due += second.sent;
            contacts.add(&second.contacts);
        }
    }
    (due, contacts)
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::SharedConnections => "Members share a few connections, and ask nothing first.",
            Self::Wallets => "Members are real wallets, each at an address of its own.",
            Self::WalletsAtFewAddresses => {
                "Members are real wallets at their generators' addresses, so gateways have no rate limit."
            }
        })
    }
}

impl fmt::Display for Members {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (title, figures) in [
            ("for each member", &self.per_member),
            ("the same, in the burst", &self.per_member_in_burst),
        ] {
            let Some(figures) = figures else { continue };
            writeln!(f, "\n  {title}")?;
            let mut row = |name: &str, value: f64| writeln!(f, "    {name:<24}{value:>12.3}");
            row("connections", figures.connections)?;
            row("  closed at the door", figures.connections_refused)?;
            row("calls", figures.calls.values().sum())?;
            figures.calls.iter().try_for_each(|(path, each)| row(&format!("  {path}"), *each))?;
            row("  told to try later", figures.calls_refused)?;
        }
        Ok(())
    }
}
