//! The two steps of the reserve's keeper, before the ceremony and after it. Each is safe to repeat.

use anyhow::{Context, Result, ensure};
use clap::Args;
use harbormint_crypto::ed25519::PublicKey;
use harbormint_protocol::{Digest, Federation, ReserveInfo};
use harbormint_reserve_server::read_key;

use super::{
    checks,
    founder::parse_fingerprint,
    machine::{Machine, keep_federation},
    roster::Site,
};
use crate::{acme::parse_domain, files, pages, reserve, serve};

#[derive(Args)]
pub struct Reserve {
    /// This machine's name, which must lead to it, with port 80 open. Members' phones keep their money under it.
    ///
    /// Its certificate comes from Let's Encrypt, unless serve.toml has an `acme_directory`. That accepts their terms of service.
    #[arg(long, value_name = "NAME", value_parser = parse_domain)]
    domain: String,

    #[command(flatten)]
    machine: Machine,
}

#[derive(Args)]
pub struct Open {
    /// What every operator has read out after the ceremony.
    #[arg(value_parser = parse_fingerprint)]
    fingerprint: Digest,

    /// Any guardian that runs, as in its code. It is asked for the federation file.
    #[arg(long, value_name = "HOST[:PORT]")]
    from: Site,

    #[command(flatten)]
    machine: Machine,
}

impl Reserve {
    pub fn run(self) -> Result<()> {
        let Self { domain, machine } = self;
        // A mistyped name fails here, and so is not kept.
        let options = machine.options::<serve::Command>("serve")?.with_domain(&domain)?;
        options.split().1.expect("it has a domain").renew_if_due()?;
        machine.set("serve", "domain", &*domain)?;
        machine.start("reserve")?;

        let (port, identity) =
            (machine.options::<reserve::Command>("reserve")?.port(), key(&machine)?);
        let reserve = ReserveInfo { identity, url: format!("https://{domain}:{port}") };
        checks::reserve_answers(&reserve)?;
        println!("--reserve {identity},{}", reserve.url);
        eprintln!(
            "\nThe reserve runs. Send that line to the guardians' operators, for `harbormint setup run`.\n\
             When they agree on a fingerprint, go on with `harbormint setup open`."
        );
        Ok(())
    }
}

impl Open {
    pub fn run(self) -> Result<()> {
        let Self { fingerprint, from, machine } = self;
        let (gateway, certificate) = machine.options::<serve::Command>("serve")?.split();
        let domain = certificate.context("run `harbormint setup reserve` first")?.domain;
        let source = from.guardian("", PublicKey([0; 32])).url;
        let federation: Federation = pages::get(&source, "/federation", None)
            .with_context(|| format!("cannot read the federation file at {source}"))?;
        ensure!(
            federation.fingerprint() == fingerprint,
            "the mint at {from} has another fingerprint. Do not open it: ask each operator again"
        );
        ensure!(
            federation.reserve_identity() == key(&machine)?,
            "that mint was founded with another reserve's key"
        );
        keep_federation(&gateway.federation, &federation)?;
        // After a `setup move` the mint is the same, but the link below pins the new file.
        if files::read_json::<Federation>(&gateway.federation)?.fingerprint() != fingerprint {
            files::rewrite(&gateway.federation, &serde_json::to_vec_pretty(&federation)?)?;
        }
        machine.set("reserve", "mints", vec![&*gateway.federation.to_string_lossy()])?;
        machine.start("reserve")?;
        machine.start("serve")?;

        let url = match gateway.listen.port() {
            443 => format!("https://{domain}"),
            port => format!("https://{domain}:{port}"),
        };
        println!("{}", super::invite(&federation, None, vec![url.clone()], Some(url))?);
        eprintln!("\nThe reserve has opened the mint's account. Give that link to the members.");
        Ok(())
    }
}

fn key(machine: &Machine) -> Result<PublicKey> {
    let folder = machine.options::<reserve::Command>("reserve")?.folder();
    let key = read_key(&folder);
    Ok(key
        .with_context(|| format!("cannot read the reserve's key in {}", folder.display()))?
        .public())
}
