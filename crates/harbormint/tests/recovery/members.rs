//! Spends notes, and remembers every receipt.

use std::{
    collections::BTreeMap,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use commonware_utils::sync::Mutex;
use futures::{executor::block_on, future::try_join_all};
use harbormint_client::{Answer, Error, Issued, Mint as _, Quorum};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{
    Dealt, Denomination, Nonce, OutputSecret, Position, Request, Serial, Tag, Terms,
    limits::READ_ITEMS_MAX,
};
use harbormint_seeds as seeds;
use rand::RngExt;

use crate::stage::PATIENCE;

/// How many members spend at once under load.
const SPENDERS: usize = 3;

/// How many requests are collected at once.
const COLLECTS_MAX: usize = 64;

#[derive(Clone)]
pub struct Members {
    dealt: Arc<Dealt>,
    quorum: Quorum,
    issued: Arc<Mutex<Vec<Served>>>,
}

type Served = (Arc<Request>, Issued);

impl Members {
    pub fn new(dealt: Dealt, quorum: Quorum) -> Self {
        Self { dealt: Arc::new(dealt), quorum, issued: Arc::default() }
    }

    /// Turns two fresh notes into one, and waits for the receipt.
    pub fn spend(&self) {
        let request = self.fresh_request();
        match insist(|| self.quorum.submit(request.clone())) {
            Answer::Issued(issued) => self.issued.lock().push((request, issued)),
            Answer::Refused(refusal) => panic!("fresh notes were refused: {refusal:?}"),
        }
    }

    /// Whether one try at that is told to come later.
    pub fn is_turned_away(&self) -> bool {
        block_on(self.quorum.wait_connected(self.dealt.federation.n())).unwrap();
        matches!(block_on(self.quorum.submit(self.fresh_request())), Err(Error::Busy { .. }))
    }

    fn fresh_request(&self) -> Arc<Request> {
        let (federation, rng) = (&self.dealt.federation, &mut seeds::rng());
        let [one, two] = [0, 1].map(|exponent| Denomination::new(exponent).unwrap());
        let notes = [(); 2].map(|()| self.dealt.mint(one, SigningKey::random(rng)));
        let tag = SigningKey::random(rng);
        let terms = Terms {
            tag: Tag::of(&tag),
            keyset: federation.active_keyset().id(),
            outputs: vec![OutputSecret::from_seed(two, &rng.random()).output()],
            payout: None,
        };
        Arc::new(Request::spend(federation.id(), &notes, terms, &tag))
    }

    /// Spends for as long as `story` takes, and then waits for the last receipts.
    pub fn keep_spending(&self, story: impl FnOnce()) {
        thread::scope(|scope| {
            // These are dropped even if the story panics.
            let mut leashes = Vec::new();
            for _ in 0..SPENDERS {
                let (leash, held) = mpsc::channel::<()>();
                leashes.push(leash);
                scope.spawn(move || {
                    while held.try_recv() == Err(mpsc::TryRecvError::Empty) {
                        self.spend();
                    }
                });
            }
            story();
        });
    }

    pub fn receipts(&self) -> usize {
        self.issued.lock().len()
    }

    /// Promise 2: every request with a receipt gets the same position and signatures again.
    pub fn collect_all(&self) {
        let all = self.issued.lock().clone();
        for some in all.chunks(COLLECTS_MAX) {
            let collect = |(request, _): &Served| self.quorum.collect(request.summary());
            let again = insist(|| try_join_all(some.iter().map(collect)));
            for ((_, first), again) in some.iter().zip(again) {
                assert_eq!(first.receipt.fact, again.receipt.fact);
                assert_eq!(first.signatures, again.signatures);
            }
        }
    }

    /// Promise 3: every note with a receipt reads as spent. A fresh one needs t guardians to answer.
    pub fn check_all(&self) {
        let serials: Vec<_> = self.spent_at().into_keys().collect();
        for spent in serials.chunks(READ_ITEMS_MAX - 1) {
            let (nonce, fresh) = (Nonce(seeds::random()), Serial(seeds::random()));
            let asked = [&[fresh], spent].concat();
            let readings = insist(|| self.quorum.check(nonce, asked.clone()));
            let answers = readings.spent(&self.dealt.federation, nonce, &asked).unwrap();
            assert!(!answers[0] && answers[1..].iter().all(|spent| *spent));
        }
    }

    /// Where in the ledger each note was spent.
    pub fn spent_at(&self) -> BTreeMap<Serial, Position> {
        let mut spent = BTreeMap::new();
        for (request, issued) in self.issued.lock().iter() {
            let position = issued.receipt.fact.position;
            spent.extend(request.inputs.notes().iter().map(|note| (note.serial, position)));
        }
        spent
    }

    pub fn assert_no_convictions(&self) {
        assert_eq!(self.quorum.convictions(), []);
    }
}

/// Asks again until there is an outcome, as a wallet does.
fn insist<T, F: Future<Output = Result<T, Error>>>(ask: impl Fn() -> F) -> T {
    let since = Instant::now();
    loop {
        match block_on(ask()) {
            Ok(answer) => return answer,
            Err(Error::Rejected(rejection)) => panic!("{rejection}"),
            Err(error) => assert!(since.elapsed() < PATIENCE, "{error}"),
        }
        thread::sleep(Duration::from_millis(100));
    }
}
