//! The conversation between a client (a gateway, or a wallet on its own) and one guardian.
//!
//! The client sends frames that each hold an encoded `Vec<Query>`, and gets frames that each hold
//! a [`Reply`]. Replies come in any order, and may not come at all: every query is safe to repeat.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Bulletin, Nonce, NoticePage, Proof, Rejection, Request, RequestId, Serial, ShownReceipt,
    Summary, Tag, TransferId,
};

/// What a client asks of a guardian.
///
/// The usual way is to `Submit` a request to one guardian and `Watch` it at the others. Each then
/// states its outcome once: `Accepted` with its `Shares`, or `Refused`. A busy client sends
/// `WatchIfVerifier` instead, so that only t of them make shares.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Query {
    /// State this request's outcome. If it has none yet, check it and have it ordered.
    Submit(Arc<Request>),
    /// State this request's outcome, now or when it is next ordered. Do not have it ordered.
    Inquire(Arc<Request>),
    /// State this request's outcome when it is next ordered.
    ///
    /// If it was accepted before, the answer is [`Notice::Known`]. If it was refused before, there
    /// is none, since the ledger keeps nothing of a refused request: use `Inquire`.
    Watch {
        /// The request.
        id: RequestId,
        /// Its recovery tag.
        tag: Tag,
    },
    /// If this request is accepted, now or soon, state so and give its shares.
    Collect(Summary),
    /// State whether these notes are spent.
    Check {
        /// Echoed in the answer.
        nonce: Nonce,
        /// The notes.
        serials: Vec<Serial>,
    },
    /// State the records under these tags.
    Find {
        /// Echoed in the answer.
        nonce: Nonce,
        /// The tags.
        tags: Vec<Tag>,
    },
    /// Look for this transfer at the reserve, and state that it is a deposit.
    AttestDeposit(TransferId),
    /// Keep this proof against a guardian. There is no answer.
    Accuse(Box<Proof>),
    /// Say whether you are fit to serve. The answer is [`Notice::Ready`].
    Ready,
    /// Halt if the ledger has lost this receipt. There is no answer, and only a session's first counts.
    Show(Box<ShownReceipt>),
    /// State the restore notices on this page of their list.
    List {
        /// Echoed in the answer.
        nonce: Nonce,
        /// The page.
        page: NoticePage,
    },
    /// State the memos under these tags.
    Recall {
        /// Echoed in the answer.
        nonce: Nonce,
        /// The tags.
        tags: Vec<Tag>,
    },
    /// In this session, say [`Notice::Paused`] where that is why something waits. There is no answer.
    ExplainPauses,
    /// In this session, give shares as [`Statement::Divided`](crate::Statement::Divided). There is no answer.
    DivideShares = 14,
    /// In this session, answer [`Query::Ready`] with [`Notice::OnlySigns`] where that is so. There is no answer.
    ExplainReadiness,
    /// State which era is open, with this nonce.
    Era(Nonce),
    /// Like [`Query::Watch`], but a guardian that has not verified the request answers its acceptance
    /// with [`Notice::Known`]. It replaces the session's earlier questions about the request.
    WatchIfVerifier {
        /// The request.
        id: RequestId,
        /// Its recovery tag.
        tag: Tag,
    },
    /// This session cannot use the shares of these guardians, with a bit for each. Name others to verify
    /// the requests that it submits. There is no answer.
    Avoid(u32),
    /// In this session, [abridge](Bulletin::abridge) bulletins. There is no answer.
    Abridge,
}

impl Query {
    /// Whether some guardians of this version may not know it, and would ignore its whole frame.
    pub fn needs_own_frame(&self) -> bool {
        matches!(self, Self::Accuse(_) | Self::ExplainReadiness | Self::Era(_) | Self::Abridge)
            || matches!(self, Self::Show(shown) if !shown.seatings.is_empty())
    }
}

/// What a guardian sends to a client.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    /// Signed statements.
    Bulletin(Bulletin),
    /// Hints.
    Notices(Vec<Notice>),
}

/// An unsigned hint. A cheat can send any of these, so none of them settles anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Notice {
    /// This copy of a request is bad.
    Rejected {
        /// The request.
        id: RequestId,
        /// What is wrong with it.
        rejection: Rejection,
    },
    /// The guardian has too much to do, or is cut off, and did not take up this request.
    Busy {
        /// The request.
        id: RequestId,
        /// When it may be worth asking again.
        retry_after_ms: u32,
    },
    /// The watched request was accepted earlier, or the guardian has come to it late or has not verified
    /// it. `Collect` its shares.
    Known(RequestId),
    /// The reserve knows no such transfer to this mint.
    NoSuchDeposit(TransferId),
    /// A frame or a read was bad. The guardian ignored it.
    Unreadable(Rejection),
    /// Whether the guardian hears a quorum, and the work that waits at it gets done.
    Ready(bool),
    /// The guardian has no room for this redemption until earlier payouts are made. Another guardian
    /// may have, and this one is as fit as ever for other requests.
    NoPayoutRoom(RequestId),
    /// The guardian had no room to keep this question. A request that came with it is still taken up.
    AskAgain(Topic),
    /// The reserve has gone back, so this deposit or redemption waits. Reissues go on.
    Paused(Topic),
    /// The guardian is ready for the requests that others admit, but turns new ones away.
    OnlySigns,
    /// The guardian is about to close this session and start again, with all the others. That takes seconds.
    BackSoon,
}

/// What a query is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Topic {
    /// The outcome of a request.
    Request(RequestId),
    /// A read of any kind.
    Read(Nonce),
    /// Whether a transfer is a deposit.
    Deposit(TransferId),
}
