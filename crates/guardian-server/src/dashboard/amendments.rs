//! The amendments that wait for operators or for guardians, in plain words.

use std::time::{Duration, UNIX_EPOCH};

use harbormint_ledger::{Amendments, Rotation, Stage};
use harbormint_protocol::{Amount, Change, Federation, Unit};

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
    let fees = fees_in_words(federation, amendments, announced_s(amendments));
    let all = waiting.chain(rotating).chain(fees).collect();
    Unit::show_on_this_thread(None);
    all
}

/// When the keys that wait for their notice to end were announced.
pub(crate) fn announced_s(amendments: &Amendments) -> Option<u64> {
    let rotation = amendments.rotations.current.as_ref()?;
    matches!(rotation.stage, Stage::Announced(_)).then_some(rotation.since_s)
}

/// Which fee is charged now, and from when the next one is, unless the mint has never had one.
pub fn fees_in_words(
    federation: &Federation,
    amendments: &Amendments,
    announced_s: Option<u64>,
) -> Option<String> {
    let now = federation.active_keyset().note_fee().0;
    let changes = amendments.chain.0.iter().rev().map(|link| &link.amendment);
    let is_activation = |it: &Change| matches!(it, Change::ActivateKeyset(_));
    let mut since_activation = changes.take_while(|it| !it.changes.iter().any(is_activation));
    let next = since_activation.find_map(|it| it.rotation()).map(|terms| {
        let notice = Duration::from_secs(terms.notice_s.into());
        let from = match announced_s {
            Some(since_s) => {
                let end = UNIX_EPOCH + Duration::from_secs(since_s) + notice;
                humantime::format_rfc3339_seconds(end).to_string()
            }
            None => format!("{} after the new keys are made", humantime::format_duration(notice)),
        };
        format!(" It is {} from {from}.", terms.note_fee.0)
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
