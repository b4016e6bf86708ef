//! All that the event loop is told: by callers, by its links, and by its workers.

use std::sync::Arc;

use harbormint_protocol::{
    Attested, GuardianId, Proof, Query, Rejection, Request, RequestId, ShownReceipt, Summary,
};
use tokio::sync::oneshot;

use crate::{
    Answer, Route,
    caller::Caller,
    session::link::News,
    work::{
        doubt::Doubt,
        shares::{Combination, Lies},
    },
};

pub enum Event {
    Call(Call),
    Link(GuardianId, News),
    Combined(Vec<(RequestId, Combination)>, Lies),
    CrossChecked(Lies),
    Resolved(Vec<(Doubt, Result<(), Rejection>)>),
    Furthest(oneshot::Sender<Option<ShownReceipt>>),
    Stop,
}

pub enum Call {
    Submit {
        id: RequestId,
        summary: Summary,
        request: Arc<Request>,
        route: Route,
        caller: Caller<Answer>,
    },
    Collect {
        id: RequestId,
        summary: Summary,
        caller: Caller<Answer>,
    },
    Poll {
        query: Query,
        caller: Caller<Vec<Attested>>,
    },
    Accuse {
        proof: Box<Proof>,
        caller: Caller<()>,
    },
    Finish(Caller<()>),
}
