//! What a search has read, so that one which is cut short asks for none of it again.
//!
//! Only what can never change is kept: a record, its memo and its signatures, and that a note is spent.

use std::{collections::BTreeMap, mem, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_client::{Issued, Mint};
use harbormint_protocol::{Memo, Position, Record, Serial, Summary, Tag, decode, encode};
use harbormint_reserve::{Accounts, Reserve};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{Network, at_once};
use crate::{
    Error,
    limits::{SEARCH_PAGE_ITEMS, SEARCH_UNSAVED_CALLS_MAX},
};

/// Verified answers, each with its question.
pub(crate) type Page = Vec<(Name, Vec<u8>)>;

/// A question, and the tag, serial or request that it is about.
type Name = (Question, [u8; 32]);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Question {
    Record,
    Memo,
    Spent,
    SpentBy,
    Issued,
}

#[derive(Default)]
pub(crate) struct Findings {
    answers: Mutex<BTreeMap<Name, Vec<u8>>>,
    /// One for each call.
    unsaved: Mutex<Vec<Page>>,
    /// Enough is unsaved to be worth a write.
    pub is_due: Notify,
}

impl Findings {
    pub fn of(saved: Vec<Page>) -> Self {
        Self { answers: Mutex::new(saved.into_iter().flatten().collect()), ..Self::default() }
    }

    pub fn take_unsaved(&self) -> Page {
        mem::take(&mut *self.unsaved.lock()).concat()
    }

    fn has(&self, question: Question, key: [u8; 32]) -> bool {
        self.answers.lock().contains_key(&(question, key))
    }

    fn get<A: BorshDeserialize>(&self, question: Question, key: [u8; 32]) -> Option<A> {
        let answers = self.answers.lock();
        Some(decode(answers.get(&(question, key))?).expect("it was encoded here, and is hashed"))
    }

    fn add<A: BorshSerialize>(
        &self,
        question: Question,
        answers: impl IntoIterator<Item = ([u8; 32], A)>,
    ) {
        let page: Page =
            answers.into_iter().map(|(key, answer)| ((question, key), encode(&answer))).collect();
        self.answers.lock().extend(page.clone());
        let mut unsaved = self.unsaved.lock();
        unsaved.push(page);
        if unsaved.len() >= SEARCH_UNSAVED_CALLS_MAX {
            self.is_due.notify_one();
        }
    }
}

impl<M: Mint, R: Accounts + Reserve> Network<M, R> {
    /// This network, which asks nothing that is in `findings`, and adds to them.
    pub(crate) fn remembering(&self, findings: Arc<Findings>) -> Self {
        Self { findings: Some(findings), ..self.paced() }
    }

    pub(super) async fn find_with(
        &self,
        findings: &Findings,
        tags: &[Tag],
        since: Option<Position>,
    ) -> Result<Vec<Option<Record>>, Error> {
        let mut open = tags.to_vec();
        open.retain(|tag| !findings.has(Question::Record, tag.0));
        let ask = |part| async move {
            let ask = self.mint.ask(self.timeout, move |mint| self.look_up(mint, part, since));
            let records = ask.await?.into_iter().zip(part);
            findings.add(Question::Record, records.filter_map(|(it, tag)| Some((tag.0, it?))));
            Ok(())
        };
        at_once(Vec::from_iter(open.chunks(SEARCH_PAGE_ITEMS).map(ask))).await?;
        Ok(tags.iter().map(|tag| findings.get(Question::Record, tag.0)).collect())
    }

    pub(super) async fn memos_with(
        &self,
        findings: &Findings,
        requests: &[(Tag, Position)],
    ) -> Result<Vec<Option<Memo>>, Error> {
        let mut open = requests.to_vec();
        open.retain(|(tag, _)| !findings.has(Question::Memo, tag.0));
        let ask = |part| async move {
            let memos = self.mint.ask(self.timeout, move |mint| self.recall(mint, part)).await?;
            findings.add(Question::Memo, part.iter().map(|(tag, _)| tag.0).zip(memos));
            Ok(())
        };
        at_once(Vec::from_iter(open.chunks(SEARCH_PAGE_ITEMS).map(ask))).await?;
        Ok(requests.iter().map(|(tag, _)| findings.get(Question::Memo, tag.0).flatten()).collect())
    }

    pub(super) async fn check_with(
        &self,
        findings: &Findings,
        serials: &[Serial],
    ) -> Result<Vec<bool>, Error> {
        let mut open = serials.to_vec();
        open.retain(|serial| !findings.has(Question::Spent, serial.0));
        let ask = |part| async move {
            let verdicts = self.mint.ask(self.timeout, move |mint| self.read(mint, part)).await?;
            let spent = part.iter().zip(verdicts).filter(|(_, is_spent)| *is_spent);
            findings.add(Question::Spent, spent.map(|(serial, _)| (serial.0, ())));
            Ok(())
        };
        at_once(Vec::from_iter(open.chunks(SEARCH_PAGE_ITEMS).map(ask))).await?;
        Ok(serials.iter().map(|serial| findings.has(Question::Spent, serial.0)).collect())
    }

    pub(super) async fn spent_by_with(
        &self,
        findings: &Findings,
        spent: &[Serial],
    ) -> Result<Option<Position>, Error> {
        let mut open = spent.to_vec();
        open.retain(|serial| !findings.has(Question::SpentBy, serial.0));
        let ask = |part| async move {
            if let Some(position) = self.free_after(part, Tag(rand::random())).await? {
                findings.add(Question::SpentBy, part.iter().map(|serial| (serial.0, position)));
            }
            Ok(())
        };
        at_once(Vec::from_iter(open.chunks(SEARCH_PAGE_ITEMS).map(ask))).await?;
        Ok(spent.iter().filter_map(|serial| findings.get(Question::SpentBy, serial.0)).max())
    }

    pub(super) async fn collect_with(
        &self,
        findings: &Findings,
        summary: &Summary,
    ) -> Result<Issued, Error> {
        let id = summary.id(self.federation.id()).0;
        if let Some(issued) = findings.get(Question::Issued, id) {
            return Ok(issued);
        }
        let issued = self.collect_anew(summary).await?;
        findings.add(Question::Issued, [(id, &issued)]);
        Ok(issued)
    }
}
