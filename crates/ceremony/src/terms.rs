//! A charter term by term, so that founders who disagree learn where.

use harbormint_protocol::{Charter, Digest, hash};

/// What each term is called, and its hash.
pub struct Terms([(&'static str, Digest); 7]);

impl Terms {
    pub fn of(charter: &Charter) -> Self {
        const DOMAIN: &str = "harbormint/1/charter-term";
        let Charter { name, guardians, reserve, epochs, note_fee, unit } = charter;
        Self([
            ("the mint's name", hash(DOMAIN, name)),
            ("the guardians' codes", hash(DOMAIN, guardians)),
            ("the reserve's key", hash(DOMAIN, &reserve.identity)),
            ("the reserve's URL", hash(DOMAIN, &reserve.url)),
            ("the length of epochs", hash(DOMAIN, epochs)),
            ("the fee", hash(DOMAIN, note_fee)),
            ("the unit or its decimals", hash(DOMAIN, unit)),
        ])
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        self.0.iter().flat_map(|(_, digest)| digest.0).collect()
    }

    /// The terms in which another founder's [`Self::to_bytes`] differs.
    pub fn differences(&self, theirs: &[u8]) -> String {
        let pairs = self.0.iter().zip(theirs.as_chunks().0);
        let differing = pairs.filter(|((_, ours), theirs)| ours.0 != **theirs);
        differing.map(|((term, _), _)| *term).collect::<Vec<_>>().join(" and ")
    }
}
