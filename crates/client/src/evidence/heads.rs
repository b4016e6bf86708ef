//! Promise 3, watched from outside: guardians at one position must sign one head.

use std::{collections::VecDeque, time::SystemTime};

use harbormint_protocol::{Attested, LedgerHead, Proof};

use super::{Said, outvoted};
use crate::limits::{HEAD_BYTES_MAX, HEADS_MAX};

/// Each guardian's latest heads, newest first, each with a statement that shows it was signed.
pub struct Heads(Vec<VecDeque<Said>>);

impl Heads {
    pub fn new(n: usize) -> Self {
        Self(vec![VecDeque::new(); n])
    }

    /// Notes the head of the bulletin that held `statements`, and proves any that is outvoted.
    pub fn note(
        &mut self,
        statements: &[Attested],
        now: SystemTime,
        f: usize,
    ) -> Vec<(Proof, SystemTime)> {
        let is_small = |attested: &&Attested| {
            borsh::object_length(&attested.statement).is_ok_and(|bytes| bytes <= HEAD_BYTES_MAX)
        };
        let Some(attested) = statements.iter().find(is_small) else { return Vec::new() };
        let header = attested.attestation.header;
        let own = &mut self.0[header.guardian.index()];
        if own.front().is_some_and(|newest| mark(newest) == header.mark) {
            return Vec::new();
        }
        own.truncate(HEADS_MAX - 1);
        own.push_front(Said { attested: attested.clone(), at: now });

        let is_level = |said: &&Said| mark(said).position == header.mark.position;
        let level: Vec<_> = self.0.iter().filter_map(|heads| heads.iter().find(is_level)).collect();
        outvoted(header.guardian, &level, f)
    }
}

fn mark(said: &Said) -> LedgerHead {
    said.attested.attestation.header.mark
}
