//! The signed restart: how t operators end an era, and a guardian moves on to the next.

mod inventory;
mod survey;

pub use inventory::{Inventory, SignedInventory};
pub use survey::{Choices, Objection, Survey};
