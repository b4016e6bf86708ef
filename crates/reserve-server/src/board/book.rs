//! The rules of the board, and the tables of what it has decided. Approvals are only in memory.

use harbormint_protocol::{
    Approval, Chain, Digest, Eras, Federation, FederationId, Link, Motion, decode, encode,
};
use harbormint_recovery::approvals::{Approvals, OtherRun};
use harbormint_reserve::{LinkReport, Minutes, Rejection};
use rusqlite::{Connection, Result};

use crate::{
    book::{Answer, Book},
    fingerprints::Kind,
    tables::mints,
};

pub(crate) const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS eras (mint BLOB PRIMARY KEY, eras BLOB NOT NULL) STRICT;
    CREATE TABLE IF NOT EXISTS amendments (mint BLOB PRIMARY KEY, chain BLOB NOT NULL) STRICT;
";

/// Whether any mint's eras are not the ones that were signed. To forget them would reopen an old one.
pub(crate) fn has_rotted(connection: &Connection) -> Result<bool> {
    if !connection.table_exists(None, "eras")? {
        return Ok(false);
    }
    let (mints, mut query) =
        (mints(connection)?, connection.prepare("SELECT mint, eras FROM eras")?);
    for row in query.query_map((), |row| Ok((row.get(0)?, row.get(1)?)))? {
        let (id, bytes): (Vec<u8>, Vec<u8>) = row?;
        let mint = mints.iter().find(|mint| id == mint.id().0);
        if !decode::<Eras>(&bytes).ok().zip(mint).is_some_and(|(eras, mint)| eras.verify(mint)) {
            return Ok(true);
        }
    }
    Ok(false)
}

impl Book {
    pub fn eras(&self, mint: FederationId) -> Result<Eras> {
        let query = "SELECT eras FROM eras WHERE mint = ?";
        Ok(self.tables.look_up_encoded(Kind::Eras, query, mint.0)?.unwrap_or_default())
    }

    pub(super) fn minutes(&self, mint: FederationId) -> Result<Minutes> {
        let approvals = self.approvals.get(&mint).into_iter().flat_map(Approvals::iter);
        Ok(Minutes {
            eras: self.eras(mint)?,
            approvals: approvals.cloned().collect(),
            run: self.run,
        })
    }

    /// Takes an approval, and countersigns the seal or restart that it carries.
    pub(super) fn approve(&mut self, mint: FederationId, approval: Approval) -> Answer<()> {
        if self.signer_of(mint, |it| approval.verify(it)).is_none() {
            return Ok(Err(Rejection::BadSignature));
        }
        // No pin shows those entries to the operators, so only the keeper can give them up.
        if matches!(approval.motion, Some(Motion::Adopt(_)))
            && (self.unread_spare()?.is_some() || self.misses_entries()?)
        {
            return Ok(Err(Rejection::MissesEntries));
        }
        let board = self.approvals.entry(mint).or_insert_with(|| Approvals::new(self.run));
        match board.post(approval.guardian.index(), approval.number, approval) {
            Ok(true) => self.resolve(mint).map(Ok),
            Ok(false) => Ok(Ok(())),
            Err(OtherRun) => Ok(Err(Rejection::OtherRun)),
        }
    }

    /// Acts on the motion that t operators approve, if there is one.
    fn resolve(&mut self, mint: FederationId) -> Result<()> {
        let Some(federation) = &self.signer_of(mint, |_| true).map(Federation::share) else {
            return Ok(());
        };
        let minutes = self.minutes(mint)?;
        let carried = minutes.carried(federation);
        // The operators of one mint cannot speak for another's members.
        if carried.as_ref().is_some_and(|it| matches!(it.motion, Motion::Adopt(_)))
            && self.federations().count() == 1
            && self.tables.is_copy()?
        {
            self.vouch()?;
        }
        let is_restart = carried.as_ref().is_some_and(|it| matches!(it.motion, Motion::Restart(_)));
        if let Some(carried) = carried
            && self.reaches_rows(federation, &carried.motion)?
            && let Some(eras) = minutes.eras.resolve(&self.identity, mint, carried)
            && eras.reserve(federation) == self.identity.public()
            && eras.verify(federation)
        {
            self.set_eras(mint, &eras)?;
            if is_restart {
                self.tables.note_restart(mint, eras.current())?;
            }
        }
        Ok(())
    }

    pub(super) fn remind(&mut self, mint: FederationId, eras: &Eras) -> Result<()> {
        let known = self.eras(mint)?;
        let federation = self.signer_of(mint, |it| eras.extends(&known, it));
        if federation.is_some() { self.set_eras(mint, eras) } else { Ok(()) }
    }

    /// Follows `link` if it is the mint's next, and no restart can have lost it. Returns how many links
    /// the reserve has then.
    pub fn amend(
        &mut self,
        mint: FederationId,
        link: Link,
        report: Option<LinkReport>,
    ) -> Answer<u64> {
        let is_in_ledger = self.is_in_ledger(mint, &link, report)?;
        let Some(federation) = self.signer_of(mint, |_| true) else {
            return Ok(Err(Rejection::UnknownMint));
        };
        let known = federation.amendments().0.len();
        if is_in_ledger {
            federation.follow(&[link]);
        }
        let length = federation.amendments().0.len();
        if length > known {
            self.save_amendments(federation)?;
        }
        Ok(Ok(length as u64))
    }

    /// Takes in `report`. Before any restart every valid link is in the ledger, and after one an honest
    /// guardian must say so.
    fn is_in_ledger(
        &mut self,
        mint: FederationId,
        link: &Link,
        report: Option<LinkReport>,
    ) -> Result<bool> {
        let eras = self.eras(mint)?;
        let Some(federation) = self.signer_of(mint, |_| eras.restarts().next().is_some()) else {
            return Ok(true);
        };
        let (said, f) = ((eras.current(), link.amendment.id()), federation.f());
        let is_next = link.amendment.previous == federation.amendments().head(mint);
        let signer = report.filter(|_| is_next).and_then(|it| it.signer(federation, said.0, link));
        let reports = self.next_links.entry(mint).or_default();
        reports.extend(signer.map(|guardian| (guardian, said)));
        Ok(reports.values().filter(|it| **it == said).count() > f)
    }

    fn save_amendments(&self, federation: &Federation) -> Result<()> {
        let values = (federation.id().0, encode(&*federation.amendments()));
        self.tables.write("INSERT OR REPLACE INTO amendments VALUES (?, ?)", values)
    }

    /// Drops the links after `head`. Guardians bring again those that their ledger has.
    fn keep_amendments_to(&self, mint: FederationId, head: Digest) -> Result<()> {
        let Some(federation) = self.signer_of(mint, |_| true) else { return Ok(()) };
        let links = federation.amendments().0.clone().into_iter();
        federation.rely_on(&Chain(links.take_while(|it| it.amendment.previous != head).collect()));
        self.save_amendments(federation)
    }

    pub(super) fn link(&self, mint: FederationId, number: u64) -> Option<Link> {
        self.signer_of(mint, |_| true)?.amendments().link(number).cloned()
    }

    /// Follows the links and eras on disk. Guardians bring again any links that have rotted.
    pub fn load_amendments(&self) -> Result<()> {
        for federation in self.federations() {
            let query = "SELECT chain FROM amendments WHERE mint = ?";
            let bytes: Option<Vec<u8>> =
                self.tables.read(query, [federation.id().0], |row| row.get(0))?;
            let chain = bytes.and_then(|bytes| decode::<Chain>(&bytes).ok());
            federation.follow(&chain.unwrap_or_default().0);
            federation.enter(&self.eras(federation.id())?);
        }
        Ok(())
    }

    fn signer_of(
        &self,
        mint: FederationId,
        signed: impl Fn(&Federation) -> bool,
    ) -> Option<&Federation> {
        self.federations().find(|it| it.id() == mint && signed(it))
    }

    /// Operators must accept a loss to restart a mint below a frozen row, or at a copy, which may lack
    /// such rows. Its original may have sealed the era, so it countersigns no handover.
    fn reaches_rows(&self, federation: &Federation, motion: &Motion) -> Result<bool> {
        let restart = match motion {
            Motion::Restart(restart) if !restart.writes_off => restart,
            Motion::Handover(..) => return Ok(!self.rows(federation.id())?.is_copy),
            _ => return Ok(true),
        };
        if self.tables.is_copy()? {
            return Ok(false);
        }
        let rows = self.rows(federation.id())?.rows;
        Ok(!rows.iter().any(|row| row.block.height() > restart.height && row.verify(federation)))
    }

    fn set_eras(&mut self, mint: FederationId, eras: &Eras) -> Result<()> {
        tracing::warn!(%mint, era = %eras.current(), sealed = eras.is_sealed(), "a mint's era has changed");
        let new_restarts = eras.restarts().skip(self.eras(mint)?.restarts().count());
        for head in new_restarts.filter_map(|restart| restart.amendments) {
            self.keep_amendments_to(mint, head)?;
        }
        self.enter_era(mint, eras);
        self.tables.1.note(Kind::Eras, mint.0, Some(encode(eras)));
        self.tables.write("INSERT OR REPLACE INTO eras VALUES (?, ?)", (mint.0, encode(eras)))
    }
}
