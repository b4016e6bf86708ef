//! What it takes to test and measure a federation. No guardian, gateway or wallet may use it.

pub mod attackers;
pub mod bench;
pub mod draft;
pub mod history;
pub mod local;
pub mod simulator;
