//! Amendments in plain words.

use harbormint_ledger::Amendments;
use harbormint_protocol::{Amendment, Federation, GuardianId};

pub fn list(federation: &Federation, seen: &Amendments) -> Vec<String> {
    let mut lines = Vec::new();
    for (number, link) in (1..).zip(&seen.chain.0) {
        lines.push(format!("Amendment {number} is in force:"));
        lines.extend(changes(federation, &link.amendment));
    }
    let pending = seen.pending(federation);
    for (amendment, in_favour) in &pending {
        lines.extend(waiting(federation, amendment, in_favour));
    }
    lines.extend(pending.is_empty().then(|| "No amendment waits for approval.".into()));
    lines
}

/// What has come of an operator's ballot for `choice`.
pub fn outcome(
    federation: &Federation,
    seen: &Amendments,
    choice: Option<&Amendment>,
) -> Vec<String> {
    let Some(choice) = choice else {
        return vec!["You now approve nothing. What is in force stays so.".into()];
    };
    if let Some(index) = seen.chain.0.iter().position(|link| link.amendment == *choice) {
        let title = format!("Amendment {} is now in force:", index + 1);
        return [title].into_iter().chain(changes(federation, choice)).collect();
    }
    match seen.pending(federation).into_iter().find(|(amendment, _)| *amendment == choice) {
        Some((amendment, in_favour)) => waiting(federation, amendment, &in_favour),
        None => vec!["Another amendment came into force first. Propose this one again.".into()],
    }
}

fn waiting(
    federation: &Federation,
    amendment: &Amendment,
    in_favour: &[GuardianId],
) -> Vec<String> {
    let names = Vec::from_iter(in_favour.iter().map(|guardian| name(federation, *guardian)));
    let (count, quorum) = (names.len(), federation.t());
    let title =
        format!("This has {count} of the {quorum} approvals that it needs ({}):", names.join(", "));
    let command = format!("  To approve it: harbormint amend approve {}", amendment.id());
    [title].into_iter().chain(changes(federation, amendment)).chain([command]).collect()
}

fn changes(federation: &Federation, amendment: &Amendment) -> impl Iterator<Item = String> {
    amendment.changes.iter().map(|change| format!("  - {}", change.in_words(federation)))
}

fn name(federation: &Federation, guardian: GuardianId) -> &str {
    &federation.charter().guardians[guardian.index()].name
}
