//! From an operator's options to the changes of an amendment.

use anyhow::{Context, Result, ensure};
use clap::Args;
use harbormint_protocol::{Change, Federation, Invite, Line, WindDown};

use crate::{
    setup::roster::{Site, parse_url},
    wallet::gateway_url,
};

#[derive(Args)]
pub struct Proposal {
    /// The name of a guardian that moves.
    #[arg(long, value_name = "NAME", requires = "address")]
    move_guardian: Option<String>,

    /// Where that guardian is from then on.
    #[arg(long, value_name = "HOST[:PORT]", requires = "move_guardian")]
    address: Option<Site>,

    /// Where the reserve is from then on. Its key stays.
    #[arg(long, value_name = "URL", value_parser = parse_url)]
    reserve_url: Option<String>,

    /// A gateway that all wallets are to use too. May be repeated.
    #[arg(long, value_name = "URL", value_parser = gateway_url)]
    add_gateway: Vec<String>,

    /// A gateway that all wallets are to stop using. May be repeated.
    #[arg(long, value_name = "URL", value_parser = parse_url)]
    remove_gateway: Vec<String>,

    /// End deposits for good, and show members this notice. They can pay and redeem while the mint runs.
    #[arg(long, value_name = "NOTICE")]
    wind_down: Option<String>,

    /// The invite code of a mint to recommend with that notice.
    #[arg(long, value_name = "INVITE", requires = "wind_down")]
    successor: Option<Invite>,
}

impl Proposal {
    pub fn changes(self, federation: &Federation) -> Result<Vec<Change>> {
        let mut changes = Vec::new();
        if let Some((name, address)) = self.move_guardian.zip(self.address) {
            let mut roster = federation.guardian_ids().zip(&federation.charter().guardians);
            let named = roster.find(|(_, it)| it.name.to_lowercase() == name.trim().to_lowercase());
            let (id, guardian) = named.with_context(|| format!("no guardian is called {name}"))?;
            let moved = address.guardian(&guardian.name, guardian.identity);
            let site = harbormint_protocol::Site {
                peer_address: moved.peer_address.parse()?,
                client_address: moved.client_address.parse()?,
                url: moved.url.parse()?,
            };
            changes.push(Change::MoveGuardian(id, site));
        }
        for (urls, change) in [
            (Vec::from_iter(self.reserve_url), Change::MoveReserve as fn(Line) -> Change),
            (self.remove_gateway, Change::RemoveGateway),
            (self.add_gateway, Change::AddGateway),
        ] {
            for url in urls {
                changes.push(change(url.parse()?));
            }
        }
        if let Some(notice) = self.wind_down {
            // A notice that was pasted has line breaks.
            let notice = Vec::from_iter(notice.split_whitespace()).join(" ");
            let notice = notice.parse().context("cannot use the notice")?;
            let successor = self.successor.map(|invite| invite.to_string().parse()).transpose();
            let successor = successor.context("the successor's invite code is too long")?;
            changes.push(Change::WindDown(WindDown { notice, successor }));
        }
        ensure!(
            !changes.is_empty(),
            "say what is to change: see `harbormint amend propose --help`"
        );
        Ok(changes)
    }
}
