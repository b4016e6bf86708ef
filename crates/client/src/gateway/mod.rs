//! The members' HTTP API, and [`Gateway`], its client. `docs/protocol.md` describes the API.

mod api;
mod client;
mod dialer;
mod joint;
pub mod limits;
mod link;

pub use api::{
    Endpoint, GUARDIAN_HEADER, Hints, Problem, PublishedProof, RETRY_HEADER, VERSION_HEADER,
};
pub use client::{Failure, Gateway, Http, Response};
pub use dialer::{Dialer, TurnedAway};
pub use link::Link;
