//! Decides what becomes of the log when a data folder enters a later era. No I/O.
//!
//! The folder may be a backup or a disk image, and the last copy of its blocks. So a block is deleted
//! only if a checkpoint here has it, or the ledger itself has voided it.

use harbormint_ordering::{Digest, LogFate};

/// How a folder leaves its era.
#[derive(Clone, Copy)]
pub(super) struct Parting {
    /// The last block of that era.
    pub height: u64,
    /// That block's digest, if the era ended with a handover.
    pub handover_block: Option<Digest>,
    /// Whether the guardian was open in that era on this machine. Its log then has no block of a later one.
    pub was_open: bool,
    /// That of the newest checkpoint that is not void, or 0.
    pub checkpoint_height: u64,
    /// Whether operators have restarted the mint since, or have gone back to an earlier era.
    pub is_restarted: bool,
    /// Whether a guardian has been added or removed since. Blocks have a lane for each guardian, so an
    /// engine of another size can read none of them.
    pub is_resized: bool,
}

impl Parting {
    /// Whether the guardian has just taken part in the handover. The mint waits for it, so its log is not read.
    pub fn is_routine(&self) -> bool {
        self.was_open && self.is_at_checkpoint()
    }

    fn is_at_checkpoint(&self) -> bool {
        self.handover_block.is_some() && self.checkpoint_height == self.height && !self.is_restarted
    }

    /// `log` has the height of the log's last block and its block at the era's end, unless it is damaged.
    pub fn fate(&self, log: Option<(u64, Option<Digest>)>) -> LogFate {
        if self.is_at_checkpoint() || self.is_resized {
            let is_held = log.is_some_and(|(last, _)| last <= self.checkpoint_height);
            return if self.is_routine() || is_held { LogFate::Delete } else { LogFate::SetAside };
        }
        match log.zip(self.handover_block) {
            Some(((last, _), _)) if last < self.height => LogFate::CopyAndCut(self.height),
            // Another history has seated nobody, so it must not pass for the start of the next era.
            Some(((_, ours), theirs)) if ours != Some(theirs) => LogFate::SetAside,
            Some(_) if self.was_open && !self.is_restarted => LogFate::Cut(self.height),
            _ => LogFate::CopyAndCut(self.height),
        }
    }
}

/// Whether a log that ends at the height `last` leaves blocks in the quarantine.
pub(super) fn loses_blocks(fate: LogFate, last: u64) -> bool {
    match fate {
        LogFate::SetAside => true,
        LogFate::CopyAndCut(height) => last > height,
        LogFate::Cut(_) | LogFate::Delete => false,
    }
}

#[cfg(test)]
mod tests {
    use LogFate::*;

    use super::*;

    #[test]
    fn only_blocks_that_a_checkpoint_has_or_the_ledger_has_voided_are_deleted() {
        let (right, wrong) = (Some([1; 32]), Some([2; 32]));
        let away = Parting {
            height: 10,
            handover_block: right,
            was_open: false,
            checkpoint_height: 4,
            is_restarted: false,
            is_resized: false,
        };
        let open = Parting { was_open: true, ..away };
        let resized = Parting { is_resized: true, ..open };
        let at_checkpoint = Parting { checkpoint_height: 10, ..away };
        for (parting, log, fate) in [
            (Parting { was_open: true, ..at_checkpoint }, None, Delete),
            (at_checkpoint, Some((10, right)), Delete),
            // A folder that has lost `state/` has the later era's blocks.
            (at_checkpoint, Some((30, right)), SetAside),
            (away, Some((30, right)), CopyAndCut(10)),
            (open, Some((12, right)), Cut(10)),
            (open, Some((12, wrong)), SetAside),
            (open, Some((99, None)), SetAside),
            (open, Some((9, None)), CopyAndCut(10)),
            (resized, Some((4, None)), Delete),
            (resized, Some((5, None)), SetAside),
            (resized, Some((12, right)), SetAside),
            (resized, None, SetAside),
        ] {
            assert_eq!(parting.fate(log), fate, "{log:?}");
        }
    }
}
