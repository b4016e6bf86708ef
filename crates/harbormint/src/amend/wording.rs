//! Amendments in plain words.

use harbormint_ledger::Amendments;
use harbormint_protocol::{Amendment, Chain, Change, Digest, Federation, GuardianId, Link, Unit};

pub fn list(
    federation: &Federation,
    seen: &Amendments,
    carried: Option<Digest>,
    announced_s: Option<u64>,
) -> Vec<String> {
    let mut lines = Vec::new();
    for (number, link) in (1..).zip(&seen.chain.0) {
        let mut later = seen.chain.0[number..].iter().flat_map(|it| &it.amendment.changes);
        let is_ahead = link.amendment.rotation().is_some()
            && !later.any(|it| matches!(it, Change::ActivateKeyset(_)));
        let state =
            if is_ahead { "approved, and its keys and fee are not in use" } else { "in force" };
        lines.push(format!("Amendment {number} is {state}:"));
        lines.extend(changes(federation, &link.amendment));
        if link.amendment.rotation().is_some() && is_replaced(&seen.chain.0[number..]) {
            lines.push("  A later rotation replaced this one before its keys were used.".into());
        }
    }
    lines.extend(unfinished_change(&seen.chain).map(String::from));
    lines.extend(harbormint_guardian_server::fees_in_words(federation, seen, announced_s));
    let pending = seen.pending(federation);
    if let Some(id) = carried {
        lines.push(format!(
            "Amendment {id} has had its approvals, and nothing can stop it. It is in force as soon \
             as {} guardians run.",
            federation.t()
        ));
        let known = pending.iter().filter(|(it, _)| it.id() == id);
        lines.extend(known.flat_map(|(it, _)| changes(federation, it)));
        return lines;
    }
    for (amendment, in_favour) in &pending {
        lines.extend(waiting(federation, amendment, in_favour));
    }
    lines.extend(pending.is_empty().then(|| "No amendment waits for approval.".into()));
    lines
}

/// What the last change of the roster waits for, until the keys that follow it are announced.
fn unfinished_change(chain: &Chain) -> Option<&'static str> {
    let state = |change: &Change| match change {
        Change::ChangeRoster(seating, _) if seating.resizes() => Some(Some(
            "The roster has not changed yet. That takes every guardian of the next roster: \
             `harbormint status` shows who is away.",
        )),
        Change::SeatGuardian(_) => {
            Some(Some("The new roster is making its keys. Begin no other change until it has."))
        }
        Change::ChangeRoster(..) | Change::RotateKeys(_) | Change::AnnounceKeyset(..) => Some(None),
        _ => None,
    };
    chain.changes().rev().find_map(state)?
}

/// Whether the links that follow a rotation begin another before they activate a keyset.
fn is_replaced(later: &[Link]) -> bool {
    let end = |change: &Change| match change {
        Change::RotateKeys(_) | Change::ChangeRoster(..) => Some(true),
        Change::ActivateKeyset(_) => Some(false),
        _ => None,
    };
    later.iter().flat_map(|link| &link.amendment.changes).find_map(end) == Some(true)
}

/// What has come of an operator's ballot for `choice`, which replaced one for `earlier`.
pub fn outcome(
    federation: &Federation,
    seen: &Amendments,
    choice: Option<&Amendment>,
    earlier: Option<&Amendment>,
) -> Vec<String> {
    let place =
        |amendment: &Amendment| seen.chain.0.iter().position(|link| link.amendment == *amendment);
    let Some(choice) = choice else {
        let Some((earlier, index)) = earlier.and_then(|it| Some((it, place(it)?))) else {
            return vec!["You now approve nothing. What is in force stays so.".into()];
        };
        let title = format!("That came too late. Amendment {} is now in force:", index + 1);
        return [title].into_iter().chain(changes(federation, earlier)).collect();
    };
    if let Some(index) = place(choice) {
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
    Unit::show_on_this_thread(federation.charter().unit.clone());
    amendment.in_words(federation).into_iter().map(|change| format!("  - {change}"))
}

fn name(federation: &Federation, guardian: GuardianId) -> &str {
    &federation.guardians()[guardian.index()].name
}
