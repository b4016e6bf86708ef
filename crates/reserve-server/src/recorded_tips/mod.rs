//! Keeps the rows for each mint. See [`TipKeeper`](harbormint_reserve::TipKeeper).

mod book;
mod local;
mod server;

pub(crate) use book::{SCHEMA, note_used_mints};
pub(crate) use server::routes;
