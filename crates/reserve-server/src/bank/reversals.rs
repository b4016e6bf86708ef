//! Sets each reversal against the credit that it undoes, whichever of the two is imported first.
//!
//! If the two are certainly a pair, nobody gets that credit. If they only may be, the credit is listed.
//! Once its member has paid from their account, only a certain reversal undoes a credit: see `spent_credits.rs`.
//! A reversal that finds no credit to undo stays open, and meets the next.

use harbormint_bank::{
    Transfer,
    orders::{Decision, Item},
    sighting::{Likeness, Sighting},
};
use harbormint_protocol::{Account, Address, Amount};
use rusqlite::Result;

use super::{from_json, incoming::Arrival, json, long_code};
use crate::book::Book;

pub(super) const REVERSED: &str = "the bank may have reversed it";

/// What a new credit has found among the open reversals.
#[derive(PartialEq, Eq)]
pub(super) enum Meeting {
    Nothing,
    Perhaps,
    Cancelled,
}

/// An earlier credit that a reversal may undo.
pub(super) struct Candidate {
    pub likeness: Likeness,
    pub sighting: Sighting,
    pub item: String,
    /// Whether it is listed for another reversal, which may be its own.
    is_taken: bool,
    /// Whether it is listed as what may be a second sight of another.
    may_repeat: bool,
    /// Who has got it, and by which cause in the journal. `None` while it is listed or sent back.
    pub holder: Option<(Account, &'static str)>,
}

impl Book {
    /// Enters the reversal `item`, and returns what to tell the keeper.
    pub(super) fn reverse(
        &mut self,
        item: &str,
        arrival: &Arrival,
        is_certain: bool,
    ) -> Result<String> {
        let mut arrival = arrival.clone();
        // The bank may have added its charges to what it takes back.
        if let [only] = &arrival.entry.shown[..]
            && !arrival.entry.is_lump_sum()
            && only.amount > Amount::ZERO
        {
            arrival.sighting.amount = only.amount;
        }
        self.open_reversal(item, &arrival.sighting, is_certain)?;
        let verb = if is_certain { "reverses" } else { "may reverse" };
        let open = match arrival.sighting.member {
            Some(member) => {
                format!("it {verb} a credit of {}, which is not taken back", Address(member))
            }
            None => format!("it {verb} a credit, which is not taken back"),
        };
        Ok(match self.take_back(item, &arrival, is_certain)? {
            Some(outcome) => outcome,
            None if arrival.entry.is_lump_sum() && self.withhold_batch(item, &arrival)? => {
                outcome(None, false)
            }
            None => open,
        })
    }

    /// Lists the transfers of the batch that the bare reversal `item` has the sum of. Returns whether it could.
    fn withhold_batch(&mut self, item: &str, arrival: &Arrival) -> Result<bool> {
        let mut is_any = false;
        for (sighting, id) in self.batch_like(arrival.entry)? {
            if let Some(credit) = self.candidate(Likeness::Amount, sighting, id)? {
                let template = self.item_for(&credit.item, arrival, true, REVERSED.into())?;
                is_any |= self.undo(item, &credit, template, false)?;
            }
        }
        if is_any {
            self.open_reversal(item, &arrival.sighting, false)?;
        }
        Ok(is_any)
    }

    /// Sets the details `item` of a sum against a credit that this sum has withheld, unless another is more alike.
    fn take_withheld(
        &mut self,
        item: &str,
        arrival: &Arrival,
        others: &[Candidate],
        is_certain: bool,
    ) -> Result<Option<String>> {
        let Some(sum) = arrival.sum else { return Ok(None) };
        let least = others.iter().filter(|it| !it.is_taken).map(|it| it.likeness).max();
        for (credit, id) in self.withheld_by(sum.item)? {
            let (likeness, decision) = (arrival.sighting.likeness(&credit), self.decision(&id)?);
            let is_withheld = matches!(decision, Some(None | Some(Decision::Dismiss)));
            if is_withheld && likeness.is_some() && likeness >= least {
                let delete = "DELETE FROM bank_withheld WHERE reversal = ? AND item = ?";
                self.tables.write(delete, [sum.item, &id])?;
                let is_certain = is_certain && likeness >= Some(Likeness::Purpose);
                match is_certain {
                    true => self.settle(&id, Decision::Dismiss).and(self.close_reversal(item))?,
                    false => self.open_reversal(item, &arrival.sighting, false)?,
                }
                return Ok(Some(outcome(credit.member, is_certain)));
            }
        }
        Ok(None)
    }

    /// Undoes the earlier credit that the open reversal `item` is most like, and says so.
    pub(super) fn take_back(
        &mut self,
        item: &str,
        arrival: &Arrival,
        is_certain: bool,
    ) -> Result<Option<String>> {
        let mut credits = self.credits_like(&arrival.sighting)?;
        if let Some(outcome) = self.take_withheld(item, arrival, &credits, is_certain)? {
            return Ok(Some(outcome));
        }
        let mut overtaken = Vec::new();
        // To undo what only repeats a credit would leave that credit with its member.
        if credits.iter().any(|it| it.may_repeat)
            && credits.iter().any(|it| it.holder.is_some() && it.likeness > Likeness::Amount)
        {
            let repeats = credits.extract_if(.., |it| it.may_repeat);
            let listed = repeats.filter_map(|it| self.listed_repeat(&it.item).transpose());
            overtaken = listed.collect::<Result<_>>()?;
            // If it is no repeat, this may be its reversal, which no later credit makes up for.
            self.open_reversal(item, &arrival.sighting, false)?;
        }
        if credits.iter().any(|it| !it.is_taken && it.likeness > Likeness::Amount) {
            credits.retain(|it| !it.is_taken);
        }
        let best = credits.iter().map(|it| it.likeness).max();
        credits.retain(|it| Some(it.likeness) == best);
        // One that is listed beside one that was made may only repeat that.
        if credits.iter().any(|it| it.holder.is_some()) {
            credits.retain(|it| it.holder.is_some());
        }
        let owner = |it: &Candidate| it.holder.map(|it| it.0).or(it.sighting.member);
        let is_one_owner = credits.windows(2).all(|it| owner(&it[0]) == owner(&it[1]));
        if best == Some(Likeness::Amount) && !is_one_owner {
            return Ok(None);
        }
        let is_alike = best >= Some(Likeness::Purpose);
        let is_certain = is_certain && is_alike && is_one_owner;
        for credit in &credits {
            let is_certain = is_certain && !credit.is_taken;
            let template = self.item_for(&credit.item, arrival, true, REVERSED.into())?;
            if self.undo(item, credit, template, is_certain)? {
                match is_alike && (is_certain || credit.holder.is_some()) {
                    true => self.close_reversal(item)?,
                    // Its true credit may be yet to come.
                    false => self.open_reversal(item, &arrival.sighting, false)?,
                }
                self.note_overtaken(overtaken)?;
                return Ok(Some(outcome(owner(credit), is_certain)));
            }
        }
        let Some(credit) = credits.first().filter(|_| is_certain) else { return Ok(None) };
        let taken = self.undo_spent(item, arrival, credit)?;
        if taken.is_some() {
            self.note_overtaken(overtaken)?;
        }
        Ok(taken)
    }

    /// Sets the new credit `item` against the open reversals.
    pub(super) fn meet_reversal(&mut self, item: &str, arrival: &Arrival) -> Result<Meeting> {
        let Arrival { entry, sighting: credit, doubt, .. } = arrival;
        // The reversal of a batch may have only its sum.
        let query = "SELECT sighting, bank_reversals.item, is_certain, decision IS NULL
                     FROM bank_reversals JOIN bank_unmatched ON id = bank_reversals.item
                     WHERE amount IN (?, ?) OR member = ?";
        let values = (credit.amount.0, entry.amount.0, credit.member.map(|it| it.0));
        // Most credits meet none, and this spares them the tables that SQLite builds for that query.
        let any = "SELECT 1 FROM bank_reversals WHERE amount = ?1
                   UNION ALL SELECT 1 FROM bank_reversals WHERE amount = ?2
                   UNION ALL SELECT 1 FROM bank_reversals WHERE member = ?3";
        if !self.tables.0.prepare_cached(any)?.exists(values)? {
            return Ok(Meeting::Nothing);
        }
        let row =
            |row: &rusqlite::Row| Ok((from_json(row)?, row.get(1)?, row.get(2)?, row.get(3)?));
        let open: Vec<(Sighting, String, bool, bool)> =
            self.tables.0.prepare_cached(query)?.query_map(values, row)?.collect::<Result<_>>()?;
        let ranked = open.iter().map(|it| (it.0.likeness(credit), it.3, it));
        let best = ranked.max_by_key(|&(likeness, is_undecided, _)| (likeness, is_undecided));
        if let Some((likeness, is_undecided, (sighting, reversal, is_certain, _))) = best
            && likeness >= Some(Likeness::Purpose)
        {
            // A credit in doubt may be a second sight of one that the member has already.
            // If it is not, the reversal is its own, and must not take a later one unseen.
            if doubt.is_some() {
                self.open_reversal(reversal, sighting, false)?;
                return Ok(Meeting::Perhaps);
            }
            self.close_reversal(reversal)?;
            // Whoever has dismissed a reversal may have settled it with the member.
            let is_certain = *is_certain && is_undecided;
            if let Some(listed) = self.item(reversal)?.filter(|it| !it.is_credit) {
                self.put_item(&Item { reason: outcome(credit.member, is_certain), ..listed })?;
            }
            if !is_certain {
                return Ok(Meeting::Perhaps);
            }
            self.put_item(&self.item_for(item, arrival, true, REVERSED.into())?)?;
            return self.decide(item, Some(Decision::Dismiss)).map(|()| Meeting::Cancelled);
        }
        let may_undo = |reversal: &Sighting| match reversal.member {
            _ if !reversal.payout.is_empty() => false,
            Some(member) => credit.member == Some(member) || reversal.likeness(credit).is_some(),
            None => reversal.amount != credit.amount || reversal.likeness(credit).is_some(),
        };
        let is_held =
            open.iter().any(|(reversal, .., is_undecided)| *is_undecided && may_undo(reversal));
        Ok(if is_held { Meeting::Perhaps } else { Meeting::Nothing })
    }

    pub(super) fn open_reversal(
        &self,
        item: &str,
        sighting: &Sighting,
        is_certain: bool,
    ) -> Result<()> {
        let row =
            (item, sighting.amount.0, sighting.member.map(|it| it.0), is_certain, json(sighting));
        self.tables.write("REPLACE INTO bank_reversals VALUES (?, ?, ?, ?, ?)", row)
    }

    pub(super) fn close_reversal(&self, item: &str) -> Result<()> {
        self.tables.write("DELETE FROM bank_reversals WHERE item = ?", [item])
    }

    /// The credits that `reversal` may undo, and that are not undone or dismissed. The latest is first.
    pub(super) fn credits_like(&self, reversal: &Sighting) -> Result<Vec<Candidate>> {
        let mut found = Vec::new();
        for (sighting, item) in self.credits_near(reversal)? {
            let Some(likeness) = reversal.likeness(&sighting) else { continue };
            found.extend(self.candidate(likeness, sighting, item)?);
        }
        Ok(found)
    }

    /// `None` if the credit `item` is undone or dismissed.
    fn candidate(
        &self,
        likeness: Likeness,
        sighting: Sighting,
        item: String,
    ) -> Result<Option<Candidate>> {
        let holder = match self.decision(&item)? {
            None => sighting.member.map(|it| (it, "entry")),
            Some(Some(Decision::Assign(member))) => Some((member, "settled")),
            Some(None | Some(Decision::SendBack)) => None,
            Some(Some(Decision::Dismiss | Decision::Booked)) => return Ok(None),
        };
        let listed = self.item(&item)?.filter(|_| holder.is_none());
        let is_taken = listed.as_ref().is_some_and(|it| it.reason.contains(REVERSED));
        let may_repeat = listed.is_some_and(|it| it.may_repeat == Some(true));
        Ok(Some(Candidate { likeness, sighting, item, is_taken, may_repeat, holder }))
    }

    /// Takes `credit` off the books if `is_certain`, and otherwise lists it as `template` for `reversal`. Returns whether it could.
    fn undo(
        &mut self,
        reversal: &str,
        credit: &Candidate,
        template: Item,
        is_certain: bool,
    ) -> Result<bool> {
        let (id, amount) = (&credit.item, credit.sighting.amount);
        let item = self.reversed_item(credit, template)?;
        let is_undone = match credit.holder {
            Some(_) => !self.has_paid_since(credit)? && self.debit_holder(credit, amount)?,
            None => self.tables.balance(self.suspense_account(id))? >= amount,
        };
        if !is_undone {
            return Ok(false);
        }
        self.put_item(&item)?;
        match (credit.holder, is_certain) {
            (None, true) => {
                self.decide(id, None).and_then(|()| self.settle(id, Decision::Dismiss).map(drop))?
            }
            (None, false) => self.decide(id, None).and_then(|()| self.stop_awaiting(id))?,
            (Some(_), _) => self.decide(id, Some(Decision::Dismiss))?,
        }
        if is_certain {
            return Ok(true);
        }
        let mut withheld = id.clone();
        if credit.holder.is_some() {
            // Each name takes one credit in the journal, and one decision.
            withheld = long_code(self.secret_hash("withheld", id));
            self.copy_sighting(id, &withheld)?;
            self.list(&Item { id: withheld.clone(), ..item })?;
        }
        let insert = "REPLACE INTO bank_withheld VALUES (?, ?)";
        self.tables.write(insert, [reversal, &withheld]).map(|()| true)
    }

    /// The list's item for `credit`, once a reversal has met it.
    pub(super) fn reversed_item(&self, credit: &Candidate, template: Item) -> Result<Item> {
        let transfer = Transfer { amount: credit.sighting.amount, ..template.transfer };
        let template = Item { transfer, shown: Vec::new(), ..template };
        let item = self.item(&credit.item)?.unwrap_or(template);
        Ok(Item { reason: REVERSED.into(), may_repeat: Some(false), ..item })
    }
}

/// What the list says of a reversal that has met its credit.
pub(super) fn outcome(member: Option<Account>, is_certain: bool) -> String {
    let credit = member.map_or("a credit".into(), |it| format!("a credit of {}", Address(it)));
    match is_certain {
        true => format!("it reverses {credit}, which is undone"),
        false => format!("it may reverse {credit}, which is listed too"),
    }
}
