//! Converts a mint whose data folders are of version 0.
//!
//! The old votes were signed in era 0, and would convict their signers if it went on from an empty
//! log. So no converted folder is complete before that era is sealed.

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use harbormint_crypto::ed25519::Signature;
use harbormint_guardian::{Certified, checkpoint::Endorsement};
use harbormint_guardian_server::initialize_from;
use harbormint_protocol::{Era, Motion};

use super::board::{NO_RESERVE, Signatory};
use crate::operator::say;

#[derive(Args)]
pub struct Conversion {
    /// Copies of the guardians' old data folders, one of each. Every operator names the same ones.
    #[arg(required = true, value_name = "OLD")]
    old: Vec<PathBuf>,

    /// Where to make your guardian's new data folder.
    #[arg(long, value_name = "FOLDER")]
    into: PathBuf,

    /// What this command printed for the other operators.
    #[arg(long, value_name = "SIGNATURE,...", value_delimiter = ',')]
    signatures: Vec<Signature>,

    /// Drop the last blocks if only missing folders could confirm them. Their notes can then be spent again.
    #[arg(long)]
    accept_loss: bool,
}

impl Conversion {
    pub async fn run(self, operator: &Signatory) -> Result<()> {
        let (Self { old, into, mut signatures, accept_loss }, federation) =
            (self, &operator.federation);
        let deposits =
            harbormint_audit::deposits(federation, &operator.reserve).await.context(NO_RESERVE)?;
        let checkpoint = tokio::task::spawn_blocking({
            let (federation, into) = (federation.clone(), into.clone());
            move || harbormint_convert::convert(&federation, &old, deposits, &into, accept_loss)
        })
        .await??;
        let heading = checkpoint.heading();
        say(&format!(
            "The ledger ends at block {}, position {}.",
            heading.height, heading.position
        ))?;

        let mut eras = operator.minutes().await?.eras;
        ensure!(
            eras.current() == Era::FIRST,
            "the mint has been restarted already: start your guardian on an empty folder"
        );
        if !eras.is_sealed() {
            eras = operator.approve(Some(Motion::Seal(Era::FIRST))).await?.eras;
        }
        let own = operator.keys.identity.sign(&heading.message(federation));
        say(&format!("Your signature: {own}"))?;

        signatures.push(own);
        let with_signer = |signature| {
            let is_signer = |id: &_| heading.is_signed(federation, *id, &signature);
            let signer = federation.guardian_ids().find(is_signer).with_context(|| {
                format!("{signature:.8}… signs another ledger: all must convert the same folders")
            });
            Ok((signer?, signature))
        };
        let signatures: BTreeMap<_, _> =
            signatures.into_iter().map(with_signer).collect::<Result<_>>()?;
        let missing = federation.t().saturating_sub(signatures.len());
        if missing > 0 {
            return say(&format!("Run this again with {missing} more in --signatures."));
        }
        ensure!(eras.is_sealed(), "an operator has withdrawn, and must run this again");
        let endorsement = Endorsement { heading, signatures: Vec::from_iter(signatures) };
        let (certified, federation) = (Certified { endorsement, checkpoint }, federation.clone());
        let write = move || initialize_from(&into, &federation, &certified);
        tokio::task::spawn_blocking(write).await??;
        say(
            "The new folder is ready. Start your guardian on it, and run `harbormint recover restart 0`.",
        )
    }
}
