//! Answers for the requests that the ledger has decided, and watches for the rest.

use std::sync::Arc;

use harbormint_ledger::{Accepted, Standing, View};
use harbormint_protocol::{LedgerKey, Notice, Request, RequestId, Statement, Summary, Tag};

use crate::{Runtime, chores::Chore, guardian::Guardian, metrics::Stage, session::Session, sign};

/// The queries that are about one request. See [`Query`](harbormint_protocol::Query).
pub(crate) enum Question {
    Submit(Arc<Request>),
    Inquire(Arc<Request>),
    Watch(RequestId, Tag),
    Collect(Summary),
}

/// A question with what must be looked up for it.
struct Keyed {
    question: Question,
    id: RequestId,
    tag: Tag,
    inputs: Vec<LedgerKey>,
}

pub(crate) async fn answer<E: Runtime>(
    guardian: &Guardian<E>,
    session: &Session,
    questions: Vec<Question>,
) {
    let (since, _queued) = (guardian.context.current(), guardian.metrics.enqueue(Stage::Intake));
    let (questions, keys) = guardian.metrics.charge(Stage::Intake, || {
        let keyed: Vec<_> =
            questions.into_iter().filter_map(|q| key(guardian, session, q)).collect();
        // Watch first and look second. Applying goes the other way, so no decision falls between.
        let mut watches = guardian.watches.lock();
        keyed.iter().for_each(|keyed| watches.add(keyed.id, &session.outbox, since));
        drop(watches);
        let keys = keyed.iter().flat_map(|k| k.inputs.iter().copied().chain([k.tag.ledger_key()]));
        let keys = keys.collect();
        (keyed, keys)
    });

    let Ok((view, _)) = guardian.view(keys).await else {
        // A damaged segment is never answered from. It is being fetched again.
        return questions.iter().for_each(|keyed| session.outbox.busy(keyed.id));
    };
    guardian.metrics.charge(Stage::Intake, || {
        let accepted = questions.into_iter().filter_map(|q| decide(guardian, session, &view, q));
        for job in sign::jobs(accepted.collect(), Accepted::terms) {
            let ids: Vec<_> = job.iter().map(|accepted| accepted.acceptance().id).collect();
            if !session.chores.offer(Chore::Shares(job)) {
                ids.into_iter().for_each(|id| session.outbox.busy(id));
            }
        }
    });
    guardian.metrics.observe(Stage::Intake, since, guardian.context.current());
}

fn key<E: Runtime>(guardian: &Guardian<E>, session: &Session, question: Question) -> Option<Keyed> {
    let federation = &guardian.federation;
    let (id, tag, inputs) = match &question {
        Question::Submit(request) | Question::Inquire(request) => {
            let id = request.id(federation.id());
            if let Err(rejection) = request.check_shape(federation) {
                guardian.metrics.count("rejected", 1);
                session.outbox.notify(Notice::Rejected { id, rejection });
                return None;
            }
            (id, request.terms.tag, request.inputs.ledger_keys())
        }
        Question::Watch(id, tag) => (*id, *tag, Vec::new()),
        Question::Collect(summary) => (summary.id(federation.id()), summary.terms.tag, Vec::new()),
    };
    Some(Keyed { question, id, tag, inputs })
}

/// Answers one question if it can. Returns the request if its shares are to be made again.
fn decide<E: Runtime>(
    guardian: &Guardian<E>,
    Session { outbox, admit, .. }: &Session,
    view: &View,
    Keyed { question, id, tag, inputs }: Keyed,
) -> Option<Accepted> {
    let federation = guardian.federation.id();
    let accepted = match (view.judge(id, &tag, &inputs), question) {
        (Standing::Open, Question::Submit(request)) => {
            admit.offer(guardian, id, request);
            return None;
        }
        (Standing::Open, _) => return None,
        // Without the inputs we do not know the reason, and a watch's id may not even be of its
        // tag. To sign a refusal here would let anyone frame us.
        (Standing::Refused(_), Question::Watch(..) | Question::Collect(_)) => return None,
        (Standing::Refused(refusal), Question::Submit(_) | Question::Inquire(_)) => {
            outbox.state(vec![Statement::Refused(refusal)]);
            None
        }
        (Standing::Accepted(_), Question::Watch(..)) => {
            outbox.notify(Notice::Known(id));
            None
        }
        (Standing::Accepted(_), Question::Collect(summary)) => view.accepted(federation, summary),
        (Standing::Accepted(_), Question::Submit(request) | Question::Inquire(request)) => {
            view.accepted(federation, request.summary())
        }
    };
    guardian.watches.lock().remove(id, outbox);
    accepted
}
