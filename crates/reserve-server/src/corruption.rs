//! Looks for rot in the database at a start. SQLite has no checksums, and would sign for a flipped bit.

use std::collections::{BTreeMap, BTreeSet};

use harbormint_crypto::ed25519::PublicKey;
use harbormint_mirror::Log;
use harbormint_protocol::{Account, JournalHead};
use harbormint_reserve::{Movement, MovementId, Refusal};
use rusqlite::{Connection, Result};

use crate::{
    chain,
    tables::{decoded, sound},
};

/// What is wrong, if anything. It reads every row, and writes nothing.
pub(crate) fn find(connection: &Connection) -> Result<Option<&'static str>> {
    let verdict: String =
        connection.query_row("PRAGMA integrity_check(1)", (), |row| row.get(0))?;
    if verdict != "ok" {
        return Ok(Some("its pages do not fit together"));
    }
    if crate::schema::has_rotted(connection)? {
        return Ok(Some("its tables are not defined as they were"));
    }
    if crate::board::has_rotted(connection)? {
        return Ok(Some("a mint's eras are not the ones that were signed"));
    }
    if crate::copies::has_rotted(connection)? {
        return Ok(Some("it cannot tell whether it is a copy"));
    }
    if connection.table_exists(None, "mirror")? && !Log(connection).is_sound()? {
        return Ok(Some("a record of the mirror is not the one that was written"));
    }
    if crate::row_sums::has_rotted(connection)? {
        return Ok(Some("a table does not match its checksum"));
    }
    let mut refusals = connection.prepare("SELECT refusal, id, checksum FROM refusals")?;
    for refusal in refusals.query_map((), sound::<Refusal>)? {
        if refusal?.is_none() {
            return Ok(Some("a refusal is not the one that was made"));
        }
    }

    let identity: PublicKey = connection.query_row("SELECT identity FROM reserve", (), decoded)?;
    if crate::arrears::has_rotted(connection, &identity)? {
        return Ok(Some("a debit that waits is not the one that was entered"));
    }
    // By account, what the journal leaves that the tables do not show. `None` is the outside.
    let mut missing = BTreeMap::<Option<Account>, i128>::new();
    let mut mints = BTreeSet::new();
    let mut transfers_by = BTreeMap::<Account, u64>::new();
    let query = "SELECT 1 FROM transfers_by_payer WHERE payer = ? AND ordinal = ? AND number = ?";
    let mut listed = connection.prepare(query)?;
    let mut refused = connection.prepare("SELECT 1 FROM refusals WHERE id = ?")?;
    let query = "SELECT movement, id, checksum, number FROM journal ORDER BY number";
    let mut journal = connection.prepare(query)?;
    // An earlier release kept no chain.
    let (is_chained, mut head) = (connection.table_exists(None, "chain")?, JournalHead::EMPTY);
    for row in journal.query_map((), |row| Ok((sound(row)?, row.get(1)?, row.get(3)?)))? {
        let (movement, id, number): (Option<Movement>, MovementId, u64) = row?;
        let Some(movement) = movement else {
            return Ok(Some("a movement does not match its checksum"));
        };
        if let Movement::Transfer(signed) = &movement {
            mints.extend(signed.transfer.claim.map(|_| signed.transfer.to));
            if let Some(payer) = signed.transfer.from {
                let ordinal = transfers_by.entry(payer).or_default();
                *ordinal += 1;
                if !listed.exists((payer.0, *ordinal, number))? {
                    return Ok(Some("a transfer is not in its payer's list"));
                }
            }
        }
        if let Movement::Refusal { transfer, .. } = &movement
            && !refused.exists([transfer.0])?
        {
            return Ok(Some("a refusal in the journal is not on record"));
        }
        head = head.then(&movement);
        if number != head.length || is_chained && !chain::passes(connection, head)? {
            return Ok(Some("the journal does not match its hash chain"));
        }
        let true_id = movement.id(&identity);
        let Some((from, to, amount)) = movement.flow().filter(|_| id == true_id) else {
            return Ok(Some("a movement is not the one that was made"));
        };
        *missing.entry(from).or_default() -= i128::from(amount.0);
        *missing.entry(to).or_default() += i128::from(amount.0);
    }
    let query = "SELECT account, amount FROM balances UNION ALL SELECT NULL, -supply FROM reserve";
    let mut balances = connection.prepare(query)?;
    for row in balances.query_map((), |row| Ok((row.get(0)?, row.get(1)?)))? {
        let (account, amount): (Option<[u8; 32]>, i64) = row?;
        *missing.entry(account.map(Account)).or_default() -= i128::from(amount);
    }
    // A mint that is short is told so by its guardians and its audit, which need the reserve for that.
    let is_right = |(account, missing): (Option<Account>, i128)| {
        missing == 0 || missing > 0 && account.is_some_and(|it| mints.contains(&it))
    };
    Ok((!missing.into_iter().all(is_right)).then_some("a balance is not what the journal leaves"))
}
