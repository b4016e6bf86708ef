//! `harbormint reserve teller`: the keys with which others take cash in and hand it out.

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use harbormint_bank::orders::{Drawer, Order, Outcome, teller_digest};
use harbormint_protocol::is_plain_line;

use super::{
    amount,
    entry::{Access, OTHER_ANSWER, send},
};
use crate::operator::say;

const NAME_BYTES_MAX: usize = 64;

#[derive(Subcommand)]
pub enum Command {
    /// Print a new key for the reserve's page /teller. It is shown only once.
    ///
    /// A teller whose key a restore has voided keeps their drawer. So does one who has entered nothing yet, if the limit is the same.
    Add {
        /// Who will use it. Statements show this.
        name: String,
        /// How much cash they may take in until you empty their drawer, such as 500.00. A thief of the key can credit that much.
        #[arg(long, value_name = "AMOUNT")]
        limit: String,
        #[command(flatten)]
        access: Access,
    },
    /// Show what each teller has taken in and handed out.
    List(Access),
    /// Make a teller's key worthless, and show what their drawer must hold.
    Remove {
        name: String,
        #[command(flatten)]
        access: Access,
    },
}

impl Command {
    pub async fn run(self) -> Result<()> {
        let (Self::Add { access, .. } | Self::List(access) | Self::Remove { access, .. }) = &self;
        let identity = access.key()?;
        let (keeper, status) = access.greet(&identity).await?;
        let order = match &self {
            Self::Add { name, limit, .. } => {
                let name = name.trim().to_owned();
                ensure!(
                    !name.is_empty() && is_plain_line(&name, NAME_BYTES_MAX),
                    "a teller's name is one line of up to {NAME_BYTES_MAX} bytes"
                );
                let cash_max = amount::read(limit, status.unit.as_ref()).context("--limit")?;
                let key = format!("hmteller_{:032x}", rand::random::<u128>());
                let order = Order::AddTeller { name, key: teller_digest(&key), cash_max };
                send(keeper, &status, false, order).await?;
                eprintln!("The teller enters this key at /teller, under the reserve's public URL.");
                return say(&key);
            }
            Self::List(_) => Order::ListTellers,
            Self::Remove { name, .. } => Order::RemoveTeller { name: name.trim().into() },
        };
        let Outcome::Drawers(drawers) = send(keeper, &status, false, order).await? else {
            bail!(OTHER_ANSWER)
        };
        drawers.iter().try_for_each(|Drawer { name, cash_max, taken, handed }| {
            let change = match taken.try_sub(*handed) {
                Ok(more) => format!("{more} more"),
                Err(_) => format!("{} less", handed.try_sub(*taken)?),
            };
            say(&format!(
                "{name} has taken in {taken} and handed out {handed}, so the drawer holds {change} \
                 than at first. The limit is {cash_max}."
            ))
        })
    }
}
