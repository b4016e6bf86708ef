//! What several guardians' answers to one read add up to.
//!
//! Promise 3. Every answer takes t. For "unspent" or "absent", those include an honest signer of any
//! earlier receipt. For "spent" or "found", they outnumber f cheats and a guardian that has left.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_protocol::{
    Attested, Federation, Listing, Memo, Nonce, NoticePage, Position, Reading, Record,
    RestoreNotice, Serial, Statement, Tag, limits::PAGE_NOTICES,
};

/// Signed answers to one read, by different guardians, in ascending order of their numbers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Readings(pub Vec<Attested>);

/// What guardians agree is on one page of the list of restore notices.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Notices {
    /// In order. If they do not fill the page, the list ends here.
    pub on_page: Vec<RestoreNotice>,
    /// The whole list is at least this long, by an honest guardian's word.
    pub count_min: u64,
}

impl Readings {
    /// Whether each note is spent. `None` unless these are genuine and settle every one.
    pub fn spent(
        &self,
        federation: &Federation,
        nonce: Nonce,
        serials: &[Serial],
    ) -> Option<Vec<bool>> {
        let spent = spent(federation, nonce, serials, self.statements())?;
        self.are_signed(federation).then_some(spent)
    }

    /// The record under each tag. `None` unless these are genuine and settle every one.
    pub fn records(
        &self,
        federation: &Federation,
        nonce: Nonce,
        tags: &[Tag],
    ) -> Option<Vec<Option<Record>>> {
        let records = records(federation, nonce, tags, self.statements())?;
        self.are_signed(federation).then_some(records)
    }

    /// The memo under each tag. `None` unless these are genuine and settle every one.
    pub fn memos(
        &self,
        federation: &Federation,
        nonce: Nonce,
        tags: &[Tag],
    ) -> Option<Vec<Option<Memo>>> {
        let memos = memos(federation, nonce, tags, self.statements())?;
        self.are_signed(federation).then_some(memos)
    }

    /// The restore notices on `page`. `None` unless these are genuine and settle all of it.
    pub fn notices(
        &self,
        federation: &Federation,
        nonce: Nonce,
        page: NoticePage,
    ) -> Option<Notices> {
        let notices = notices(federation, nonce, page, self.statements())?;
        self.are_signed(federation).then_some(notices)
    }

    /// A position by which an honest guardian had all the notes spent, if these are genuine and show one.
    pub fn spent_by(&self, federation: &Federation, serials: &[Serial]) -> Option<Position> {
        let are_spent = |items: &[_]| serials.iter().all(|&serial| items.contains(&(serial, true)));
        let positions = self.statements().filter_map(|statement| match statement {
            Statement::Checked(it) if are_spent(&it.items) => Some(it.position),
            _ => None,
        });
        let mut positions: Vec<_> = positions.collect();
        positions.sort_unstable();
        positions.get(federation.f()).copied().filter(|_| self.are_signed(federation))
    }

    /// Whether these are genuine, and an honest guardian had no record under each tag at `position` or later.
    pub fn show_free(&self, federation: &Federation, tags: &[Tag], position: Position) -> bool {
        let is_free = |&tag| {
            let free = self.statements().filter(|statement| {
                matches!(statement, Statement::Found(it)
                    if it.position >= position && it.items.contains(&(tag, None)))
            });
            federation.committee().includes_honest(free.count())
        };
        tags.iter().all(is_free) && self.are_signed(federation)
    }

    fn statements(&self) -> impl Iterator<Item = &Statement> {
        self.0.iter().map(|attested| &attested.statement)
    }

    fn are_signed(&self, federation: &Federation) -> bool {
        self.0.is_sorted_by(|a, b| a.attestation.guardian() < b.attestation.guardian())
            && self.0.iter().all(|it| federation.is_current(&it.attestation.header.mark))
            && self.0.iter().all(|attested| attested.signer(federation).is_some())
    }
}

/// [`Readings::spent`], for statements already known to be by different guardians.
pub(crate) fn spent<'a>(
    federation: &Federation,
    nonce: Nonce,
    serials: &[Serial],
    statements: impl Iterator<Item = &'a Statement>,
) -> Option<Vec<bool>> {
    let readings = statements.filter_map(|statement| match statement {
        Statement::Checked(reading) => Some(reading),
        _ => None,
    });
    settle(federation, nonce, serials, readings)
}

/// [`Readings::records`], for statements already known to be by different guardians.
pub(crate) fn records<'a>(
    federation: &Federation,
    nonce: Nonce,
    tags: &[Tag],
    statements: impl Iterator<Item = &'a Statement>,
) -> Option<Vec<Option<Record>>> {
    let readings = statements.filter_map(|statement| match statement {
        Statement::Found(reading) => Some(reading),
        _ => None,
    });
    settle(federation, nonce, tags, readings)
}

/// [`Readings::memos`], for statements already known to be by different guardians.
pub(crate) fn memos<'a>(
    federation: &Federation,
    nonce: Nonce,
    tags: &[Tag],
    statements: impl Iterator<Item = &'a Statement>,
) -> Option<Vec<Option<Memo>>> {
    let readings = statements.filter_map(|statement| match statement {
        Statement::Recalled(reading) => Some(reading),
        _ => None,
    });
    settle(federation, nonce, tags, readings)
}

/// [`Readings::notices`], for statements already known to be by different guardians.
pub(crate) fn notices<'a>(
    federation: &Federation,
    nonce: Nonce,
    page: NoticePage,
    statements: impl Iterator<Item = &'a Statement>,
) -> Option<Notices> {
    let listings = statements.filter_map(|statement| match statement {
        Statement::Listed(it) if it.page == page && it.reading.nonce == nonce => Some(it),
        _ => None,
    });
    let mut listings: Vec<&Listing> = listings.take(federation.n()).collect();
    let mut on_page = Vec::new();
    for place in 0..PAGE_NOTICES {
        let answers = listings.iter().map(|listing| listing.reading.items.get(place));
        let Some(notice) = agreed(federation, answers)? else { break };
        on_page.push(*notice);
    }
    listings.sort_unstable_by_key(|listing| listing.count);
    Some(Notices { on_page, count_min: listings.iter().nth_back(federation.f())?.count })
}

fn settle<'a, K: Eq + 'a, V: Eq + Clone + 'a>(
    federation: &Federation,
    nonce: Nonce,
    keys: &[K],
    readings: impl Iterator<Item = &'a Reading<(K, V)>>,
) -> Option<Vec<V>> {
    let is_relevant = |reading: &&Reading<(K, V)>| {
        reading.nonce == nonce && reading.items.iter().map(|(key, _)| key).eq(keys)
    };
    let readings: Vec<_> = readings.filter(is_relevant).take(federation.n()).collect();
    let settle_item = |index: usize| {
        let answers = readings.iter().map(|reading| &reading.items[index].1);
        agreed(federation, answers).cloned()
    };
    (0..keys.len()).map(settle_item).collect()
}

/// The answer about one item that t guardians have given. See [`Certificate`](harbormint_protocol::Certificate).
fn agreed<V: Eq>(federation: &Federation, answers: impl Iterator<Item = V> + Clone) -> Option<V> {
    let committee = federation.committee();
    answers.clone().find(|answer| {
        let alike = answers.clone().filter(|other| other == answer).count();
        committee.is_quorum(alike)
    })
}
