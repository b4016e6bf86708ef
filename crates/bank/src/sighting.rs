//! Tells whether two files show one transfer or two, where the bank's references cannot be relied on.

use std::collections::BTreeMap;

use harbormint_protocol::{Account, Amount};
use serde::{Deserialize, Serialize};

use crate::{Entry, Transfer, letters_and_digits};

/// What one file tells about one transfer. Texts are cut down to letters and digits, and may be empty.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sighting {
    /// How much.
    pub amount: Amount,
    /// Whom it named when it was seen.
    pub member: Option<Account>,
    /// The payer's account.
    pub iban: String,
    /// The payout that it makes or brings back.
    #[serde(default)]
    pub payout: String,
    end_to_end_id: String,
    name: String,
    text: String,
    is_notification: bool,
    #[serde(default)]
    uetr: String,
    #[serde(default)]
    transaction_id: String,
    #[serde(default)]
    bank_reference: String,
    /// `None` if it was stored before reversals were read.
    is_reversal: Option<bool>,
}

/// What a reversal has in common with a credit that it may undo.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Likeness {
    /// Only the amount.
    Amount,
    /// The payer's account, which may have paid for several members. Or the purpose, if the credit
    /// lacks the reversal's end-to-end id. Or the member, if it has another.
    Payer,
    /// The member, the text or the payout.
    Purpose,
    /// An id of the transfer.
    Id,
}

impl Sighting {
    /// The sighting of `transfer`, which is part of `entry`.
    pub fn new(entry: &Entry, transfer: &Transfer, member: Option<Account>, payout: &str) -> Self {
        Self {
            amount: transfer.amount,
            member,
            iban: letters_and_digits(&transfer.iban),
            end_to_end_id: letters_and_digits(&transfer.end_to_end_id),
            name: letters_and_digits(&transfer.name),
            text: letters_and_digits(&transfer.text),
            is_notification: entry.is_notification,
            payout: payout.into(),
            uetr: letters_and_digits(&transfer.uetr),
            transaction_id: letters_and_digits(&transfer.transaction_id),
            bank_reference: letters_and_digits(&transfer.bank_reference),
            is_reversal: Some(entry.reversal.is_some()),
        }
    }

    /// Whether the two can be one transfer. Only what no bank rewrites can rule that out.
    pub fn may_be(&self, other: &Self) -> bool {
        self.may_concern(other) && agree(&self.uetr, &other.uetr)
    }

    /// Whether it makes or brings back the payout `id`.
    pub fn names(&self, id: &str) -> bool {
        self.payout == id || self.end_to_end_id == id
    }

    /// How alike this reversal and `credit` are, unless it cannot undo that.
    pub fn likeness(&self, credit: &Self) -> Option<Likeness> {
        let share =
            |field: fn(&Self) -> &String| !field(self).is_empty() && field(self) == field(credit);
        if !self.payout.is_empty() {
            let is_refund = self.amount == credit.amount && credit.names(&self.payout);
            return is_refund.then_some(Likeness::Purpose);
        }
        // One with a member's reference undoes what that member has paid in.
        if self.member.is_some() && !credit.payout.is_empty() {
            return None;
        }
        let is_members = self.member.is_some() && self.member == credit.member;
        let is_alike = is_members || share(|it| &it.text);
        // A bank may give its reversal an end-to-end id of its own.
        if is_members && !agree(&self.end_to_end_id, &credit.end_to_end_id) {
            let is_same = self.amount == credit.amount && agree(&self.iban, &credit.iban);
            return is_same.then_some(Likeness::Payer);
        }
        self.may_concern(credit).then(|| match () {
            () if share(|it| &it.uetr) || share(|it| &it.end_to_end_id) => Likeness::Id,
            () if is_alike && self.end_to_end_id.is_empty() => Likeness::Purpose,
            () if is_alike || share(|it| &it.iban) => Likeness::Payer,
            () => Likeness::Amount,
        })
    }

    /// Forgets its other side if that is the reserve's own `account`, as older rows of returns have it.
    pub fn without(self, account: &str) -> Self {
        match self.iban == account {
            true => Self { iban: String::new(), name: String::new(), ..self },
            false => self,
        }
    }

    /// Whether the two can be about one transfer, of which a reversal has ids of its own.
    fn may_concern(&self, other: &Self) -> bool {
        self.amount == other.amount
            && self.member.zip(other.member).is_none_or(|(a, b)| a == b)
            && agree(&self.iban, &other.iban)
            && agree(&self.end_to_end_id, &other.end_to_end_id)
            && agree(&self.payout, &other.payout)
    }

    /// Whether the bank's own ids and marks tell the two apart.
    fn is_marked_apart(&self, other: &Self) -> bool {
        let is_same_kind = self.is_notification == other.is_notification;
        !agree(&self.uetr, &other.uetr)
            || !agree(&self.transaction_id, &other.transaction_id)
            || !agree(&self.payout, &other.payout)
            || is_same_kind && !agree(&self.bank_reference, &other.bank_reference)
            || self.is_reversal.zip(other.is_reversal).is_some_and(|(a, b)| a != b)
    }

    /// Whether it tells the keeper nothing that `earlier`, under the same bank reference, did not.
    fn repeats(&self, earlier: &Self) -> bool {
        // One kind of file may add the bank's own words, or cut a text short.
        let is_other_kind = self.is_notification != earlier.is_notification;
        let agree = |a: &str, b: &str| {
            let overlap = || a.contains(b) || b.contains(a);
            a == b || a.is_empty() || b.is_empty() || is_other_kind && overlap()
        };
        self.may_be(earlier)
            && !self.is_marked_apart(earlier)
            && (self.member.is_none() || earlier.member.is_some() || !self.payout.is_empty())
            && agree(&self.name, &earlier.name)
            && agree(&self.text, &earlier.text)
    }

    /// All that the bank has told. The member is left out, since they may have been enrolled since.
    fn content(&self) -> (Amount, [&str; 4]) {
        (self.amount, [&self.iban, &self.end_to_end_id, &self.name, &self.text])
    }
}

fn agree(a: &str, b: &str) -> bool {
    a == b || a.is_empty() || b.is_empty()
}

/// For each of `new`, the place of the one in `earlier` that it repeats. Both lists have one bank
/// reference, and no earlier one is repeated twice.
pub fn pair(new: &[Sighting], earlier: &[Sighting]) -> Vec<Option<usize>> {
    let mut free = BTreeMap::<_, Vec<usize>>::new();
    for (place, sighting) in earlier.iter().enumerate() {
        free.entry(sighting.content()).or_default().push(place);
    }
    let mut pairs = Vec::from_iter(new.iter().map(|it| {
        let equals = free.get_mut(&it.content())?;
        let found = equals.iter().position(|&place| !it.is_marked_apart(&earlier[place]))?;
        Some(equals.remove(found))
    }));
    let mut free: Vec<usize> = free.into_values().flatten().collect();
    for (sighting, pair) in new.iter().zip(&mut pairs).filter(|(_, pair)| pair.is_none()) {
        let found = free.iter().position(|&it| sighting.repeats(&earlier[it]));
        *pair = found.map(|it| free.swap_remove(it));
    }
    pairs
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seen(text: &str, member: Option<u8>) -> Sighting {
        let transfer = Transfer { amount: Amount(5), text: text.into(), ..Transfer::default() };
        Sighting::new(&Entry::default(), &transfer, member.map(|it| Account([it; 32])), "")
    }

    #[test]
    fn an_earlier_transfer_accounts_for_one_new_one_and_its_equal_comes_first() {
        let new = [seen("", None), seen("Rent", None), seen("rent", None)];
        assert_eq!(pair(&new, &[seen("rent", None)]), [None, Some(0), None]);
    }

    #[test]
    fn a_member_is_news_unless_they_were_only_enrolled_since() {
        assert_eq!(pair(&[seen("RF18", Some(1))], &[seen("", None)]), [None]);
        assert_eq!(pair(&[seen("RF18", Some(1))], &[seen("RF18", None)]), [Some(0)]);
    }

    #[test]
    fn another_member_makes_another_transfer_and_another_text_does_not() {
        assert!(!seen("a", Some(1)).may_be(&seen("a", Some(2))));
        assert!(seen("a", Some(1)).may_be(&seen("b", None)));
    }
}
