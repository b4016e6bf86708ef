//! What every attacker can use: the guardian's keys, its connections, and dice.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use borsh::BorshSerialize;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_utils::ordered::Set;
use harbormint_guardian::{Error, Monitor, Runtime, Setup};
use harbormint_ordering::{Timing, vote_domain};
use harbormint_protocol::{
    Eras, Federation, GuardianId, GuardianKeys, Header, Query, Request, hash,
};
use harbormint_transport::keys::{self, PeerKey};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::sync::{Notify, mpsc, watch};

use super::{Channel, Letter, lane::Lanes, limits::LETTERS_MAX};
use crate::attackers::{Attack, Orders, Switches};

pub struct Cheat {
    pub federation: Arc<Federation>,
    pub keys: Arc<GuardianKeys>,
    pub me: GuardianId,
    /// Signs votes.
    pub scheme: Scheme,
    pub timing: Timing,
    /// The share of the attack whose turn it is.
    pub share: f64,
    pub rng: ChaCha8Rng,
    /// Whether the guardian led at the last tick.
    pub is_leading: bool,
    /// For each channel, the copies of posted letters that its quota has let out.
    pub let_out: [usize; Channel::ALL.len()],

    pub(super) roster: Vec<PeerKey>,
    /// What the guardian inside has last put before a vote.
    pub(super) era_tag: Vec<u8>,
    pub(super) lanes: Lanes,
    /// Each with the time at which it is due.
    pub(super) letters: Vec<(SystemTime, Letter)>,
    pub(super) posted: Arc<Notify>,

    attack: Attack,
    switches: Switches,
    monitor: Monitor,
    eras: watch::Receiver<Eras>,
    clock: Box<dyn Fn() -> SystemTime + Send>,
    informants: Vec<mpsc::Sender<Query>>,
}

impl Cheat {
    /// Whether to take the chance that `key` names. Cheats with one share take the same chances.
    pub fn strikes(&self, key: impl BorshSerialize) -> bool {
        ((self.dice("strike", key) >> 11) as f64) < self.share * (1u64 << 53) as f64
    }

    /// One of `choices`, always the same for one `key`.
    pub fn pick<T: Copy>(&self, key: impl BorshSerialize, choices: &[T]) -> T {
        choices[(self.dice("pick", key) % choices.len() as u64) as usize]
    }

    /// Takes some guardians out of `all` and returns them: at least one, the same for one `key`.
    pub fn divide(&self, key: impl BorshSerialize, all: &mut Vec<GuardianId>) -> Vec<GuardianId> {
        let (dice, sure) = (self.dice("divide", &key), self.pick(&key, &self.others()));
        all.extract_if(.., |guardian| *guardian == sure || dice >> guardian.0 & 1 == 1).collect()
    }

    /// Counts a deed of the attack whose turn it is.
    pub fn did(&self, deed: &'static str) {
        self.did_many(deed, 1);
    }

    /// Counts a deed so many times.
    pub fn did_many(&self, deed: &'static str, times: usize) {
        if times > 0 {
            self.switches.count(self.attack, deed, times as u64);
        }
    }

    /// The next of the valid redemptions that the cheat was given, while they last.
    pub fn next_redemption(&self) -> Option<Request> {
        self.switches.next_redemption()
    }

    /// Counts a deed that tells a client something false for certain.
    pub fn lied(&self, deed: &'static str) {
        self.switches.first_lie.get_or_init(|| self.now());
        self.did(deed);
    }

    pub fn others(&self) -> Vec<GuardianId> {
        self.federation.guardian_ids().filter(|guardian| *guardian != self.me).collect()
    }

    /// What the guardian would put on a bulletin now.
    pub fn header(&self) -> Header {
        Header { guardian: self.me, mark: self.monitor.status().mark }
    }

    pub fn now(&self) -> SystemTime {
        (self.clock)()
    }

    /// Sends a letter that no attacker gets to see.
    pub fn post(&mut self, letter: Letter) {
        self.post_after(Duration::ZERO, letter);
    }

    pub fn post_after(&mut self, delay: Duration, letter: Letter) {
        if self.letters.len() < LETTERS_MAX {
            self.letters.push((self.now() + delay, letter));
            self.posted.notify_one();
        }
    }

    /// Puts `query` to every other guardian, as any client could.
    pub fn ask(&self, query: &Query) {
        for guardian in self.others() {
            let _ = self.informants[guardian.index()].try_send(query.clone());
        }
    }

    pub(super) fn new<R>(
        mut context: impl Runtime,
        setup: &Setup<R>,
        switches: Switches,
        informants: Vec<mpsc::Sender<Query>>,
    ) -> Result<Self, Error> {
        let Setup { federation, keys, .. } = setup;
        let guardians = federation.guardians().iter();
        let roster = guardians.map(|it| keys::to_peer(&it.identity));
        let roster: Vec<_> = roster.collect::<Result<_, _>>()?;
        let (domain, signer) = (vote_domain(&federation.id().0), keys::signer(&keys.identity));
        let scheme = Scheme::signer(&domain, Set::from_iter_dedup(roster.clone()), signer.clone());
        Ok(Self {
            federation: federation.clone(),
            keys: keys.clone(),
            me: federation.find(&keys.identity.public()).ok_or(Error::ForeignKeys)?,
            scheme: scheme.ok_or(Error::ForeignKeys)?,
            timing: setup.timing,
            share: 0.0,
            rng: ChaCha8Rng::from_rng(&mut context),
            is_leading: false,
            let_out: Default::default(),
            roster,
            era_tag: Vec::new(),
            lanes: Lanes::new(signer),
            letters: Vec::new(),
            posted: Arc::default(),
            attack: Attack::ALL[0],
            switches,
            monitor: setup.controls.monitor().clone(),
            eras: setup.controls.eras.subscribe(),
            clock: Box::new(move || context.current()),
            informants,
        })
    }

    pub(super) fn orders(&self) -> Orders {
        self.switches.orders()
    }

    pub(super) fn begin_turn(&mut self, attack: Attack, share: f64) {
        (self.attack, self.share) = (attack, share);
    }

    pub(super) fn note_leader(&mut self) {
        self.is_leading = self.monitor.status().leader == Some(self.me);
    }

    /// Votes count only in their era, which the guardian inside makes known once it runs.
    pub(super) fn note_era(&mut self) {
        if self.eras.has_changed().unwrap_or(false) {
            let namespace = self.eras.borrow_and_update().current().namespace(self.federation.id());
            let (roster, signer) =
                (Set::from_iter_dedup(self.roster.clone()), keys::signer(&self.keys.identity));
            let scheme = Scheme::signer(&vote_domain(&namespace), roster, signer);
            self.scheme = scheme.expect("it was on this roster at its start");
        }
    }

    fn dice(&self, purpose: &str, key: impl BorshSerialize) -> u64 {
        let digest = hash("harbormint/testkit/dice", &(self.attack, purpose, key));
        u64::from_le_bytes(digest.0.as_chunks().0[0])
    }
}
