//! How much of the journal an answer rests on. It is told only once guardians have pinned that much.
//!
//! The pin is the one meaning of *confirmed*: a start, a restore and an adoption all go by it. So a
//! change that moves no money, such as a teller's removal, gets a line too: a *mark*.

use harbormint_protocol::Account;
use harbormint_reserve::{Movement, Refusal};

/// The last line that changed each balance, and the last mark.
pub(crate) struct Bases {
    /// Accounts share these, which can only make an answer wait for a later line than it needs.
    slots: Vec<u64>,
    mark: u64,
    /// The last mark that is not known to be for a member's payee.
    keepers_mark: u64,
}

impl Bases {
    pub fn new() -> Self {
        Self { slots: vec![0; 1 << u16::BITS], mark: 0, keepers_mark: 0 }
    }

    /// Takes in the journal's line with this number.
    pub fn note(&mut self, number: u64, movement: &Movement) {
        if matches!(movement, Movement::Refusal { refusal: Refusal::NoAmount, .. }) {
            (self.mark, self.keepers_mark) = (number, number);
        }
        let (from, to, _) = movement.flow().unwrap_or_default();
        [from, to].into_iter().flatten().for_each(|it| self.slots[slot(it)] = number);
    }

    /// What the balance of `account` rests on, and the list of its transfers.
    pub fn of(&self, account: Account) -> u64 {
        self.slots[slot(account)]
    }

    /// Notes that only payees rest on the marks since `before` was [of the rest](Self::of_marks).
    pub fn excuse_marks_since(&mut self, before: u64) {
        self.keepers_mark = before;
    }

    /// What the rows outside the journal rest on. Anybody can add a payee, which must not hold up the rest.
    pub fn of_marks(&self, with_payees: bool) -> u64 {
        if with_payees { self.mark } else { self.keepers_mark }
    }
}

/// Holding accounts all begin alike.
fn slot(Account([.., low, high]): Account) -> usize {
    u16::from_le_bytes([low, high]).into()
}
