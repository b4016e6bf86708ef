//! Which orders and codes a backup may have. `revocations.rs` files their ends in the ledger.

use rusqlite::Connection;

use crate::limits::REVOCATIONS_MAX;

/// The subjects that can take a payment.
pub const LIVE: &str = "SELECT 'order ' || id FROM orders WHERE state IN ('open', 'pending')
    UNION ALL SELECT 'code ' || id FROM codes";

/// Call it on the books, and on each backup, which then knows what to ask about.
pub fn note_backup(books: &Connection) -> rusqlite::Result<()> {
    books.execute_batch(&format!(
        "DELETE FROM revocable WHERE due IS NULL AND subject LIKE 'order %' AND subject NOT IN ({LIVE});
         INSERT INTO revocable (subject, marks_left) SELECT *, {REVOCATIONS_MAX} FROM ({LIVE}) WHERE TRUE
         ON CONFLICT DO UPDATE SET marks_left = {REVOCATIONS_MAX}"
    ))
}
