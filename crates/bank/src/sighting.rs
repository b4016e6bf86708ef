//! Tells whether two files show one transfer or two, where the bank's references cannot be relied on.

use std::collections::BTreeMap;

use harbormint_protocol::{Account, Amount};
use serde::{Deserialize, Serialize};

use crate::{Entry, Transfer, letters_and_digits};

/// What one file tells about one credit. Texts are cut down to letters and digits, and may be empty.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sighting {
    /// How much.
    pub amount: Amount,
    /// Whom it named when it was seen.
    pub member: Option<Account>,
    /// The payer's account.
    pub iban: String,
    end_to_end_id: String,
    name: String,
    text: String,
    is_notification: bool,
}

impl Sighting {
    /// The sighting of `transfer`, which is part of `entry`.
    pub fn new(entry: &Entry, transfer: &Transfer, member: Option<Account>) -> Self {
        Self {
            amount: transfer.amount,
            member,
            iban: letters_and_digits(&transfer.iban),
            end_to_end_id: letters_and_digits(&transfer.end_to_end_id),
            name: letters_and_digits(&transfer.name),
            text: letters_and_digits(&transfer.text),
            is_notification: entry.is_notification,
        }
    }

    /// Whether the two can be one transfer. Only what no bank rewrites can rule that out.
    pub fn may_be(&self, other: &Self) -> bool {
        let agree = |a: &str, b: &str| a == b || a.is_empty() || b.is_empty();
        self.amount == other.amount
            && self.member.zip(other.member).is_none_or(|(a, b)| a == b)
            && agree(&self.iban, &other.iban)
            && agree(&self.end_to_end_id, &other.end_to_end_id)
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
            && (self.member.is_none() || earlier.member.is_some())
            && agree(&self.name, &earlier.name)
            && agree(&self.text, &earlier.text)
    }

    /// All that the bank has told. The member is left out, since they may have been enrolled since.
    fn content(&self) -> (Amount, [&str; 4]) {
        (self.amount, [&self.iban, &self.end_to_end_id, &self.name, &self.text])
    }
}

/// For each of `new`, the place of the one in `earlier` that it repeats. Both lists have one bank
/// reference, and no earlier one is repeated twice.
pub fn pair(new: &[Sighting], earlier: &[Sighting]) -> Vec<Option<usize>> {
    let mut free = BTreeMap::<_, Vec<usize>>::new();
    for (place, sighting) in earlier.iter().enumerate() {
        free.entry(sighting.content()).or_default().push(place);
    }
    let mut pairs: Vec<_> = new.iter().map(|it| free.get_mut(&it.content())?.pop()).collect();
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
        Sighting::new(&Entry::default(), &transfer, member.map(|it| Account([it; 32])))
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
