//! What a guardian keeps for each connected client: what it may use (`resources`), and the replies
//! that wait for it (`reply`). Any stage may answer a client through its `Outbox`.

pub(crate) mod reply;
pub(crate) mod resources;
