//! The amendments that wait for operators or for guardians, in plain words.

use harbormint_ledger::{Amendments, Rotation, Stage};
use harbormint_protocol::{Federation, Unit};

/// One sentence for each.
pub(super) fn pending(federation: &Federation, amendments: &Amendments) -> Vec<String> {
    Unit::show_on_this_thread(federation.charter().unit.clone());
    let waiting = amendments.pending(federation).into_iter().map(|(amendment, in_favour)| {
        let changes = amendment.in_words(federation);
        let (count, quorum, id) = (in_favour.len(), federation.t(), amendment.id());
        format!(
            "{}. This has {count} of {quorum} approvals: harbormint amend approve {id}",
            changes.join(". ")
        )
    });
    let rotating = amendments.rotations.current.iter().map(|it| rotation(federation, it));
    let all = waiting.chain(rotating).collect();
    Unit::show_on_this_thread(None);
    all
}

fn rotation(federation: &Federation, Rotation { stage, sharing, .. }: &Rotation) -> String {
    match stage {
        Stage::Dealing => format!(
            "New keys are being made: {} of {} guardians have dealt.",
            sharing.dealings.len(),
            federation.t()
        ),
        Stage::Announced(keyset) => {
            format!("Keyset {keyset} is announced, and is used once its notice is over.")
        }
        Stage::Active(keyset) => {
            format!("Keyset {keyset} is active, and the older ones are soon retired.")
        }
    }
}
