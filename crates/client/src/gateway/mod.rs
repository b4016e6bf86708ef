//! The members' HTTP API, and [`Gateway`], its client. `docs/protocol.md` describes the API.

mod api;
mod client;
pub mod limits;

pub use api::{
    Endpoint, GUARDIAN_HEADER, Hints, Problem, PublishedProof, RETRY_HEADER, VERSION_HEADER,
};
pub use client::{Failure, Gateway, Http, Http1, Response};
