//! The amendments that wait for operators or for guardians, in plain words.

use std::time::{Duration, UNIX_EPOCH};

use harbormint_ledger::{Amendments, Rotation, Stage};
use harbormint_protocol::{Amount, Federation, Unit};

/// One sentence for each.
pub(super) fn pending(federation: &Federation, amendments: &Amendments) -> Vec<String> {
    Unit::show_on_this_thread(federation.charter().unit.clone());
    let waiting = amendments.pending(federation).into_iter().map(|(amendment, in_favour)| {
        let changes = amendment.in_words(federation);
        let (count, quorum, id) = (in_favour.len(), federation.t(), amendment.id());
        format!(
            "{}. This has {count} of {quorum} approvals: harbormint amend --keys YOUR-KEY-FILE approve {id}",
            changes.join(". ")
        )
    });
    let rotating = amendments.rotations.current.iter().map(|it| rotation(federation, it));
    let all = waiting.chain(rotating).chain(fees_in_words(federation, amendments)).collect();
    Unit::show_on_this_thread(None);
    all
}

/// Which fee is charged now, and from when the next one is, unless the mint has never had one.
pub fn fees_in_words(federation: &Federation, amendments: &Amendments) -> Option<String> {
    let now = federation.active_keyset().note_fee().0;
    let next = amendments.rotations.current.as_ref().and_then(|it| {
        let notice = Duration::from_secs(it.terms.notice_s.into());
        let from = match it.stage {
            Stage::Dealing => {
                format!("{} after the new keys are made", humantime::format_duration(notice))
            }
            Stage::Announced(_) => {
                let end = UNIX_EPOCH + Duration::from_secs(it.since_s) + notice;
                humantime::format_rfc3339_seconds(end).to_string()
            }
            Stage::Active(_) => return None,
        };
        Some(format!(" It is {} from {from}.", it.terms.note_fee.0))
    });
    let is_news = now > Amount::ZERO || next.is_some() || amendments.chain.announced().count() > 0;
    is_news.then(|| format!("The fee for each note is now {now}.{}", next.unwrap_or_default()))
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
