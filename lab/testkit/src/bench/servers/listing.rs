//! Has every guardian list every gateway. The keys follow from the seed, so machines agree on them.

use std::{ffi::OsString, fs};

use anyhow::Result;
use harbormint_crypto::ed25519::SigningKey;

use crate::{
    bench::Seed,
    local::{Local, Node},
};

/// Gives a gateway its key, and a guardian the public keys of so many `gateways`.
pub fn list(local: &mut Local, node: Node, seed: Seed, gateways: usize) -> Result<()> {
    let secret = |number: usize| seed.bytes("gateway key", number);
    let flag: [OsString; 2] = match node {
        Node::Gateway(number) => {
            let file = local.layout().root().join(format!("gateway-{number}.key"));
            fs::write(&file, hex::encode(secret(number)))?;
            ["--key-file".into(), file.into()]
        }
        Node::Guardian(_) => {
            let key = |number| SigningKey::from_seed(secret(number)).public().to_string();
            ["--gateway-keys".into(), Vec::from_iter((0..gateways).map(key)).join(",").into()]
        }
        _ => return Ok(()),
    };
    local.command_line(node).extend(flag);
    Ok(())
}
