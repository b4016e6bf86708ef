//! Keeps the rows for each mint. See [`RowKeeper`](harbormint_reserve::RowKeeper).

mod book;
mod local;
mod server;

pub(crate) use book::{SCHEMA, note_used_mints};
pub(crate) use server::routes;
