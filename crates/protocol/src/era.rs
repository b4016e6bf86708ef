//! Eras: the runs of the consensus engine between signed restarts.

use harbormint_crypto::byte_array;

use crate::{FederationId, hash};

byte_array! {
    /// Names an era. It is a hash and no counter, since a restored guardian forgets what it counted.
    pub struct Era([u8; 32]);
}

impl Era {
    /// The era in which every mint is founded.
    pub const FIRST: Self = Self([0; 32]);

    /// What votes and lanes are signed under in this era, so that they are void in every other.
    pub fn namespace(self, federation: FederationId) -> [u8; 32] {
        match self {
            Self::FIRST => federation.0,
            _ => hash("harbormint/1/era-namespace", &(federation, self)).0,
        }
    }
}
