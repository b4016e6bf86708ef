//! Checks every receipt and every blind signature, in batches, with public keys only.

use std::{
    collections::HashSet,
    io,
    sync::{Arc, mpsc},
    thread,
    time::Instant,
};

use commonware_utils::sync::Mutex;
use harbormint_client::Issued;
use harbormint_crypto::{bls, ed25519::Signed};
use harbormint_protocol::Federation;
use tokio::sync::oneshot;

use super::keysets::each_size;
use crate::bench::{
    limits::{BATCH_ANSWERS_MAX, BATCH_INTERVAL, BATCH_TICK, KNOWN_BULLETINS_MAX},
    prepare::Prepared,
};

/// A thread for each core. They end when this is dropped.
pub struct Verifier(mpsc::Sender<Case>);

struct Case {
    prepared: Prepared,
    issued: Arc<Issued>,
    verdict: oneshot::Sender<bool>,
}

struct Shared {
    federation: Arc<Federation>,
    /// With the time of the last batch. The limit on open jobs bounds the queue.
    queue: Mutex<(mpsc::Receiver<Case>, Instant)>,
    /// One bulletin serves many receipts, so most signatures have been seen before.
    known: Mutex<HashSet<Signed>>,
}

impl Verifier {
    pub fn new(federation: Arc<Federation>) -> io::Result<Self> {
        let (sender, cases) = mpsc::channel();
        let queue = Mutex::new((cases, Instant::now()));
        let shared = Arc::new(Shared { federation, queue, known: Mutex::default() });
        for _ in 0..thread::available_parallelism()?.get() {
            let shared = shared.clone();
            thread::Builder::new().name("verifier".into()).spawn(move || {
                while let Some(batch) = shared.next_batch() {
                    shared.judge(batch);
                }
            })?;
        }
        Ok(Self(sender))
    }

    /// What [`Issued::verify`] says, at a fraction of its cost.
    pub async fn verify(&self, prepared: &Prepared, issued: &Arc<Issued>) -> bool {
        let (verdict, answer) = oneshot::channel();
        let case = Case { prepared: prepared.clone(), issued: issued.clone(), verdict };
        self.0.send(case).is_ok() && answer.await.unwrap_or(false)
    }
}

impl Shared {
    fn next_batch(&self) -> Option<Vec<Case>> {
        let (cases, last) = &mut *self.queue.lock();
        let mut batch = vec![cases.recv().ok()?];
        loop {
            batch.extend(cases.try_iter().take(BATCH_ANSWERS_MAX - batch.len()));
            let patience = BATCH_INTERVAL.saturating_sub(last.elapsed());
            if batch.len() == BATCH_ANSWERS_MAX || patience.is_zero() {
                break;
            }
            // To wait on the channel would mean a wake-up for each answer.
            thread::sleep(patience.min(BATCH_TICK));
        }
        *last = Instant::now();
        Some(batch)
    }

    fn judge(&self, batch: Vec<Case>) {
        let mut verdicts: Vec<_> = batch.iter().map(|case| self.has_receipt(case)).collect();
        let mut rows = Vec::new();
        for (owner, Case { prepared, issued, .. }) in batch.iter().enumerate() {
            let keyset =
                self.federation.keyset(prepared.request.terms.keyset).expect("we chose it");
            let outputs = prepared.request.terms.outputs.iter().zip(&issued.signatures);
            rows.extend(outputs.map(|(output, signature)| {
                (owner, keyset.mint_key(output.denomination), &output.blinded, signature)
            }));
        }
        let items: Vec<_> = rows.iter().map(|(_, key, point, sig)| (*key, *point, *sig)).collect();
        for bad in bls::find_invalid_vouched(&items, &mut rand::rng()) {
            verdicts[rows[bad].0] = false;
        }
        for (case, verdict) in batch.into_iter().zip(verdicts) {
            // Nobody listens any more once the run is over.
            _ = case.verdict.send(verdict);
        }
    }

    fn has_receipt(&self, Case { prepared, issued, .. }: &Case) -> bool {
        let (request, receipt) = (&prepared.request, &issued.receipt);
        receipt.fact.id == request.id(self.federation.id())
            && receipt.fact.payout == request.terms.payout
            && issued.signatures.len() == request.terms.outputs.len()
            && each_size(&self.federation)
                .any(|it| receipt.verify_with(&it, |signed| self.is_valid(signed)))
    }

    fn is_valid(&self, signed: &Signed) -> bool {
        if self.known.lock().contains(signed) {
            return true;
        }
        let is_valid = signed.key.verify(&signed.message, &signed.signature);
        if is_valid {
            let mut known = self.known.lock();
            if known.len() >= KNOWN_BULLETINS_MAX {
                known.clear();
            }
            known.insert(*signed);
        }
        is_valid
    }
}

#[cfg(test)]
mod tests {
    use harbormint_protocol::{
        Acceptance, Bulletin, Dealt, Digest, Fact, Header, LedgerHead, Position, Receipt,
    };

    use super::*;
    use crate::bench::{
        Seed, Setup,
        prepare::{Action, Outputs, Plan, Workshop},
        workload::tests::minimal,
    };

    /// What an honest federation would answer.
    fn issue(dealt: &Dealt, prepared: &Prepared) -> Issued {
        let (federation, position) = (&dealt.federation, Position(1));
        let fact = Acceptance { id: prepared.request.id(federation.id()), position, payout: None };
        let signers = federation.guardian_ids().zip(&dealt.guardians).take(federation.t());
        let attestations = signers.map(|(guardian, keys)| {
            let header = Header { guardian, mark: LedgerHead { position, head: Digest([0; 32]) } };
            let statements = vec![fact.statement()];
            Bulletin::sign(&keys.identity, federation.id(), header, statements).attestation(0)
        });
        let signatures = prepared.request.terms.outputs.iter().flat_map(|output| {
            let key = &dealt.mint_keys[usize::from(output.denomination.exponent())];
            bls::sign_all(&[(key, &bls::BlindedMessage::decode(&output.blinded).unwrap())])
        });
        Issued {
            receipt: Receipt::new(fact, attestations.collect()),
            signatures: signatures.collect(),
        }
    }

    #[tokio::test]
    async fn each_wrong_answer_is_picked_out_of_its_batch() {
        let setup = Setup { workload: minimal("").unwrap(), seed: Seed(1), generators: 1 };
        let dealt = Dealt::new(4, &mut setup.seed.rng("", ()), |_| ()).unwrap();
        let outputs = Outputs::new(setup.seed);
        let workshop =
            Workshop { plan: Plan::new(&setup, 0), dealt: &dealt, retired: &[], outputs: &outputs };
        let verifier = Verifier::new(dealt.federation.clone().into()).unwrap();
        let request = |number| match workshop.job(number, 0.0).action {
            Action::Spend(prepared) => prepared,
            _ => panic!("the mix has only reissues"),
        };
        let of_another = issue(&dealt, &request(99)).receipt;

        let case = async |number| {
            let prepared = request(number);
            let mut issued = issue(&dealt, &prepared);
            match number {
                5 | 6 => issued.signatures.swap(0, 1),
                7 => _ = issued.signatures.pop(),
                8 => _ = issued.receipt.attestations.pop(),
                9 => issued.receipt.attestations[0].signature.0[0] ^= 1,
                10 => issued.receipt = of_another.clone(),
                _ => {}
            }
            assert_eq!(verifier.verify(&prepared, &issued.into()).await, number < 5, "{number}");
        };
        futures::future::join_all((0..=10).map(case)).await;
    }
}
