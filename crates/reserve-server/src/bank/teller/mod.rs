//! Tellers take cash in and hand it out. A teller's key can do nothing else.
//!
//! It credits an enrolled member, up to a limit, and debits only what a member has put on the counter.
//! Each entry is an adjustment under a reference that names the teller and a receipt, so it is made once.

mod drawers;
mod server;

pub(crate) use drawers::SCHEMA;
use drawers::{Teller, reference_text};
use harbormint_bank::{
    orders::{Drawer, teller_digest},
    reference,
};
use harbormint_protocol::{Account, Amount};
use harbormint_reserve::{Adjustment, Direction, Refusal};
use rusqlite::Result;
pub(crate) use server::routes;

use crate::{book::Book, freshness::Lineage};

/// What a teller asks for. With no member it only learns about its drawer.
struct Task {
    key: String,
    /// As the member has told it.
    reference: Option<String>,
    entry: Option<Cash>,
}

struct Cash {
    direction: Direction,
    amount: Amount,
    receipt: String,
}

/// How things stand after a task.
struct Counter {
    drawer: Drawer,
    /// With what waits for them at the counter.
    customer: Option<(Customer, Amount)>,
    /// The teller whose name is in the entry's reference.
    maker: String,
    /// A key that no longer works still learns that its entry was made.
    is_signed_out: bool,
}

struct Customer {
    reference: String,
    account: Account,
    counter: Account,
}

/// Why a task was not done. Nothing was changed.
enum Objection {
    UnknownKey,
    UnknownMember,
    /// The folder waits for its keeper, and cannot tell yet whether an entry was made.
    Copy,
    /// Only so much more can be taken in.
    OverLimit(Amount),
    /// The member has put only so much on the counter.
    NotCashedOut(Amount),
    Reserve(harbormint_reserve::Error),
}

impl Book {
    fn serve_teller(&mut self, task: Task, lineage: Lineage) -> Result<Result<Counter, Objection>> {
        if self.tables.is_copy()? {
            return Ok(Err(Objection::Copy));
        }
        let (tellers, key) = (self.tellers()?, teller_digest(&task.key));
        let Some(teller) = tellers.iter().find(|it| it.key == key) else {
            return Ok(Err(Objection::UnknownKey));
        };
        let is_signed_out = !teller.is_at_work(&lineage);
        let customer = task.reference.as_deref().map(|it| self.customer(it)).transpose()?.flatten();
        let entry = customer.as_ref().zip(task.entry.as_ref());
        let maker = entry.map(|it| self.maker_of(it, &tellers)).transpose()?.flatten();
        match (entry, &maker) {
            (_, Some(_)) => {}
            _ if is_signed_out => return Ok(Err(Objection::UnknownKey)),
            (Some(entry), None) => {
                if let Err(objection) = self.enter_cash(&teller.drawer, entry)? {
                    return Ok(Err(objection));
                }
            }
            (None, None) if customer.is_none() && task.reference.is_some() => {
                return Ok(Err(Objection::UnknownMember));
            }
            (None, None) => {}
        }
        let drawer = self.teller(&teller.drawer.name)?.expect("no teller loses its row").drawer;
        let waiting = customer.as_ref().map(|it| self.tables.balance(it.counter)).transpose()?;
        let maker = maker.unwrap_or_else(|| drawer.name.clone());
        Ok(Ok(Counter { drawer, customer: customer.zip(waiting), maker, is_signed_out }))
    }

    fn customer(&self, told: &str) -> Result<Option<Customer>> {
        // People leave the two letters out.
        let mut found = reference::find(&format!("RF{told}"));
        let reference = found.pop_first().filter(|_| found.is_empty()).unwrap_or_default();
        Ok(self.member_with(&reference)?.map(|account| Customer {
            reference: reference::printed(&reference),
            account,
            counter: self.counter_account(account),
        }))
    }

    /// The teller who has made this entry already. A page may have changed its key since.
    fn maker_of(
        &self,
        (customer, cash): (&Customer, &Cash),
        all: &[Teller],
    ) -> Result<Option<String>> {
        for Teller { drawer: Drawer { name, .. }, .. } in all {
            let id = cash.adjustment(customer, name).id(&self.identity.public());
            if self.tables.number(id.0)?.is_some() {
                return Ok(Some(name.clone()));
            }
        }
        Ok(None)
    }

    fn enter_cash(
        &mut self,
        Drawer { name, cash_max, taken, .. }: &Drawer,
        (customer, cash): (&Customer, &Cash),
    ) -> Result<Result<(), Objection>> {
        // Cash that is handed out makes no room, since a thief with the key can enter that too.
        let room = Amount(cash_max.0.saturating_sub(taken.0));
        let waiting = self.tables.balance(customer.counter)?;
        match cash.direction {
            Direction::Credit if cash.amount > room => return Ok(Err(Objection::OverLimit(room))),
            Direction::Debit if cash.amount > waiting => {
                return Ok(Err(Objection::NotCashedOut(waiting)));
            }
            _ => {}
        }
        let entry = cash.adjustment(customer, name);
        // The opposite entry under a reference would undo the first, which only the keeper may.
        if !self.tables.adjustments_with(entry.reference)?.is_empty() {
            return Ok(Err(Objection::Reserve(Refusal::ReferenceUsed.into())));
        }
        self.note_cause(entry.reference, ("keeper", &reference_text(name, &cash.receipt)))?;
        match self.adjust(entry, false)?.map(|it| it.refusal) {
            Ok(None) => self.keep_enrolled(customer.account).map(Ok),
            Ok(Some(refusal)) => Ok(Err(Objection::Reserve(refusal.into()))),
            Err(rejection) => Ok(Err(Objection::Reserve(rejection.into()))),
        }
    }
}

impl Cash {
    fn adjustment(&self, customer: &Customer, teller: &str) -> Adjustment {
        let Self { direction, amount, ref receipt } = *self;
        let account =
            if direction == Direction::Credit { customer.account } else { customer.counter };
        let reference = Adjustment::reference_of(&reference_text(teller, receipt));
        Adjustment { account, direction, amount, reference }
    }
}
