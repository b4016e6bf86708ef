//! The tables of payment requests: those that this device has made, and those that operations answer.

use harbormint_protocol::{
    Cheque, Digest, PaymentEvidence, PaymentRequest, RequestId, Salt, encode,
};
use rusqlite::Result;

use super::{Store, decoded};
use crate::{
    Operation, Status,
    operations::{slots::Slots, tagged::Claim},
};

impl Store {
    pub fn add_request(&self, request: &PaymentRequest) -> Result<()> {
        let salt = request.terms().payee.salt;
        self.write("INSERT INTO own_requests VALUES (?, ?)", (salt.0, encode(request)))
    }

    pub fn own_request(&self, salt: Salt) -> Result<Option<PaymentRequest>> {
        let query = "SELECT request FROM own_requests WHERE salt = ?";
        Ok(self.read(query, [salt.0], |row| decoded(row, 0))?.pop())
    }

    pub fn forget_own_requests(&self) -> Result<()> {
        self.write("DELETE FROM own_requests", ())
    }

    pub fn slots(&self) -> Result<Option<Slots>> {
        let parse = |row: &rusqlite::Row| {
            Ok(Slots { block: row.get(0)?, made: row.get(1)?, paid: row.get(2)? })
        };
        Ok(self.read("SELECT block, made, paid FROM slots", (), parse)?.pop())
    }

    pub fn save_slots(&self, Slots { block, made, paid }: Slots) -> Result<()> {
        self.write("REPLACE INTO slots VALUES (0, ?, ?, ?)", (block, made, paid))
    }

    /// Retires the salts of this device's address and requests.
    pub fn retire_salts(&self) -> Result<()> {
        let query = "INSERT OR IGNORE INTO retired_salts
            SELECT salt FROM wallet UNION SELECT salt FROM own_requests";
        self.write(query, ())
    }

    pub fn is_retired_salt(&self, salt: Salt) -> Result<bool> {
        self.connection
            .lock()
            .prepare_cached("SELECT 1 FROM retired_salts WHERE salt = ?")?
            .exists([salt.0])
    }

    pub fn forget_retired_salts(&self) -> Result<()> {
        self.write("DELETE FROM retired_salts", ())
    }

    /// Notes that `operation` answers `request`.
    pub fn answer(&self, operation: u64, request: &PaymentRequest) -> Result<()> {
        let query =
            "INSERT INTO answers (operation, digest, request, is_for_a_shop) VALUES (?, ?, ?, ?)";
        let is_for_a_shop = request.terms().deliver_to.is_some();
        self.write(query, (operation, request.digest().0, encode(request), is_for_a_shop))
    }

    pub fn acknowledge(&self, operation: u64, evidence: &PaymentEvidence) -> Result<()> {
        let query = "UPDATE answers SET acknowledgement = ? WHERE operation = ?";
        self.write(query, (encode(&Some(evidence)), operation))
    }

    /// The request that `operation` answers, and the shop's word that it has.
    pub fn payment_request(
        &self,
        operation: u64,
    ) -> Result<Option<(PaymentRequest, Option<PaymentEvidence>)>> {
        let query = "SELECT request, acknowledgement FROM answers WHERE operation = ?";
        let parse = |row: &rusqlite::Row| Ok((decoded(row, 0)?, decoded(row, 1)?));
        Ok(self.read(query, [operation.cast_signed()], parse)?.pop())
    }

    pub fn add_cheque(&self, operation: u64, cheque: &Cheque) -> Result<()> {
        let values = (operation, encode(cheque), cheque.summary().id(cheque.payee.federation).0);
        self.write("INSERT INTO cheques (operation, cheque, id) VALUES (?, ?, ?)", values)
    }

    /// With the notes that prove it cashed, once the wallet has them.
    pub fn cheque(&self, operation: u64) -> Result<Option<(Cheque, Option<PaymentEvidence>)>> {
        let query = "SELECT cheque, proof FROM cheques WHERE operation = ?";
        let parse = |row: &rusqlite::Row| Ok((decoded(row, 0)?, decoded(row, 1)?));
        Ok(self.read(query, [operation.cast_signed()], parse)?.pop())
    }

    pub fn prove_cheque(&self, operation: u64, proof: &PaymentEvidence) -> Result<()> {
        let query = "UPDATE cheques SET proof = ? WHERE operation = ?";
        self.write(query, (encode(&Some(proof)), operation))
    }

    /// Those of the requests that cash them.
    pub fn cheque_ids(&self) -> Result<Vec<RequestId>> {
        self.read("SELECT id FROM cheques", (), |row| decoded(row, 0))
    }

    pub fn save_claim(&self, operation: u64, claim: &Claim) -> Result<()> {
        self.write("REPLACE INTO claims VALUES (?, ?)", (operation, encode(claim)))
    }

    /// The claim that this operation has.
    pub fn claim(&self, operation: u64) -> Result<Option<Claim>> {
        let query = "SELECT claim FROM claims WHERE operation = ?";
        Ok(self.read(query, [operation], |row| decoded(row, 0))?.pop())
    }

    pub fn remove_claim(&self, operation: u64) -> Result<()> {
        self.write("DELETE FROM claims WHERE operation = ?", [operation])
    }

    /// Those that answer the request with this digest.
    pub fn operations_for(&self, digest: Digest) -> Result<Vec<Operation>> {
        let query = "SELECT operations.operation FROM answers
            JOIN operations ON number = answers.operation WHERE digest = ? ORDER BY number";
        self.read(query, [digest.0], |row| decoded(row, 0))
    }

    /// The numbers of the operations with this status that pay a shop, and have no word from it.
    pub fn unacknowledged(&self, status: Status) -> Result<Vec<u64>> {
        let query = "SELECT number FROM answers INDEXED BY unacknowledged
            CROSS JOIN operations ON number = answers.operation
            WHERE is_for_a_shop AND acknowledgement = x'00' AND status = ? ORDER BY answers.operation";
        self.read(query, [encode(&status)], |row| row.get(0))
    }
}
