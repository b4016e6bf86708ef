//! Decides whether stored data is the newest, and what its server may do until that is known.
//!
//! A data folder can be old without any sign of it, and folders that went back together would vouch
//! for each other. This crate has the rules against that: observations go in, and permissions and
//! actions come out. It must not know of disks, sockets or clocks. Guardians, the simulator and the
//! exhaustive models in `lab/models` all run this code.
//!
//! # Invariants
//!
//! 1. **No folder vouches for itself.** A guardian signs nothing until something outside its folder
//!    shows that the folder is current. No timeout stands in for that ([`freshness`]).
//! 2. **The row goes with the vote.** A guardian answers from a block only once the reserve has
//!    stored its vote to finalize that block, or a certificate. It goes on without the reserve only
//!    after a new connection has had its time ([`recording`]).
//! 3. **A row names the row that it replaces,** and the reserve rejects any other. A guardian names
//!    only a row that its folder holds ([`recording`], [`freshness::RecordedTips::own_is_held`]).
//! 4. **A halt is final.** A guardian whose ledger lacks a receipt neither votes nor answers. Only
//!    another folder or a signed restart ends that ([`permissions`], [`inquiry`], [`restart`]).
//! 5. **The reserve waits for its guardians.** It answers members only once t of them have confirmed
//!    its journal and era since its start ([`reserve_cursor`]).
//! 6. **Approvals last for one run of the reserve** ([`approvals`]).
//!
//! | module | decides |
//! |---|---|
//! | [`freshness`] | whether a start may sign anything |
//! | [`folder`] | what a data folder's anchor and the run file say |
//! | [`recording`] | which row to send to the reserve, and when an answer may leave |
//! | [`permissions`] | whether a guardian may vote, answer and pay |
//! | [`inquiry`] | whether a receipt proves that history is lost |
//! | [`restart`] | which restart an operator may sign |
//! | [`reserve_cursor`] | whether the reserve may answer |
//! | [`approvals`] | which approvals count |

pub mod approvals;
pub mod folder;
pub mod freshness;
pub mod inquiry;
pub mod permissions;
pub mod recording;
pub mod reserve_cursor;
pub mod restart;
