//! Signed reads.
//!
//! Promise 3: a read sees all that this guardian has ever attested, because statements are made
//! from the same state, and a restarted guardian serves no session until it is past them.

use std::{mem, ops::Range};

use harbormint_ledger::{Books, ReadSet, RestoreNotices};
use harbormint_protocol::{
    LedgerKey, Listing, Nonce, Notice, NoticePage, Position, Reading, Rejection, RestoreNotice,
    Serial, Statement, Tag, Topic, limits::READ_ITEMS_MAX,
};

use super::{background::Job, intake::Intake, session::Session};
use crate::{Runtime, clients::reply::Outbox};

/// See [`Query`](harbormint_protocol::Query).
pub(crate) enum Read {
    Check(Nonce, Vec<Serial>),
    Find(Nonce, Vec<Tag>),
    /// With those first notices of the page that need no look-up.
    List(Nonce, NoticePage, Vec<RestoreNotice>),
    Recall(Nonce, Vec<Tag>),
}

/// What an answer takes from the books.
type Extract = (Position, RestoreNotices);

/// Answers at once if memory is enough.
pub(crate) async fn answer<E: Runtime>(intake: &Intake<E>, session: &Session, mut read: Read) {
    let outbox = &session.outbox;
    outbox.room().await;
    if read.len() > READ_ITEMS_MAX {
        return outbox.notify(Notice::Unreadable(Rejection::TooManyItems));
    }
    if let Read::List(nonce, page, known) = &mut read {
        // Before the books are read, so that none of these is newer than they are.
        *known = intake.notice_pages.get(*page);
        let (position, count) = {
            let books = &intake.ledger.read().await.books;
            (books.mark().position, books.restore_notices().count())
        };
        if unknown(*page, known, count).is_empty() {
            let reading = Reading { nonce: *nonce, position, items: mem::take(known) };
            return outbox.state(vec![Statement::Listed(Listing { page: *page, count, reading })]);
        }
    }
    let keys = read.keys();
    let glance = intake.ledger.glance(&keys, |books| read.extract(books)).await;
    match glance.pages(keys) {
        0 => state(intake, outbox, read.statement(&glance.read_set, glance.books)),
        pages => {
            let topic = read.topic();
            if !session.jobs.offer(Job::Read(read, pages)) {
                outbox.ask_again(topic);
            }
        }
    }
}

/// There is no answer from a damaged segment. The other guardians will give one.
pub(crate) async fn answer_from_disk<E: Runtime>(intake: &Intake<E>, outbox: &Outbox, read: Read) {
    let looked_up = intake.ledger.read_set_with(read.keys(), |books| read.extract(books)).await;
    if let Ok((read_set, extract)) = looked_up {
        state(intake, outbox, read.statement(&read_set, extract));
    }
}

fn state<E: Runtime>(intake: &Intake<E>, outbox: &Outbox, statement: Statement) {
    if let Statement::Listed(Listing { page, reading, .. }) = &statement {
        intake.notice_pages.keep(*page, &reading.items);
    }
    outbox.state(vec![statement]);
}

/// The places of `page` that come after the `known` notices, in a list of `count`.
fn unknown(page: NoticePage, known: &[RestoreNotice], count: u64) -> Range<u64> {
    let places = page.range();
    count.min(places.start + known.len() as u64)..count.min(places.end)
}

impl Read {
    /// What it takes in memory.
    pub fn bytes(&self) -> usize {
        match self {
            Self::List(.., known) => size_of_val(&known[..]),
            _ => self.len() * size_of::<Serial>(),
        }
    }

    fn topic(&self) -> Topic {
        let (Self::Check(nonce, _)
        | Self::Find(nonce, _)
        | Self::List(nonce, ..)
        | Self::Recall(nonce, _)) = self;
        Topic::Read(*nonce)
    }

    fn len(&self) -> usize {
        match self {
            Self::Check(_, serials) => serials.len(),
            Self::Find(_, tags) | Self::Recall(_, tags) => tags.len(),
            Self::List(..) => 1,
        }
    }

    fn keys(&self) -> Vec<LedgerKey> {
        match self {
            Self::Check(_, serials) => serials.iter().map(Serial::ledger_key).collect(),
            Self::Find(_, tags) | Self::Recall(_, tags) => {
                tags.iter().map(Tag::ledger_key).collect()
            }
            Self::List(_, page, known) => RestoreNotices::keys(unknown(*page, known, u64::MAX)),
        }
    }

    fn extract(&self, books: &Books) -> Extract {
        let notices = matches!(self, Self::List(..)).then(|| books.restore_notices().clone());
        (books.mark().position, notices.unwrap_or_default())
    }

    fn statement(self, read_set: &ReadSet, (position, notices): Extract) -> Statement {
        match self {
            Self::List(nonce, page, mut items) => {
                let count = notices.count();
                let rest = notices.read(read_set, unknown(page, &items, count));
                items.extend(rest.expect("the store holds every group that the books count"));
                Statement::Listed(Listing {
                    page,
                    count,
                    reading: Reading { nonce, position, items },
                })
            }
            Self::Check(nonce, serials) => {
                let items = serials.into_iter().map(|it| (it, read_set.holds(&it.ledger_key())));
                Statement::Checked(Reading { nonce, position, items: items.collect() })
            }
            Self::Recall(nonce, tags) => {
                let items = tags.into_iter().map(|tag| (tag, read_set.memo(&tag)));
                Statement::Recalled(Reading { nonce, position, items: items.collect() })
            }
            Self::Find(nonce, tags) => {
                let items = tags.into_iter().map(|tag| (tag, read_set.record(&tag)));
                Statement::Found(Reading { nonce, position, items: items.collect() })
            }
        }
    }
}
