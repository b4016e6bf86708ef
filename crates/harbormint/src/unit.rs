//! The options that give a new mint its unit.

use clap::Args;
use harbormint_protocol::Unit;

#[derive(Args)]
pub struct UnitOptions {
    /// What a new mint's money is, such as EUR. It can never change [default: plain whole numbers]
    #[arg(long, value_name = "CODE", requires = "decimals")]
    unit: Option<String>,

    /// How many decimal places that unit has. The smallest amount is also the least fee, other than 0.
    #[arg(long, value_name = "N", requires = "unit")]
    decimals: Option<u8>,
}

impl UnitOptions {
    pub fn unit(&self) -> Option<Unit> {
        Some(Unit { code: self.unit.as_ref()?.trim().into(), decimals: self.decimals? })
    }
}
