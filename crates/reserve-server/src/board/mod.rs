//! Keeps the board for each mint. See [`Board`](harbormint_reserve::Board).

mod book;
mod local;
mod server;

pub(crate) use book::{SCHEMA, has_rotted};
pub(crate) use server::routes;
