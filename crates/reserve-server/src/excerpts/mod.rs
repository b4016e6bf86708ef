//! Answers guardians' questions about their pin.

mod book;
mod server;

pub(crate) use book::shows_deposit;
pub(crate) use server::excerpt;
