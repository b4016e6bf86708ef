//! Checks proofs against guardians, and keeps those that hold.
//!
//! A proof is evidence for the operators. It expels nobody.

use std::{convert::Infallible, sync::Arc};

use harbormint_disk::{Partition, Quarantine, whole};
use harbormint_protocol::{GuardianId, Proof, decode, encode};
use tokio::sync::mpsc;

use crate::{Error, Misconduct, Runtime, guardian::Guardian, metrics::Stage};

const PARTITION: Partition = Partition::PROOFS;

/// A proof that has been checked.
#[derive(Clone, Debug)]
pub struct Conviction {
    /// Who cheated.
    pub guardian: GuardianId,
    /// What shows it.
    pub misconduct: Arc<Misconduct>,
}

impl Conviction {
    pub(crate) fn charge(&self) -> (GuardianId, &'static str) {
        (self.guardian, self.misconduct.offence())
    }
}

impl<E: Runtime> Guardian<E> {
    /// Considers a client's accusation.
    pub(crate) async fn hear(&self, proof: Proof) {
        if !self.monitor.has_convicted((proof.lie().attestation.guardian(), proof.offence())) {
            self.try_case(Misconduct::Statement(Box::new(proof))).await;
        }
    }

    pub(crate) async fn try_case(&self, misconduct: Misconduct) {
        if let Some(conviction) = self.convict(misconduct).await {
            let _ = self.evidence_pool.send(conviction);
        }
    }

    /// Returns the conviction if the proof holds and is news.
    async fn convict(&self, misconduct: Misconduct) -> Option<Conviction> {
        let (federation, misconduct) = (self.federation.clone(), Arc::new(misconduct));
        let check = move |rng: &mut _| {
            Some(Conviction { guardian: misconduct.culprit(&federation, rng)?, misconduct })
        };
        let conviction =
            self.pool.run(Stage::Background, check).await.filter(|c| self.monitor.convict(c))?;
        let (guardian, offence) = conviction.charge();
        tracing::error!(%guardian, offence, "there is proof that a guardian has cheated");
        self.metrics.convict(guardian, offence);
        Some(conviction)
    }
}

/// Loads the proofs on disk, then writes each new one.
pub(crate) async fn run<E: Runtime>(
    guardian: Arc<Guardian<E>>,
    quarantine: Quarantine,
    mut convictions: mpsc::UnboundedReceiver<Conviction>,
) -> Result<Infallible, Error> {
    for (name, bytes) in whole::read_all(&guardian.context, &quarantine, PARTITION).await? {
        let misconduct = decode(&bytes).map_err(|_| Error::ForeignFile(PARTITION.path(&name)))?;
        guardian.convict(misconduct).await;
    }
    while let Some(conviction) = convictions.recv().await {
        let (culprit, offence) = conviction.charge();
        let name = format!("{culprit}-{offence}");
        let proof = encode(&conviction.misconduct);
        whole::write(&guardian.context, PARTITION, name.as_bytes(), &proof).await?;
    }
    Err(Error::Stopped)
}
