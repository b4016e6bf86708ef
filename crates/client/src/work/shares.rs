//! From shares to signatures, and to proof against whoever gave a wrong one. No clock and no I/O.
//!
//! [`combine`] interpolates t shares unchecked, and verifies the results together. [`cross_check`]
//! later tests that all the shares lie on one polynomial, which takes no pairing. It sees what
//! `combine` cannot: a wrong share that came late, or two whose errors cancel.
//!
//! Either one, on a failure, looks for a single bad output and checks only its shares one by one.
//! That names a liar, whose other shares are then left out unchecked. So a batch is searched at most
//! once for each liar, however many lies it holds.

use std::{collections::BTreeMap, sync::Arc, time::SystemTime};

use harbormint_crypto::bls::{
    self, BlindedMessage, Combined, Combiner, Divisor, EncodedPoint, Parity,
};
use harbormint_protocol::{Federation, GuardianId, Keyset, Proof, RequestId, Statement, Summary};
use rand_core::CryptoRng;

use crate::{evidence::Said, set::Set};

/// The shares that have come for an accepted request.
pub struct Gathered {
    pub id: RequestId,
    pub summary: Arc<Summary>,
    /// In the order of their arrival.
    pub offers: Vec<Arc<Offer>>,
}

/// One guardian's `Divided` shares, as many as the request has outputs.
pub struct Offer {
    pub said: Said,
}

pub enum Combination {
    /// Every one is verified.
    Signed(Vec<EncodedPoint>),
    /// Without the liars, there are fewer than t shares.
    Lacking,
    /// Good shares make a bad signature. The keys are no sharing, or more than f guardians cheat.
    Impossible,
}

/// The liars found in one batch.
#[derive(Default)]
pub struct Lies {
    pub liars: Set,
    /// Each with the time at which the lie arrived.
    pub proofs: Vec<(Proof, SystemTime)>,
}

/// Makes and verifies each request's signatures. Shares by `banned` guardians are used last.
pub fn combine(
    federation: &Federation,
    batch: &[Gathered],
    banned: Set,
    rng: &mut impl CryptoRng,
) -> (Vec<(RequestId, Combination)>, Lies) {
    let mut lies = Lies::default();
    let drafts = Draft::all(federation, batch, banned, &mut lies).into_iter();
    // A known liar's shares are verified apart, so that they cannot spoil anyone else's batch.
    let (mut trusted, mut suspect): (Vec<_>, Vec<_>) =
        drafts.partition(|draft| draft.signers.without(banned) == draft.signers);
    for drafts in [&mut trusted, &mut suspect] {
        loop {
            for draft in drafts.iter_mut().filter(|draft| !draft.signers.is_empty()) {
                if draft.signers.without(lies.liars) != draft.signers {
                    draft.interpolate(federation, banned, &mut lies);
                }
            }
            let Some((index, output)) = find_one_invalid(federation, drafts, rng) else { break };
            let draft = &mut drafts[index];
            lies.blame(federation, draft.gathered, output);
            if draft.signers.without(lies.liars) == draft.signers {
                draft.give_up(Combination::Impossible);
            }
        }
    }
    let drafts = trusted.into_iter().chain(suspect);
    (drafts.map(Draft::finish).collect(), lies)
}

/// Checks each request's shares against each other, but for those by `banned` guardians.
pub fn cross_check(federation: &Federation, batch: &[Gathered], banned: Set) -> Lies {
    let mut lies = Lies { liars: banned, proofs: Vec::new() };
    let parity = |signers: &[u8]| Parity::new(signers, federation.n(), federation.t());
    let groups = by_signers(batch, |gathered| gathered.offers_without(banned)).into_iter();
    let doubtful = groups.filter(|(signers, group)| {
        parity(signers).is_none_or(|parity| parity.first_failure(&group.shares).is_some())
    });
    for gathered in doubtful.flat_map(|(_, group)| group.requests) {
        loop {
            let offers = gathered.offers_without(lies.liars);
            let Some(parity) = parity(&signers(&offers)) else { break };
            let bad_output = parity.first_failure(&Vec::from_iter(by_output(&offers)));
            if !bad_output.is_some_and(|output| lies.blame(federation, gathered, output)) {
                break;
            }
        }
    }
    lies
}

impl Offer {
    pub fn new(said: Said) -> Self {
        Self { said }
    }

    pub fn guardian(&self) -> GuardianId {
        self.said.guardian()
    }

    fn encoded(&self) -> &[EncodedPoint] {
        match self.said.statement() {
            Statement::Divided(shares) => &shares.shares,
            _ => unreachable!("an offer is made of shares"),
        }
    }
}

impl Gathered {
    /// In the order of the roster.
    fn offers_without(&self, liars: Set) -> Vec<&Offer> {
        let mut offers: Vec<_> = self.offers.iter().map(Arc::as_ref).collect();
        offers.retain(|offer| !liars.contains(offer.guardian()));
        offers.sort_by_key(|offer| offer.guardian());
        offers
    }

    /// Up to t offers. The roster's first are taken, so that many requests have the same signers.
    fn choose(&self, federation: &Federation, banned: Set, liars: Set) -> Vec<&Offer> {
        let mut offers = self.offers_without(liars);
        offers.sort_by_key(|offer| banned.contains(offer.guardian()));
        offers.truncate(federation.t());
        offers
    }

    fn keyset<'a>(&self, federation: &'a Federation) -> &'a Keyset {
        federation
            .once_known_keyset(self.summary.terms.keyset)
            .expect("checked when the call was made")
    }
}

impl Lies {
    /// Verifies each share of one output. Returns whether that named a new liar.
    fn blame(&mut self, federation: &Federation, gathered: &Gathered, index: usize) -> bool {
        let output = gathered.summary.terms.outputs[index];
        let Some(blinded) = BlindedMessage::decode(&output.blinded) else { return false };
        let before = self.liars;
        for offer in gathered.offers_without(before) {
            let (keyset, divisor) = (gathered.summary.terms.keyset, Divisor::new(federation.n()));
            let key = federation.share_key(keyset, output.denomination, offer.guardian());
            if key.is_some_and(|it| !it.verify_divided(divisor, &blinded, &offer.encoded()[index]))
            {
                let (lie, summary) =
                    (offer.said.attested.clone(), Summary::clone(&gathered.summary));
                let proof = Proof::BadShare { lie, summary, output: index as u16 };
                self.proofs.push((proof, offer.said.at));
                self.liars.insert(offer.guardian());
            }
        }
        self.liars != before
    }
}

/// One request's signatures, yet to be verified.
struct Draft<'a> {
    gathered: &'a Gathered,
    /// Whose shares went into `signatures`.
    signers: Set,
    /// Or why there are none.
    signatures: Result<Vec<Combined>, Combination>,
}

impl<'a> Draft<'a> {
    /// Interpolates at once for all requests with the same signers, since long lists are faster.
    fn all(
        federation: &Federation,
        batch: &'a [Gathered],
        banned: Set,
        lies: &mut Lies,
    ) -> Vec<Self> {
        let mut drafts = Vec::new();
        let choose = |gathered: &'a Gathered| gathered.choose(federation, banned, Set::default());
        for (signers, group) in by_signers(batch, choose) {
            let mut sums = combine_rows(&signers, &group.shares, federation.n()).into_iter();
            for gathered in group.requests {
                let outputs = &gathered.summary.terms.outputs;
                let own: Vec<_> = sums.by_ref().take(outputs.len()).collect();
                let is_whole = signers.len() == federation.t();
                let signatures = own.into_iter().collect::<Option<Vec<_>>>().filter(|_| is_whole);

                let mut draft = Self {
                    gathered,
                    signers: signers.iter().copied().map(GuardianId).collect(),
                    signatures: Err(Combination::Impossible),
                };
                match signatures {
                    Some(signatures) => draft.signatures = Ok(signatures),
                    None => draft.interpolate(federation, banned, lies),
                }
                drafts.push(draft);
            }
        }
        drafts
    }

    /// Interpolates for this request alone, and names any liar who is in the way.
    fn interpolate(&mut self, federation: &Federation, banned: Set, lies: &mut Lies) {
        loop {
            let offers = self.gathered.choose(federation, banned, lies.liars);
            if offers.len() < federation.t() {
                return self.give_up(Combination::Lacking);
            }
            match interpolate(&offers, federation.n()) {
                Ok(signatures) => {
                    self.signers = offers.iter().map(|offer| offer.guardian()).collect();
                    self.signatures = Ok(signatures);
                    return;
                }
                Err(output) if lies.blame(federation, self.gathered, output) => {}
                Err(_) => return self.give_up(Combination::Impossible),
            }
        }
    }

    fn give_up(&mut self, why: Combination) {
        (self.signers, self.signatures) = (Set::default(), Err(why));
    }

    fn finish(self) -> (RequestId, Combination) {
        let signed = |all: Vec<_>| Combination::Signed(all.iter().map(Combined::encode).collect());
        (self.gathered.id, self.signatures.map_or_else(|why| why, signed))
    }
}

/// Requests with shares by the same guardians.
#[derive(Default)]
struct Group<'a> {
    requests: Vec<&'a Gathered>,
    /// [`by_output`] of each in turn.
    shares: Vec<EncodedPoint>,
}

/// Sorts requests by whose offers are chosen.
fn by_signers<'a>(
    batch: &'a [Gathered],
    choose: impl Fn(&'a Gathered) -> Vec<&'a Offer>,
) -> BTreeMap<Vec<u8>, Group<'a>> {
    let mut groups = BTreeMap::<_, Group>::new();
    for gathered in batch {
        let offers = choose(gathered);
        let group = groups.entry(signers(&offers)).or_default();
        group.requests.push(gathered);
        group.shares.extend(by_output(&offers));
    }
    groups
}

/// The signature on each output, or the index of an output whose shares make no valid point.
fn interpolate(offers: &[&Offer], n: usize) -> Result<Vec<Combined>, usize> {
    let shares: Vec<_> = by_output(offers).collect();
    let numbered = combine_rows(&signers(offers), &shares, n).into_iter().enumerate();
    numbered.map(|(index, signature)| signature.ok_or(index)).collect()
}

fn combine_rows(signers: &[u8], shares: &[EncodedPoint], n: usize) -> Vec<Option<Combined>> {
    let combiner = Combiner::for_divided(signers, n, Divisor::new(n));
    combiner.map_or_else(Vec::new, |combiner| combiner.combine_rows(shares))
}

fn signers(offers: &[&Offer]) -> Vec<u8> {
    offers.iter().map(|offer| offer.guardian().0).collect()
}

/// All shares of the first output, then of the second, and so on.
fn by_output<'a>(offers: &[&'a Offer]) -> impl Iterator<Item = EncodedPoint> + use<'a> {
    let columns: Vec<_> = offers.iter().map(|offer| offer.encoded()).collect();
    let outputs = columns.first().map_or(0, |column| column.len());
    let width = columns.len();
    (0..outputs * width).map(move |index| columns[index % width][index / width])
}

/// The draft and the output of one signature that does not verify, if there is any.
fn find_one_invalid(
    federation: &Federation,
    drafts: &[Draft],
    rng: &mut impl CryptoRng,
) -> Option<(usize, usize)> {
    let (mut places, mut items) = (Vec::new(), Vec::new());
    for (index, draft) in drafts.iter().enumerate() {
        let Ok(signatures) = &draft.signatures else { continue };
        let keyset = draft.gathered.keyset(federation);
        for (output, wanted) in draft.gathered.summary.terms.outputs.iter().enumerate() {
            let key = keyset.mint_key(wanted.denomination);
            places.push((index, output));
            // The request has a receipt, so honest guardians have checked its points.
            items.push((key, &wanted.blinded, &signatures[output]));
        }
    }
    if items.is_empty() || bls::all_valid_combined(&items, rng) {
        return None;
    }
    let (mut start, mut end) = (0, items.len());
    while end - start > 1 {
        let middle = start.midpoint(end);
        if bls::all_valid_combined(&items[start..middle], rng) {
            start = middle;
        } else {
            end = middle;
        }
    }
    Some(places[start])
}
