//! Shows what the quarantine holds, and keeps room in it for the next damaged file.

use std::{convert::Infallible, sync::Arc};

use harbormint_disk::{Partition, Quarantine, Size};
use harbormint_store::{Files, Hash};

use crate::{
    Error, Monitor, Phase, Runtime,
    limits::QUARANTINE_INTERVAL,
    metrics::{Metrics, show},
};

pub(crate) async fn run<E: Runtime>(
    context: E,
    monitor: Monitor,
    metrics: Arc<Metrics>,
    quarantine: Quarantine,
    files: Files<E>,
) -> Result<Infallible, Error> {
    let progress = || monitor.read(|it| (it.phase == Phase::Live).then_some(it.certified_epoch));
    loop {
        let mut entries = quarantine.entries(&context).await?;
        let held = Size::of(&entries);
        show(&metrics.quarantine_files, held.files);
        show(&metrics.quarantine_bytes, held.bytes);

        let before = progress();
        context.sleep(QUARANTINE_INTERVAL).await;
        let has_gone_on = before.zip(progress()).is_some_and(|(before, now)| now > before);
        // A sound copy is proof enough.
        entries.retain(|entry| {
            (has_gone_on || entry.partition == Partition::SEGMENTS)
                && is_replaced(entry.partition, &entry.name, |hash| files.holds(hash))
        });
        if !entries.is_empty() {
            quarantine.make_room(&context, entries).await?;
        }
    }
}

/// Whether a file is certainly no last copy, given that since it was moved aside this guardian has
/// been live, and a newer checkpoint has been certified and kept.
///
/// A log, or a segment that we hold no sound copy of, may be of a history that the mint has lost.
fn is_replaced(partition: Partition, name: &[u8], holds_segment: impl Fn(&Hash) -> bool) -> bool {
    match partition {
        Partition::VOTES => true,
        Partition::SEGMENTS => name.try_into().is_ok_and(holds_segment),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_log_proof_checkpoint_or_segment_without_a_sound_copy_counts_as_replaced() {
        let replaced = |name: Hash| {
            let all = Partition::ALL.iter().copied();
            Vec::from_iter(all.filter(|it| is_replaced(*it, &name, |hash| *hash == [1; 32])))
        };
        assert_eq!(replaced([0; 32]), [Partition::VOTES]);
        assert_eq!(replaced([1; 32]), [Partition::SEGMENTS, Partition::VOTES]);
    }
}
