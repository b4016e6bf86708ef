//! Checks proofs against guardians, and keeps those that hold.
//!
//! A proof is evidence for the operators. It expels nobody.

use std::{convert::Infallible, sync::Arc};

use harbormint_disk::{Partition, Quarantine, whole};
use harbormint_protocol::{Federation, Proof, decode, encode};
use tokio::sync::mpsc;

use crate::{
    Conviction, Error, Misconduct, Runtime,
    cpu_pool::CpuPool,
    metrics::{Metrics, Stage},
    status::Publisher,
};

const PARTITION: Partition = Partition::PROOFS;

/// Takes accusations from every stage.
pub(crate) struct EvidencePool<E> {
    pub context: E,
    pub federation: Arc<Federation>,
    pub pool: Arc<CpuPool<E>>,
    pub monitor: Publisher,
    pub metrics: Arc<Metrics>,
    /// Bounded by there being one conviction for each culprit and offence.
    pub unsaved: mpsc::UnboundedSender<Conviction>,
}

impl<E: Runtime> EvidencePool<E> {
    /// Considers a client's accusation.
    pub(crate) async fn hear(&self, proof: Proof) {
        if !self.monitor.has_convicted((proof.lie().attestation.guardian(), proof.offence())) {
            self.try_case(Misconduct::Statement(Box::new(proof))).await;
        }
    }

    pub(crate) async fn try_case(&self, misconduct: Misconduct) {
        if let Some(conviction) = self.convict(misconduct).await {
            let _ = self.unsaved.send(conviction);
        }
    }

    /// Tries the case in a task of its own.
    pub(crate) fn accuse(self: &Arc<Self>, misconduct: Misconduct) {
        let this = self.clone();
        self.context.child("case").spawn(async move |_| this.try_case(misconduct).await);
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
    evidence: Arc<EvidencePool<E>>,
    quarantine: Quarantine,
    mut convictions: mpsc::UnboundedReceiver<Conviction>,
) -> Result<Infallible, Error> {
    for (name, bytes) in whole::read_all(&evidence.context, &quarantine, PARTITION).await? {
        let misconduct = decode(&bytes).map_err(|_| Error::ForeignFile(PARTITION.path(&name)))?;
        evidence.convict(misconduct).await;
    }
    while let Some(conviction) = convictions.recv().await {
        let (culprit, offence) = conviction.charge();
        let name = format!("{culprit}-{offence}");
        let proof = encode(&conviction.misconduct);
        whole::write(&evidence.context, PARTITION, name.as_bytes(), &proof).await?;
    }
    Err(Error::Stopped)
}
