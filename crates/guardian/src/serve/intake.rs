//! Answers for the requests that the ledger has decided, and watches for the rest.

use std::sync::Arc;

use commonware_utils::sync::Mutex;
use harbormint_ledger::{Accepted, ReadSet, RequestStatus, Supply};
use harbormint_protocol::{
    Federation, FederationId, LedgerKey, Names, Notice, Refusal, Request, RequestId, Statement,
    Summary, Tag,
};
use harbormint_transport::fair::Rewarded;
use harbormint_worker::pieces;

use super::{admit::Admission, background::Job, notice_pages::NoticePages, session::Session};
use crate::{
    Runtime,
    metrics::{Metrics, Stage},
    sign::watches::{Wanted, Watches},
    state::Ledger,
};

/// Holds each request against the ledger before any work is spent on it.
pub(crate) struct Intake<E: Runtime> {
    pub context: E,
    pub federation: Arc<Federation>,
    pub ledger: Arc<Ledger<E>>,
    pub notice_pages: NoticePages,
    pub watches: Arc<Mutex<Watches>>,
    /// The positions of the accepted requests whose weight a session has had.
    pub rewarded: Arc<Rewarded>,
    pub admission: Admission<E>,
    pub metrics: Arc<Metrics>,
}

/// The queries that are about one request. See [`Query`](harbormint_protocol::Query).
pub(crate) enum Question {
    Submit(Arc<Request>),
    Inquire(Arc<Request>),
    Watch(RequestId, Tag, Wanted),
    Collect(Summary),
}

/// A question with what must be looked up for it.
pub(crate) struct Keyed {
    question: Question,
    id: RequestId,
    tag: LedgerKey,
    inputs: Vec<LedgerKey>,
}

/// What a question calls for, given the ledger.
enum Answer {
    /// Nothing yet. The watch stays.
    Wait,
    /// Verify the request and have it ordered. The watch stays.
    Admit(Arc<Request>),
    Refuse(Refusal),
    /// Tell a watcher to collect its shares.
    Known,
    /// Make the request's shares again.
    Sign(Accepted),
}

/// Answers what memory can, and leaves the rest as jobs.
pub(crate) async fn answer<E: Runtime>(
    intake: &Intake<E>,
    session: &Session,
    questions: Vec<Question>,
) {
    let (since, _queued) = (intake.context.current(), intake.metrics.enqueue(Stage::Intake));
    let (questions, keys) = intake.metrics.charge(Stage::Intake, || {
        let reject = |notice| {
            intake.metrics.count("rejected", 1);
            session.outbox.notify(notice);
        };
        let keyed = Keyed::all(&intake.federation, questions);
        let keyed: Vec<_> = keyed.filter_map(|it| it.map_err(reject).ok()).collect();
        // Watch first and look second. Applying goes the other way, so no decision falls between.
        let mut watches = intake.watches.lock();
        let expired = watches.age(since);
        keyed.iter().for_each(|keyed| watches.add(keyed.id, &session.outbox, keyed.wanted()));
        drop(watches);
        // After a flood this takes long, and applying needs the lock.
        drop(expired);
        let keys: Vec<_> = keyed.iter().flat_map(Keyed::ledger_keys).collect();
        (keyed, keys)
    });

    let glance = intake.ledger.glance(&keys, |books| books.supply().clone()).await;
    intake.metrics.charge(Stage::Intake, || {
        let mut known = Vec::with_capacity(questions.len());
        for keyed in questions {
            match (keyed.id, glance.pages(keyed.ledger_keys())) {
                (_, 0) => known.push(keyed),
                (id, pages) => put_off(session, Job::Question(keyed, pages), [id]),
            }
        }
        respond_to_all(intake, session, &(glance.read_set, glance.books), known);
    });
    intake.metrics.observe(Stage::Intake, since, intake.context.current());
}

/// Answers a question that [`answer`] has left. It is being watched already.
pub(crate) async fn answer_from_disk<E: Runtime>(
    intake: &Intake<E>,
    session: &Session,
    keyed: Keyed,
) {
    match intake
        .ledger
        .read_set_with(keyed.ledger_keys().collect(), |books| books.supply().clone())
        .await
    {
        Ok(ledger) => respond_to_all(intake, session, &ledger, vec![keyed]),
        // A damaged segment is never answered from. It is being fetched again.
        Err(_) => session.outbox.busy(keyed.id),
    }
}

fn respond_to_all<E: Runtime>(
    intake: &Intake<E>,
    session: &Session,
    ledger: &(ReadSet, Supply),
    questions: Vec<Keyed>,
) {
    let accepted = questions.into_iter().filter_map(|q| respond(intake, session, ledger, q));
    for (job, _) in pieces(accepted.collect(), |it: &Accepted| it.terms().outputs.len().max(1)) {
        let ids: Vec<_> = job.iter().map(|accepted| accepted.acceptance().id).collect();
        put_off(session, Job::Shares(job), ids);
    }
}

/// Queues a job for these requests, or turns them away.
fn put_off(session: &Session, job: Job, ids: impl IntoIterator<Item = RequestId>) {
    if !session.jobs.offer(job) {
        ids.into_iter().for_each(|id| session.outbox.busy(id));
    }
}

/// Answers one question if it can. Returns the request if its shares are to be made again.
fn respond<E: Runtime>(
    intake: &Intake<E>,
    Session { outbox, admit, .. }: &Session,
    ledger: &(ReadSet, Supply),
    keyed: Keyed,
) -> Option<Accepted> {
    let id = keyed.id;
    // A session that lags behind the ledger earns nothing. In a crowd it would never catch up.
    if let Some(acceptance) = ledger.0.acceptance(id, &keyed.tag) {
        outbox.give_weight(&intake.rewarded, acceptance);
    }
    let accepted = match decide(intake.federation.id(), ledger, keyed) {
        Answer::Wait => return None,
        Answer::Admit(request) => {
            admit.offer(&intake.admission, id, request);
            return None;
        }
        Answer::Refuse(refusal) => {
            outbox.state(vec![Statement::Refused(refusal)]);
            None
        }
        Answer::Known => {
            outbox.notify(Notice::Known(id));
            None
        }
        Answer::Sign(accepted) => Some(accepted),
    };
    intake.watches.lock().remove(id, outbox);
    accepted
}

fn decide(
    federation: FederationId,
    (read_set, supply): &(ReadSet, Supply),
    keyed: Keyed,
) -> Answer {
    let second_tag = keyed.second_tag();
    let Keyed { question, id, tag, inputs } = keyed;
    let sign = |summary| read_set.accepted(federation, summary).map_or(Answer::Wait, Answer::Sign);
    let mut status = read_set.judge(id, (&tag, second_tag), &inputs);
    if let Question::Submit(request) | Question::Inquire(request) = &question {
        status = supply.judge(status, id, request);
    }
    match (status, question) {
        (RequestStatus::Open, Question::Submit(request)) => Answer::Admit(request),
        (RequestStatus::Open, _) => Answer::Wait,
        // Without the inputs we do not know the reason, and a watch's id may not even be of its
        // tag. To sign a refusal here would let anyone frame us.
        (RequestStatus::Refused(_), Question::Watch(..) | Question::Collect(_)) => Answer::Wait,
        (RequestStatus::Refused(refusal), Question::Submit(_) | Question::Inquire(_)) => {
            Answer::Refuse(refusal)
        }
        (RequestStatus::Accepted(_), Question::Watch(..)) => Answer::Known,
        (RequestStatus::Accepted(_), Question::Collect(summary)) => sign(summary),
        (RequestStatus::Accepted(_), Question::Submit(request) | Question::Inquire(request)) => {
            sign(request.summary())
        }
    }
}

impl Keyed {
    /// Makes each question ready for the look-up, or rejects it.
    fn all(
        federation: &Federation,
        questions: Vec<Question>,
    ) -> impl Iterator<Item = Result<Self, Notice>> {
        let requests = Vec::from_iter(questions.iter().filter_map(|question| match question {
            Question::Submit(request) | Question::Inquire(request) => Some(&**request),
            Question::Watch(..) | Question::Collect(_) => None,
        }));
        let mut names = Names::of_all(federation.id(), &requests).into_iter();
        questions.into_iter().map(move |question| {
            let (id, tag, inputs) = match &question {
                Question::Submit(request) | Question::Inquire(request) => {
                    let Names { id, tag_key, input_keys, .. } =
                        names.next().expect("each has its names");
                    let rejected = |rejection| Notice::Rejected { id, rejection };
                    request.check_shape(federation).map_err(rejected)?;
                    (id, tag_key, input_keys)
                }
                Question::Watch(id, tag, _) => (*id, tag.ledger_key(), Vec::new()),
                Question::Collect(summary) => {
                    (summary.id(federation.id()), summary.terms.tag.ledger_key(), Vec::new())
                }
            };
            Ok(Self { question, id, tag, inputs })
        })
    }

    /// What it holds in memory, besides itself.
    pub fn bytes(&self) -> usize {
        let encoded = match &self.question {
            Question::Submit(request) | Question::Inquire(request) => borsh::object_length(request),
            Question::Collect(summary) => borsh::object_length(summary),
            Question::Watch(..) => Ok(0),
        };
        encoded.expect("it was decoded") + size_of_val(&self.inputs[..])
    }

    fn wanted(&self) -> Wanted {
        if let Question::Watch(.., wanted) = self.question { wanted } else { Wanted::Always }
    }

    fn ledger_keys(&self) -> impl Iterator<Item = LedgerKey> {
        self.inputs.iter().copied().chain([self.tag]).chain(self.second_tag())
    }

    fn second_tag(&self) -> Option<LedgerKey> {
        match &self.question {
            Question::Submit(request) | Question::Inquire(request) => {
                request.inputs.second_tag().map(|tag| tag.ledger_key())
            }
            Question::Watch(..) | Question::Collect(_) => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use harbormint_ledger::{Books, keys};
    use harbormint_protocol::{
        Amount, Conflict, GuardianId, Position, Rejection, Verified, VerifiedEntry,
    };

    use super::{Answer::*, *};
    use crate::fixtures::{DEALT, reissue};

    /// The answer of a ledger in which note 1 was spent under tag 1.
    fn ask(question: Question) -> Answer {
        let federation = &DEALT.federation;
        let keyset = federation.active_keyset().id();
        let mut books = Books::opening(federation.id(), Position(0), keyset, Amount(1));
        let spend = [(
            GuardianId(0),
            VerifiedEntry::Request(
                Verified::by_attesters(federation, reissue(1, 1)).expect("it is valid").into(),
            ),
        )];
        let empty = ReadSet::new(keys(&spend), vec![None; 2]);
        let store = BTreeMap::from_iter(
            books.apply(federation, 0, empty, &spend).expect("it balances").inserts,
        );

        let keyed =
            Keyed::all(federation, vec![question]).next().unwrap().expect("it is well formed");
        let (keys, values) = keyed.ledger_keys().map(|key| (key, store.get(&key).cloned())).unzip();
        decide(federation.id(), &(ReadSet::new(keys, values), books.supply().clone()), keyed)
    }

    /// The answers to `Submit`, `Inquire`, `Watch` and `Collect`.
    fn ask_each(request: &Arc<Request>) -> [Answer; 4] {
        let watch = Question::Watch(id(request), request.terms.tag, Wanted::Always);
        let [submit, inquire] = [Question::Submit, Question::Inquire].map(|q| q(request.clone()));
        [submit, inquire, watch, Question::Collect(request.summary())].map(ask)
    }

    fn id(request: &Request) -> RequestId {
        request.id(DEALT.federation.id())
    }

    #[test]
    fn only_a_submit_has_an_open_request_ordered() {
        let open = reissue(2, 2);
        assert!(matches!(ask_each(&open), [Admit(request), Wait, Wait, Wait] if request == open));
    }

    #[test]
    fn an_accepted_request_is_signed_again_for_whoever_brings_its_outputs() {
        let accepted = reissue(1, 1);
        let [Sign(a), Sign(b), Known, Sign(c)] = ask_each(&accepted) else { panic!("unsigned") };
        assert_eq!([a.terms(), b.terms(), c.terms()], [&accepted.terms; 3]);
    }

    #[test]
    fn a_refusal_is_signed_only_for_a_whole_request() {
        for (lost, conflict) in
            [(reissue(1, 2), Conflict::InputSpent), (reissue(2, 1), Conflict::TagUsed)]
        {
            let [Refuse(a), Refuse(b), Wait, Wait] = ask_each(&lost) else { panic!("{conflict}") };
            assert_eq!([a, b], [Refusal { id: id(&lost), conflict }; 2]);
        }
    }

    /// Promise 7: a refusal and the request's later receipt would convict this guardian.
    #[test]
    fn a_watch_under_a_used_tag_draws_no_refusal_of_an_open_request() {
        let watch =
            Question::Watch(id(&reissue(2, 2)), reissue(1, 1).terms.tag, Wanted::IfVerifier);
        assert!(matches!(ask(watch), Wait));
    }

    #[test]
    fn a_malformed_request_is_rejected_before_any_look_up() {
        let unsigned = Request { witnesses: Vec::new(), ..Request::clone(&reissue(2, 2)) };
        let notice = Notice::Rejected { id: id(&unsigned), rejection: Rejection::BadWitness };
        let keyed =
            Keyed::all(&DEALT.federation, vec![Question::Inquire(unsigned.into())]).next().unwrap();
        assert_eq!(keyed.err(), Some(notice));
    }
}
