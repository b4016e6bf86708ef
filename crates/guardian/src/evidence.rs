//! Checks proofs against guardians, and keeps those that hold.
//!
//! A proof is evidence for the operators. It expels nobody.

use std::{collections::BTreeSet, convert::Infallible, mem, sync::Arc};

use bytes::Bytes;
use futures::future::try_join;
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
        let (federation, misconduct) = (self.federation.clone(), Arc::new(misconduct));
        let check = move |rng: &mut _| {
            Some(Conviction { guardian: misconduct.culprit(&federation, rng)?, misconduct })
        };
        let conviction = self.pool.run(Stage::Background, check).await;
        if let Some(conviction) = conviction.filter(|it| self.publish(it)) {
            let _ = self.unsaved.send(conviction);
        }
    }

    /// Tries the case in a task of its own.
    pub(crate) fn accuse(self: &Arc<Self>, misconduct: Misconduct) {
        let this = self.clone();
        self.context.child("case").spawn(async move |_| this.try_case(misconduct).await);
    }

    /// Shows a conviction, and returns whether it is news.
    fn publish(&self, conviction: &Conviction) -> bool {
        let is_news = self.monitor.convict(conviction);
        if is_news {
            let (guardian, offence) = conviction.charge();
            tracing::error!(%guardian, offence, "there is proof that a guardian has cheated");
            self.metrics.convict(guardian, offence);
        }
        is_news
    }

    /// Shows each saved proof once it holds. It may be about a keyset that the ledger has yet to load.
    async fn show_saved(&self, mut unproven: Vec<Arc<Misconduct>>) {
        let ledger = self.monitor.shown_amendments();
        let mut judged_at = None;
        while !unproven.is_empty() {
            let amendments = ledger.until(|it| Some(it.chain.0.len()) != judged_at).await;
            judged_at = Some(amendments.chain.0.len());
            for misconduct in mem::take(&mut unproven) {
                let (federation, proof) = (self.federation.clone(), misconduct.clone());
                let check = move |rng: &mut _| proof.culprit_since(&federation, rng);
                match self.pool.run(Stage::Background, check).await {
                    Some(guardian) => _ = self.publish(&Conviction { guardian, misconduct }),
                    None => unproven.push(misconduct),
                }
            }
        }
    }
}

/// Shows the proofs on disk, and writes each new one.
pub(crate) async fn run<E: Runtime>(
    evidence: Arc<EvidencePool<E>>,
    quarantine: Quarantine,
    mut convictions: mpsc::UnboundedReceiver<Conviction>,
) -> Result<Infallible, Error> {
    let files = whole::read_all(&evidence.context, &quarantine, PARTITION).await?;
    let read = |(name, bytes): &(Vec<u8>, Bytes)| {
        decode(bytes).map(Arc::new).map_err(|_| Error::ForeignFile(PARTITION.path(name)))
    };
    let saved = Result::from_iter(files.iter().map(read))?;
    let mut names = BTreeSet::from_iter(files.into_iter().map(|(name, _)| name));
    let show = async {
        evidence.show_saved(saved).await;
        Ok(())
    };
    let save = async {
        while let Some(conviction) = convictions.recv().await {
            // Another guardian may have had the culprit's number, and the same charge.
            let (culprit, offence) = conviction.charge();
            let mut free = (culprit.0..=u8::MAX).map(|it| format!("{it}-{offence}").into_bytes());
            if let Some(name) = free.find(|it| names.insert(it.clone())) {
                let proof = encode(&conviction.misconduct);
                whole::write(&evidence.context, PARTITION, &name, &proof).await?;
            }
        }
        Err(Error::Stopped)
    };
    Ok(try_join(show, save).await?.1)
}
