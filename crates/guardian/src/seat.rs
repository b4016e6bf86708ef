//! Who this guardian is. None of it changes during a run.

use std::sync::Arc;

use harbormint_protocol::{
    Bulletin, Eras, Federation, GuardianId, GuardianKeys, Header, LedgerHead, Statement,
};

pub(crate) struct Seat {
    pub federation: Arc<Federation>,
    pub keys: Arc<GuardianKeys>,
    pub me: GuardianId,
    pub eras: Eras,
}

impl Seat {
    /// Puts this guardian's name to `statements`, which are true of its ledger at `mark`.
    pub fn attest(&self, mark: LedgerHead, statements: Vec<Statement>) -> Bulletin {
        let header = Header { guardian: self.me, mark };
        Bulletin::sign(&self.keys.identity, self.federation.statement_domain(), header, statements)
            .into_bulletin()
    }
}
