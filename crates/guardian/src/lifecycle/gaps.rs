//! Fills the gaps that jumps have left in the lineage, newest first, with what f+1 peers agree on.
//!
//! Nothing waits for this, and a row in a gap passes the gate. But the fewer gaps there are, the
//! fewer rows of another history can.

use std::{collections::BTreeMap, convert::Infallible, mem::take, ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_runtime::Storage;
use commonware_utils::sync::Mutex;
use harbormint_protocol::Federation;

use super::lineage::{BlockId, Fit, Lineage, ShortDigest};
use crate::{
    Error, Runtime,
    guardian::Guardian,
    limits::{LINEAGE_INTERVAL, LINEAGE_PAGE_BLOCKS, LINEAGE_PAGES_SEARCHED},
};

/// Which blocks does your ledger have on this page, if it contains `descendant`?
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Question {
    page: u64,
    descendant: BlockId,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Talk {
    Ask(Question),
    /// It is true at any time, so it takes no nonce.
    Answer(Question, Page),
}

type Page = Vec<Option<ShortDigest>>;

pub(crate) struct Gaps<S> {
    lineage: Arc<Lineage<S>>,
    federation: Arc<Federation>,
    /// Each peer's last.
    questions: Mutex<BTreeMap<usize, Question>>,
    answers: Mutex<BTreeMap<usize, (Question, Page)>>,
}

#[derive(Default)]
struct Search {
    /// How many pages are left. It is at the last of them.
    pages: u64,
    /// What peers of this history have on that one.
    heard: BTreeMap<usize, Page>,
}

impl Question {
    fn heights(&self) -> Range<u64> {
        let first = self.page.saturating_mul(LINEAGE_PAGE_BLOCKS);
        first..first.saturating_add(LINEAGE_PAGE_BLOCKS).min(self.descendant.height)
    }
}

impl<E: Runtime> Gaps<E> {
    /// `send` sends to one peer, or to all. A bad sector stops nothing, since the lineage can be done without.
    pub async fn run(
        &self,
        guardian: &Guardian<E>,
        mut send: impl FnMut(Option<usize>, Talk),
    ) -> Infallible {
        let mut search = Search::default();
        loop {
            guardian.context.sleep(LINEAGE_INTERVAL).await;
            for (peer, answer) in self.answer().await.unwrap_or_default() {
                send(Some(peer), answer);
            }
            let is_at_ease = guardian.monitor.lifecycle().may_answer()
                && !*guardian.monitor.is_disk_tight.borrow();
            if !is_at_ease {
                continue;
            }
            match self.advance(&mut search).await {
                Ok(Some(question)) => send(None, Talk::Ask(question)),
                Ok(None) => {}
                Err(error) => {
                    tracing::warn!("a page of the lineage is left as it is: {error}");
                    search = Search { pages: search.pages.saturating_sub(1), ..Search::default() };
                }
            }
        }
    }
}

impl<S: Storage> Gaps<S> {
    pub fn new(lineage: Arc<Lineage<S>>, federation: Arc<Federation>) -> Self {
        Self { lineage, federation, questions: Mutex::default(), answers: Mutex::default() }
    }

    pub fn hear(&self, peer: usize, talk: Talk) {
        match talk {
            Talk::Ask(question) => _ = self.questions.lock().insert(peer, question),
            Talk::Answer(question, page) => _ = self.answers.lock().insert(peer, (question, page)),
        }
    }

    async fn answer(&self) -> Result<Vec<(usize, Talk)>, Error> {
        let (questions, mut answers) = (take(&mut *self.questions.lock()), Vec::new());
        for (peer, question) in questions {
            if self.lineage.fit(question.descendant).await? == Fit::Contained {
                let page = self.lineage.digests(question.heights()).await?;
                answers.push((peer, Talk::Answer(question, page)));
            }
        }
        Ok(answers)
    }

    /// Saves what the peers have agreed on, and says what to ask them next.
    async fn advance(&self, search: &mut Search) -> Result<Option<Question>, Error> {
        // f may never answer. The slower of the others have had one more round.
        let is_last_round = search.heard.len() + 1 >= self.federation.t();
        let answers = take(&mut *self.answers.lock());
        for (peer, (question, mut page)) in answers {
            if Some(question.page) == search.pages.checked_sub(1)
                && self.lineage.fit(question.descendant).await? == Fit::Contained
            {
                page.truncate(question.heights().count());
                search.heard.insert(peer, page);
            }
        }
        if let Some(height) = self.lineage.take_jump() {
            *search = Search { pages: height.div_ceil(LINEAGE_PAGE_BLOCKS), ..Search::default() };
        }
        let Some(descendant) = self.lineage.last() else { return Ok(None) };
        for page in (0..search.pages).rev().take(LINEAGE_PAGES_SEARCHED) {
            let question = Question { page, descendant };
            let is_whole = self.fill(question.heights(), &search.heard).await?;
            if !is_whole && (search.heard.is_empty() || !is_last_round) {
                return Ok(Some(question));
            }
            *search = Search { pages: page, ..Search::default() };
            if page == 0 {
                tracing::info!("the lineage has been searched, and the peers fill no more gaps");
            }
        }
        Ok(None)
    }

    /// Returns whether no gap is left at these heights.
    async fn fill(
        &self,
        heights: Range<u64>,
        heard: &BTreeMap<usize, Page>,
    ) -> Result<bool, Error> {
        let agreed = |nth: usize| {
            let said = || heard.values().filter_map(move |page| *page.get(nth)?);
            said().find(|one| said().filter(|other| other == one).count() > self.federation.f())
        };
        let ours = self.lineage.digests(heights.clone()).await?;
        let gaps = Vec::from_iter(heights.enumerate().filter(|(nth, _)| ours[*nth].is_none()));
        let found = Vec::from_iter(gaps.iter().filter_map(|(nth, at)| Some((*at, agreed(*nth)?))));
        self.lineage.fill(&found).await?;
        Ok(found.len() == gaps.len())
    }
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner, Supervisor, deterministic};
    use harbormint_disk::Quarantine;
    use harbormint_protocol::{Dealt, hash};
    use rand_chacha::ChaCha8Rng;
    use rand_core::SeedableRng;

    use super::*;

    const LAST: u64 = 2 * LINEAGE_PAGE_BLOCKS + 9;
    /// One on each page. No peer has an entry for the second.
    const HEIGHTS: [u64; 3] = [5, LINEAGE_PAGE_BLOCKS, LAST - 1];

    #[derive(Clone, Copy, PartialEq)]
    enum Peer {
        Honest,
        Forked,
        Lying,
    }

    fn block(height: u64, branch: &str) -> BlockId {
        BlockId { height, digest: hash(branch, &height).0 }
    }

    /// How its own history fits a ledger that has jumped to its last block, and then met these peers.
    fn fits(peers: &[Peer]) -> Vec<Fit> {
        let dealt = Dealt::new(4, &mut ChaCha8Rng::seed_from_u64(0), |_| ()).unwrap();
        let federation = Arc::new(dealt.federation);
        let on_own_disk = async |context: deterministic::Context, branch, heights: &[u64]| {
            let lineage = Lineage::open(context, Quarantine::default()).await.unwrap();
            heights.iter().for_each(|height| lineage.extend(block(*height, branch)));
            lineage.save(LAST - 5).await.unwrap();
            Gaps::new(Arc::new(lineage), federation.clone())
        };
        let applied = Vec::from_iter((0..=LAST + 3).filter(|it| *it != HEIGHTS[1]));
        let answer = |peer, page| {
            let question = Question { page, descendant: block(LAST, "ours") };
            if peer == Peer::Lying {
                return Some(Talk::Answer(question, vec![Some([7; 16]); 999]));
            }
            deterministic::Runner::default().start(async |context| {
                let branch = if peer == Peer::Forked { "theirs" } else { "ours" };
                let theirs = on_own_disk(context, branch, &applied).await;
                theirs.hear(0, Talk::Ask(question));
                theirs.answer().await.unwrap().pop().map(|(_, answer)| answer)
            })
        };
        let answers = [0, 1, 2, u64::MAX]
            .map(|page| Vec::from_iter(peers.iter().map(|it| answer(*it, page))));
        deterministic::Runner::default().start(async |context| {
            let ours = on_own_disk(context.child("disk"), "ours", &[0, LAST]).await;
            let mut search = Search::default();
            for _ in 0..9 {
                let Some(question) = ours.advance(&mut search).await.unwrap() else { break };
                for (peer, answer) in answers[question.page as usize].iter().enumerate() {
                    answer.iter().for_each(|answer| ours.hear(peer, answer.clone()));
                }
            }
            let fits = HEIGHTS.map(|height| ours.lineage.fit(block(height, "ours")));
            futures::future::try_join_all(fits).await.unwrap()
        })
    }

    #[test]
    fn a_gap_is_filled_only_by_more_than_f_peers_of_the_same_history() {
        use {Fit::*, Peer::*};
        assert_eq!(fits(&[Honest, Honest]), [Contained, Unknown, Contained]);
        assert_eq!(fits(&[Lying, Honest, Honest]), [Contained, Unknown, Contained]);
        assert_eq!(fits(&[Lying, Honest]), [Unknown; 3]);
        assert_eq!(fits(&[Forked; 3]), [Unknown; 3]);
    }
}
