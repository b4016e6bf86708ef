//! The federation file: who the guardians are and which keys they hold. A wallet trusts nothing else.

use std::{
    collections::BTreeSet,
    fmt, mem,
    sync::{
        Arc, PoisonError, RwLock,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
};

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::{Committee, bls, byte_array, ed25519};
use serde::{Deserialize, Serialize};

use crate::{
    Account, Chain, Change, Denomination, Digest, Eras, Followed, Handovers, Invite, Keyset,
    KeysetId, KeysetSpec, LedgerHead, Link, NoteFee, Seating, SeatingLoss, ShownReceipt, Unit,
    hash,
    keysets::Keysets,
    limits::{
        EPOCH_BATCH_BYTES_MAX, GUARDIANS_MAX, GUARDIANS_MIN, MOVES_MAX, NOTE_FEE_MAX,
        SEGMENT_ENTRIES_MAX,
    },
    roster::{FOUNDERS, RosterIndex, Rosters},
    unit::{self, CODE_LEN_MAX, DECIMALS_MAX},
};

/// A federation file that has been checked, and the amendments that this program has learnt of since.
///
/// Its serde form is the file alone. All who share one see each amendment that it [follows](Self::follow).
/// A clone goes its own way.
#[derive(Serialize, Deserialize)]
#[serde(try_from = "File", into = "File")]
pub struct Federation {
    id: FederationId,
    file: Arc<File>,
    learnt: Arc<Learnt>,
    view: View,
}

/// Which roster's word counts.
#[derive(Clone, Copy)]
enum View {
    Newest,
    /// See [`Federation::under_each_roster`].
    Roster(RosterIndex),
    /// The newest that this one has sized. See [`Federation::at_this_size`].
    Size(RosterIndex),
}

/// What changes after the founding.
struct Learnt {
    keysets: Keysets,
    rosters: Rosters,
    /// The one whose word counts. It changes only under the lock of `amendments`.
    roster: AtomicUsize,
    /// Those that it has last [entered](Federation::enter).
    eras: RwLock<Option<Eras>>,
    amendments: RwLock<Arc<Chain>>,
    /// Of the seatings in `amendments`. They change only under its lock.
    handovers: RwLock<Arc<Handovers>>,
    /// The [`Chain::era_min`] of `amendments`, for readers who cannot wait while a keyset is checked.
    era_min: AtomicUsize,
    /// The ids of the amendments that [`Self::rely_on`] has taken back.
    dropped: RwLock<BTreeSet<Digest>>,
    /// The reserves that operators have named. They take over before the amendment that says so.
    successors: RwLock<Vec<ReserveInfo>>,
    /// See [`Federation::hold_receipt`].
    receipt: RwLock<Option<ShownReceipt>>,
}

/// A federation file from a stranger, of which only the form has been read.
#[derive(Deserialize)]
pub struct UncheckedFederation(File);

byte_array! {
    /// Names a federation. It covers the roster, the rules and the founding keyset. It leaves out
    /// addresses and later keysets, so it does not vouch for a file: the fingerprint does.
    pub struct FederationId([u8; 32]);
}

/// What the guardians agree on before the ceremony makes their keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Charter {
    /// What members call the mint.
    pub name: String,
    /// The roster, sorted by identity key.
    pub guardians: Vec<Guardian>,
    /// Where the backing asset is kept.
    pub reserve: ReserveInfo,
    /// When epochs end.
    pub epochs: EpochRules,
    /// What each new note of the founding keyset costs.
    pub note_fee: NoteFee,
    /// What amounts are counted in. Without one, they are plain whole numbers.
    #[borsh(serialize_with = "unit::encode_if_some")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unit: Option<Unit>,
}

/// One guardian, as the public knows it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Guardian {
    /// The organization that runs it.
    pub name: String,
    /// Signs its votes and statements, and authenticates its connections.
    pub identity: ed25519::PublicKey,
    /// `host:port` for the other guardians.
    pub peer_address: String,
    /// `host:port` for gateways and wallets.
    pub client_address: String,
    /// Where it serves its status and this file over HTTP.
    pub url: String,
}

/// The ledger that holds the backing asset.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReserveInfo {
    /// Signs what the reserve says.
    pub identity: ed25519::PublicKey,
    /// Its HTTP API.
    pub url: String,
}

/// When an epoch ends and a segment is sealed. Checkpoints match only if all guardians agree.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct EpochRules {
    /// An epoch ends with the block that brings it to this many blocks,
    pub blocks_max: u64,
    /// or to this many bytes of batches.
    pub batch_bytes_max: u64,
    /// At an epoch's end, a tail of at least this many entries is sealed into a segment.
    pub segment_entries_min: u64,
}

/// A guardian's place in the roster, from 0. Its key shares are evaluated at this number plus one.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct GuardianId(pub u8);

/// Why a federation file cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum FederationError {
    #[error("a federation has {GUARDIANS_MIN} to {GUARDIANS_MAX} guardians, not {0}")]
    Size(usize),
    #[error("the guardians must have different identity keys, in ascending order")]
    Roster,
    #[error("a federation needs a keyset, with a valid key for each denomination and guardian")]
    Keyset,
    #[error("two denominations have one key, so a note of either would pass for the other")]
    RepeatedKey,
    #[error(
        "an epoch takes at least 1 block and 1 to {EPOCH_BATCH_BYTES_MAX} bytes, \
         and a segment 1 to {SEGMENT_ENTRIES_MAX} entries"
    )]
    Epochs,
    #[error("the fee for a note may be at most {NOTE_FEE_MAX}")]
    Fee,
    #[error(
        "a unit is 1 to {CODE_LEN_MAX} letters, such as EUR, with at most {DECIMALS_MAX} decimals"
    )]
    Unit,
    #[error("the file is for protocol version {0}, and this program speaks version {VERSION}")]
    Version(u32),
}

const VERSION: u32 = 1;

#[derive(Clone, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(deserialize_with = "known_version")]
    version: u32,
    charter: Charter,
    keysets: Vec<KeysetSpec>,
    /// Each guardian that has moved, as it was before. The latest move comes first. No hash covers
    /// these: they lead back to the files that older invites pin.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    former: Vec<Guardian>,
}

impl Federation {
    /// Checks and joins the two halves of a federation file.
    pub fn new(charter: Charter, keysets: Vec<KeysetSpec>) -> Result<Self, FederationError> {
        File { version: VERSION, charter, keysets, former: Vec::new() }.try_into()
    }

    /// The file after `guardian` has moved to these addresses, if it is on the roster.
    pub fn after_move(self, guardian: Guardian) -> Option<Self> {
        let mut file = File::clone(&self.file);
        let was = file.relist(guardian.clone())?;
        if was != guardian {
            file.former.insert(0, was);
            file.former.truncate(MOVES_MAX);
        }
        Some(self.copy_with(file.into()))
    }

    /// The file with this fingerprint, if it is this one or this one before some moves.
    pub fn pinned_by(self, fingerprint: Digest) -> Option<Self> {
        Some(self.copy_with(File::clone(&self.file).pinned_by(fingerprint)?.into()))
    }

    /// Unlike a clone, it goes on learning all that this one does.
    pub fn share(&self) -> Self {
        Self { file: self.file.clone(), learnt: self.learnt.clone(), ..*self }
    }

    /// A clone that has followed the verified `chain` in place of this one's amendments, and has entered no era.
    pub fn with_amendments(&self, chain: &Chain) -> Self {
        let other = Self { view: View::Newest, ..self.clone() };
        *other.learnt.eras.write().unwrap_or_else(PoisonError::into_inner) = None;
        other.rely_on(chain);
        other.take_amended_roster(&other.after_chain(chain));
        other
    }

    /// A clone whose file has other addresses, or the same.
    fn copy_with(&self, file: Arc<File>) -> Self {
        // The lock keeps the keysets, the roster and the chain in step.
        let chain = self.learnt.amendments.read().unwrap_or_else(PoisonError::into_inner);
        let learnt = Learnt {
            keysets: self.learnt.keysets.clone(),
            rosters: self.learnt.rosters.copy(&file.charter.guardians),
            roster: self.learnt.roster.load(SeqCst).into(),
            eras: self.entered_eras().into(),
            amendments: RwLock::new(chain.clone()),
            handovers: self.handovers().into(),
            era_min: chain.era_min().into(),
            dropped: RwLock::default(),
            successors: RwLock::new(self.successors()),
            receipt: RwLock::default(),
        };
        Self { file, learnt: learnt.into(), ..*self }
    }

    /// The name that every request and statement is bound to.
    pub fn id(&self) -> FederationId {
        self.id
    }

    /// The hash of the whole file, addresses included, which an invite code pins.
    pub fn fingerprint(&self) -> Digest {
        self.file.fingerprint()
    }

    /// The amendments that it has followed.
    pub fn amendments(&self) -> Arc<Chain> {
        self.learnt.amendments.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Takes each of `links` that comes next and is valid. It never takes one back.
    pub fn follow(&self, links: &[Link]) {
        let mut chain = self.learnt.amendments.write().unwrap_or_else(PoisonError::into_inner);
        let (mut head, mut signers) = (chain.head(self.id), self.after_chain(&chain));
        for link in links {
            if link.amendment.previous == head
                && link.verify(&signers)
                && let Some(next) = signers.after_link(link)
                && next.add_keys(link, &chain.0)
            {
                (head, signers) = (link.amendment.id(), next);
                Arc::make_mut(&mut chain).0.push(link.clone());
            }
        }
        self.learnt.era_min.store(chain.era_min(), SeqCst);
        self.take_amended_roster(&signers);
    }

    /// Replaces its amendments and their keysets with a ledger's, which lacks any that a signed restart has lost.
    ///
    /// Returns whether they were others.
    pub fn rely_on(&self, ledger: &Chain) -> bool {
        let mut chain = self.learnt.amendments.write().unwrap_or_else(PoisonError::into_inner);
        let is_other = chain.head(self.id) != ledger.head(self.id);
        if is_other {
            let announced = Vec::from_iter(ledger.announced().map(KeysetSpec::id));
            let lost = chain.announced().map(KeysetSpec::id).filter(|id| !announced.contains(id));
            lost.for_each(|id| self.learnt.keysets.lose(id));
            // A keyset that is here already is refused as a repeat, and stays.
            let mut signers = self.under(FOUNDERS);
            for (count, link) in ledger.0.iter().enumerate() {
                signers = signers.after_link(link).unwrap_or(signers);
                signers.add_keys(link, &ledger.0[..count]);
            }
            let ids = chain.0.iter().map(|link| link.amendment.id());
            let mut dropped = self.learnt.dropped.write().unwrap_or_else(PoisonError::into_inner);
            dropped.extend(ids.filter(|id| !ledger.passes(self.id, *id)));
            // A seating may have been made again, in another era.
            *self.learnt.handovers.write().unwrap_or_else(PoisonError::into_inner) = Arc::default();
            self.learnt.era_min.store(ledger.era_min(), SeqCst);
            *chain = Arc::new(ledger.clone());
            self.take_amended_roster(&self.after_chain(ledger));
        }
        is_other
    }

    /// Notes a receipt that this program must go on being able to show. A client then drops no links
    /// without which that cannot be checked, until operators have written it off.
    pub fn hold_receipt(&self, shown: ShownReceipt) {
        *self.learnt.receipt.write().unwrap_or_else(PoisonError::into_inner) = Some(shown);
    }

    /// The last one that it was given to [hold](Self::hold_receipt).
    pub fn held_receipt(&self) -> Option<ShownReceipt> {
        self.learnt.receipt.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Its links and their handovers, to be saved.
    pub fn followed(&self) -> Followed {
        let chain = self.learnt.amendments.read().unwrap_or_else(PoisonError::into_inner);
        Followed { chain: Chain::clone(&chain), handovers: Handovers::clone(&self.handovers()) }
    }

    /// Takes what an earlier run has [followed](Self::followed), as far as that is valid.
    pub fn resume(&self, saved: &Followed) {
        self.follow(&saved.chain.0);
        self.follow_handovers(saved.handovers.eras());
    }

    /// Whether what it has followed should replace what is `saved`, perhaps by another process: it is
    /// more, or it has taken back the last of those links.
    pub fn supersedes(&self, saved: &Followed) -> bool {
        let (chain, head) = (self.amendments(), saved.chain.head(self.id));
        let is_dropped =
            self.learnt.dropped.read().unwrap_or_else(PoisonError::into_inner).contains(&head);
        let has_more_handovers = self.handovers().roster_number() > saved.handovers.roster_number();
        chain.0.len() > saved.chain.0.len()
            || if chain.passes(self.id, head) { has_more_handovers } else { is_dropped }
    }

    /// Adds the keys that `link` brings into use, for this roster, which is the one after it. Returns
    /// false if it names a keyset that cannot be used.
    fn add_keys(&self, link: &Link, earlier: &[Link]) -> bool {
        let (keysets, size) = (&self.learnt.keysets, (self.sized_by(), self.n()));
        match &link.amendment.changes[..] {
            [Change::AnnounceKeyset(spec, fee)] => keysets.add(spec, *fee, size).is_ok(),
            [Change::SeatGuardian(seating)] if seating.resizes() => {
                let amendments = earlier.iter().rev().map(|it| &it.amendment);
                for since_the_order in amendments.take_while(|it| it.rotation().is_none()) {
                    if let [Change::ReshareKeyset(id, spec)] = &since_the_order.changes[..] {
                        keysets.reshare(*id, spec, size);
                    }
                }
                true
            }
            [
                Change::ActivateKeyset(id)
                | Change::RetireBefore(id)
                | Change::ReshareKeyset(id, _),
            ] => self.keyset(*id).is_some(),
            _ => true,
        }
    }

    /// Whether an amendment could announce these keys: they are valid points, and all new.
    pub fn could_add(&self, spec: &KeysetSpec) -> bool {
        let keyset = self.learnt.keysets.check(spec, NoteFee::default(), self.n());
        keyset.is_ok_and(|it| it.has_only_keys())
    }

    /// The guardians, each at the first of its [`sites`](Self::sites).
    pub fn roster(&self) -> Vec<Guardian> {
        self.guardian_ids().map(|id| self.sites(id).swap_remove(0)).collect()
    }

    /// Where a guardian may be: where amendments have last moved it, and where it took its seat.
    ///
    /// Neither has a date, so whoever calls the guardian tries both.
    pub fn sites(&self, id: GuardianId) -> Vec<Guardian> {
        // A guardian may have been removed since the caller took its number.
        let listed = self.under_each_roster().find_map(|it| it.guardian(id).cloned());
        let Some(listed) = listed else { return Vec::new() };
        let amended = self.listing(&listed.identity).map(|(_, it)| it);
        amended.filter(|it| *it != listed).into_iter().chain([listed]).collect()
    }

    /// The [`sites`](Self::sites) of all guardians.
    pub fn all_sites(&self) -> Vec<Guardian> {
        self.guardian_ids().flat_map(|id| self.sites(id)).collect()
    }

    /// Calls a guardian of the roster at each of its [`sites`](Self::sites) in turn, until a call
    /// succeeds. Otherwise the error is that of the first.
    pub async fn reach<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        id: GuardianId,
        mut call: impl FnMut(Guardian) -> F,
    ) -> Result<T, E> {
        let mut failure = None;
        for site in self.sites(id) {
            match call(site).await {
                Ok(answer) => return Ok(answer),
                Err(error) => failure = failure.or(Some(error)),
            }
        }
        Err(failure.expect("a guardian of the roster has a site"))
    }

    /// Where the reserve is now.
    pub fn reserve_url(&self) -> String {
        let amended =
            || self.amendments().reserve_url().unwrap_or(&self.charter().reserve.url).into();
        self.unamended_successor().map_or_else(amended, |it| it.url)
    }

    /// The key that the reserve signs with now.
    pub fn reserve_identity(&self) -> ed25519::PublicKey {
        let amended = || self.amendments().reserve_identity(self);
        self.unamended_successor().map_or_else(amended, |it| it.identity)
    }

    /// The keys of all the reserves that the mint has had. Its lanes may hold the word of any.
    pub fn reserve_identities(&self) -> Vec<ed25519::PublicKey> {
        let mut all = vec![self.charter().reserve.identity];
        all.extend(self.successors().iter().map(|it| it.identity));
        all.extend(self.amendments().reserve_identities());
        all
    }

    /// What [`Self::follow_successors`] has taken.
    pub fn successors(&self) -> Vec<ReserveInfo> {
        self.learnt.successors.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Takes the [successors](crate::Eras::successors) of verified eras. It never takes one back.
    pub fn follow_successors(&self, named: Vec<ReserveInfo>) {
        let mut known = self.learnt.successors.write().unwrap_or_else(PoisonError::into_inner);
        if named.len() > known.len() {
            *known = named;
        }
    }

    fn unamended_successor(&self) -> Option<ReserveInfo> {
        let last = self.successors().pop()?;
        self.amendments().reserve_identities().all(|it| it != last.identity).then_some(last)
    }

    /// Everything in the file but the keysets. Its addresses may have been amended.
    pub fn charter(&self) -> &Charter {
        &self.file.charter
    }

    /// The keysets as the file has them.
    pub fn keyset_specs(&self) -> &[KeysetSpec] {
        &self.file.keysets
    }

    /// The seats and their thresholds.
    pub fn committee(&self) -> Committee {
        Committee::of(self.n())
    }

    /// The number of guardians.
    pub fn n(&self) -> usize {
        self.guardians().len()
    }

    /// How many guardians may crash or cheat.
    pub fn f(&self) -> usize {
        self.committee().faults()
    }

    /// How many guardians it takes to issue a note, sign a receipt or pay out.
    pub fn t(&self) -> usize {
        self.committee().quorum()
    }

    /// How many unpaid payouts the ledger takes from one guardian's lane.
    pub fn unpaid_per_lane_max(&self) -> usize {
        crate::limits::UNPAID_MAX / self.n()
    }

    /// Every guardian's number, in order.
    pub fn guardian_ids(&self) -> impl Iterator<Item = GuardianId> + Clone + use<> {
        (0..self.n() as u8).map(GuardianId)
    }

    /// The guardian with this number, if there is one.
    pub fn guardian(&self, id: GuardianId) -> Option<&Guardian> {
        self.guardians().get(id.index())
    }

    /// The keyset with this name, if there is one.
    pub fn keyset(&self, id: KeysetId) -> Option<&Keyset> {
        self.learnt.keysets.get(id)
    }

    /// The same, even if [`rely_on`](Self::rely_on) has dropped it, so that work that has begun can end.
    pub fn once_known_keyset(&self, id: KeysetId) -> Option<&Keyset> {
        self.learnt.keysets.once_known(id)
    }

    /// The key that checks a guardian's shares. It changes when a guardian is added or removed.
    pub fn share_key(
        &self,
        keyset: KeysetId,
        denomination: Denomination,
        guardian: GuardianId,
    ) -> Option<&bls::PublicKey> {
        self.learnt.keysets.shared(keyset, self.sized_by())?.share_key(denomination, guardian)
    }

    /// Whether these are `guardian`'s shares. One that signed with a false share would convict itself.
    pub fn are_shares(
        &self,
        keyset: KeysetId,
        guardian: GuardianId,
        shares: &[bls::SecretKey],
    ) -> bool {
        let keys = Denomination::all().map(|it| self.share_key(keyset, it, guardian));
        keys.map(|it| it.map(bls::PublicKey::encode))
            .eq(shares.iter().map(|it| Some(it.public().encode())))
    }

    /// Every keyset, oldest first.
    pub fn keysets(&self) -> impl Iterator<Item = &Keyset> {
        self.learnt.keysets.iter()
    }

    /// The keysets that are or have been active, oldest first.
    pub fn activated_keysets(&self) -> Vec<&Keyset> {
        let chain = self.amendments();
        let later = chain.activated().filter_map(|id| self.keyset(id));
        self.keysets().take(self.file.keysets.len()).chain(later).collect()
    }

    /// The keyset in which wallets ask for new notes.
    pub fn active_keyset(&self) -> &Keyset {
        self.activated_keysets().pop().expect("a federation has a keyset")
    }

    /// The mint's account at the reserve. No single key controls it.
    pub fn account(&self) -> Account {
        Account(self.id.0)
    }
}

/// Whose signatures count.
///
/// Guardians and the reserve change their roster with the era, and all others with the amendment.
impl Federation {
    /// The guardians, with the addresses at which they took their seats.
    pub fn guardians(&self) -> &[Guardian] {
        &self.learnt.rosters.get(self.roster_index()).guardians
    }

    /// How often the roster has changed.
    pub fn roster_number(&self) -> u32 {
        self.learnt.rosters.get(self.roster_index()).number
    }

    /// The seat of the guardian with this identity key.
    pub fn find(&self, identity: &ed25519::PublicKey) -> Option<GuardianId> {
        let index = self.guardians().iter().position(|it| it.identity == *identity)?;
        Some(GuardianId(index as u8))
    }

    /// For each seat, a number that its guardian keeps while others come and go.
    ///
    /// Founders have theirs from the file. A newcomer has that of the guardian that it has replaced,
    /// or else the next that was never used.
    pub fn join_numbers(&self) -> Vec<usize> {
        let rosters = &self.learnt.rosters;
        let all = Vec::from_iter(rosters.back_from(self.roster_index()).map(|it| rosters.get(it)));
        let mut numbers = Vec::from_iter(0..self.charter().guardians.len());
        let mut unused = numbers.len();
        for roster in all.into_iter().rev() {
            match &roster.origin {
                Some((_, Seating::Remove(seat))) => _ = numbers.remove(seat.index()),
                Some((_, Seating::Add(newcomer))) => {
                    let seat =
                        roster.guardians.partition_point(|it| it.identity < newcomer.identity);
                    numbers.insert(seat, unused);
                    unused += 1;
                }
                Some((_, Seating::Replace(..))) | None => {}
            }
        }
        numbers
    }

    /// The first seat and the latest addresses of a founder, or of a newcomer that operators have approved.
    pub fn listing(&self, identity: &ed25519::PublicKey) -> Option<(GuardianId, Guardian)> {
        self.amendments().listing(identity, &self.charter().guardians)
    }

    /// Whether a guardian has been added or removed since the founding.
    pub fn has_resized(&self) -> bool {
        self.sized_by() != FOUNDERS
    }

    /// What guardians sign their statements under: the id, until one of them is added or removed.
    ///
    /// Their shares then change. A share must not verify as of another size, where it would be a false one.
    pub fn statement_domain(&self) -> FederationId {
        match self.learnt.rosters.get(self.sized_by()).number {
            0 => self.id,
            number => FederationId(hash("harbormint/1/resized", &(self.id, number)).0),
        }
    }

    /// A view that follows replacements, and stays behind once a guardian is added or removed.
    ///
    /// It is for whatever keeps something for each guardian, and is made anew when it [is outgrown](Self::is_outgrown).
    pub fn at_this_size(&self) -> Self {
        Self { view: View::Size(self.sized_by()), ..self.share() }
    }

    /// Whether this view has stayed behind the adding or removing of a guardian.
    pub fn is_outgrown(&self) -> bool {
        self.sized_by() != self.learnt.rosters.get(self.learnt.roster.load(SeqCst)).sized_by
    }

    /// Whether the roster could change in this way.
    pub fn could_seat(&self, seating: &Seating) -> bool {
        self.learnt.rosters.preview(self.roster_index(), seating).is_some()
    }

    /// The mint with this roster, and then with each earlier one. The views are cheap.
    ///
    /// They are for what was signed in the past. Former guardians can still sign as an earlier roster.
    pub fn under_each_roster(&self) -> impl Iterator<Item = Self> {
        self.learnt.rosters.back_from(self.roster_index()).map(|it| self.under(it))
    }

    /// The one of those that has this number.
    pub fn under_roster(&self, number: u32) -> Option<Self> {
        self.under_each_roster().find(|it| it.roster_number() == number)
    }

    /// Takes the roster and the reserve of the newest era, if `eras` are valid. Amendments then no
    /// longer change its roster.
    pub fn enter(&self, eras: &Eras) -> bool {
        let Some(last) = eras.last_signers(self) else { return false };
        let _turn = self.learnt.amendments.write().unwrap_or_else(PoisonError::into_inner);
        *self.learnt.eras.write().unwrap_or_else(PoisonError::into_inner) = Some(eras.clone());
        self.learnt.roster.store(last.roster_index(), SeqCst);
        self.follow_successors(eras.successors());
        true
    }

    /// Those that it has last [entered](Self::enter).
    pub fn entered_eras(&self) -> Option<Eras> {
        self.learnt.eras.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Those that it has [followed](Self::follow_handovers).
    pub fn handovers(&self) -> Arc<Handovers> {
        self.learnt.handovers.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Takes the handovers of its seatings from `eras`, if those are valid and have more of them.
    pub fn follow_handovers(&self, eras: &Eras) {
        let chain = self.learnt.amendments.read().unwrap_or_else(PoisonError::into_inner);
        let Some(shown) = Handovers::of(eras, &chain, self) else { return };
        let mut known = self.learnt.handovers.write().unwrap_or_else(PoisonError::into_inner);
        if shown.roster_number() > known.roster_number() {
            *known = shown.into();
        }
    }

    /// Whether an answer with this mark can be today's. Disk images of the guardians who stayed in a
    /// replacement sign as validly as those do, but are short of its handover.
    pub fn is_current(&self, mark: &LedgerHead) -> bool {
        mark.era_number() as usize >= self.learnt.era_min.load(SeqCst)
            && self.handovers().are_reached_by(mark)
    }

    /// What a server's verified `eras` say of the seatings that its `chain` lacks. `None` if it has them all.
    pub fn seating_loss(&self, chain: &Chain, eras: &Eras) -> Option<SeatingLoss> {
        let ours = self.amendments();
        let kept = ours.0.iter().take_while(|it| chain.passes(self.id, it.amendment.id()));
        let kept = kept.filter_map(|it| it.amendment.seating()).count() as u32;
        (kept < ours.roster_number()).then(|| self.handovers().loss(kept, eras, self))
    }

    /// The mint with the roster that signs the next link of a verified `chain`.
    pub fn after_chain(&self, chain: &Chain) -> Self {
        self.after_seatings(chain.seatings())
    }

    /// The mint with the roster that verified `seatings` have made of the founders.
    pub(crate) fn after_seatings<'a>(&self, seatings: impl Iterator<Item = &'a Seating>) -> Self {
        seatings.fold(self.under(FOUNDERS), |then, it| then.after_seating(it).unwrap_or(then))
    }

    /// t guardians must have signed `seating`. `None` if the newcomer does not fit.
    pub(crate) fn after_seating(&self, seating: &Seating) -> Option<Self> {
        Some(self.under(self.learnt.rosters.after(self.roster_index(), seating)?))
    }

    /// Whether these are exactly t seats, in ascending order.
    pub(crate) fn is_quorum(&self, seats: &[GuardianId]) -> bool {
        seats.len() == self.t()
            && seats.is_sorted_by(|a, b| a < b)
            && seats.iter().all(|it| it.index() < self.n())
    }

    fn after_link(&self, link: &Link) -> Option<Self> {
        link.amendment.seating().map_or_else(|| Some(self.share()), |it| self.after_seating(it))
    }

    fn take_amended_roster(&self, amended: &Self) {
        if self.learnt.eras.read().unwrap_or_else(PoisonError::into_inner).is_none() {
            self.learnt.roster.store(amended.roster_index(), SeqCst);
        }
    }

    fn under(&self, roster: RosterIndex) -> Self {
        Self { view: View::Roster(roster), ..self.share() }
    }

    fn roster_index(&self) -> RosterIndex {
        let Learnt { rosters, roster: newest, .. } = &*self.learnt;
        match self.view {
            View::Newest => newest.load(SeqCst),
            View::Roster(index) => index,
            View::Size(first) => {
                let mut all = rosters.back_from(newest.load(SeqCst));
                all.find(|it| rosters.get(*it).sized_by == first).unwrap_or(first)
            }
        }
    }

    fn sized_by(&self) -> RosterIndex {
        self.learnt.rosters.get(self.roster_index()).sized_by
    }
}

impl Charter {
    /// Checks the roster and the rules.
    pub fn check(&self) -> Result<(), FederationError> {
        if !(GUARDIANS_MIN..=GUARDIANS_MAX).contains(&self.guardians.len()) {
            return Err(FederationError::Size(self.guardians.len()));
        }
        if !self.guardians.is_sorted_by(|a, b| a.identity < b.identity) {
            return Err(FederationError::Roster);
        }
        if self.note_fee.0.0 > NOTE_FEE_MAX {
            return Err(FederationError::Fee);
        }
        if self.unit.as_ref().is_some_and(|unit| !unit.is_valid()) {
            return Err(FederationError::Unit);
        }
        let EpochRules { blocks_max, batch_bytes_max, segment_entries_min } = self.epochs;
        let is_workable = blocks_max > 0
            && (1..=EPOCH_BATCH_BYTES_MAX).contains(&batch_bytes_max)
            && (1..=SEGMENT_ENTRIES_MAX).contains(&segment_entries_min);
        is_workable.then_some(()).ok_or(FederationError::Epochs)
    }

    /// How many guardians may crash or cheat.
    pub fn f(&self) -> usize {
        self.committee().faults()
    }

    /// How many guardians make a quorum. Any two quorums share an honest guardian.
    pub fn t(&self) -> usize {
        self.committee().quorum()
    }

    /// The seats and their thresholds.
    pub fn committee(&self) -> Committee {
        Committee::of(self.guardians.len())
    }

    /// The number of the guardian with this identity key.
    pub fn find(&self, identity: &ed25519::PublicKey) -> Option<GuardianId> {
        let index = self.guardians.iter().position(|guardian| guardian.identity == *identity)?;
        u8::try_from(index).ok().map(GuardianId)
    }
}

impl GuardianId {
    /// For indexing a list of guardians.
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl Default for EpochRules {
    /// About 20 seconds an epoch at 15,000 requests a second, of 1,900 bytes each.
    fn default() -> Self {
        Self { blocks_max: 4096, batch_bytes_max: 544 << 20, segment_entries_min: 1 << 20 }
    }
}

impl UncheckedFederation {
    /// [`Federation::pinned_by`]. The keys, which take seconds in a large file, are checked last.
    pub fn pinned_by(self, invite: &Invite) -> Option<Result<Federation, FederationError>> {
        self.0.pinned_by(invite.fingerprint).map(Federation::try_from)
    }
}

impl File {
    fn fingerprint(&self) -> Digest {
        hash("harbormint/1/federation-file", self)
    }

    fn pinned_by(mut self, fingerprint: Digest) -> Option<Self> {
        let mut former = mem::take(&mut self.former).into_iter().take(MOVES_MAX);
        while self.fingerprint() != fingerprint {
            self.relist(former.next()?)?;
        }
        Some(self)
    }

    /// Returns the entry that `guardian` replaces. Only addresses change, so the id does not.
    fn relist(&mut self, guardian: Guardian) -> Option<Guardian> {
        let is_it =
            |it: &&mut Guardian| it.identity == guardian.identity && it.name == guardian.name;
        let entry = self.charter.guardians.iter_mut().find(is_it)?;
        Some(mem::replace(entry, guardian))
    }
}

/// The version comes first in the file, so it is refused before any field that it may have changed.
fn known_version<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u32, D::Error> {
    match <u32 as Deserialize>::deserialize(deserializer)? {
        VERSION => Ok(VERSION),
        other => Err(serde::de::Error::custom(FederationError::Version(other))),
    }
}

impl TryFrom<File> for Federation {
    type Error = FederationError;

    fn try_from(file: File) -> Result<Self, FederationError> {
        let Charter { name, guardians, reserve, epochs, note_fee, unit } = &file.charter;
        file.charter.check()?;
        file.keysets.first().ok_or(FederationError::Keyset)?;
        let keysets = Keysets::default();
        let size = (FOUNDERS, guardians.len());
        file.keysets.iter().try_for_each(|spec| keysets.add(spec, *note_fee, size))?;
        keysets.iter().all(Keyset::has_only_keys).then_some(()).ok_or(FederationError::Keyset)?;

        let roster: Vec<_> = guardians.iter().map(|g| (&g.name, g.identity)).collect();
        let constitution = (name, roster, reserve.identity, epochs, note_fee, &file.keysets[..1]);
        let id = match unit {
            None => hash("harbormint/1/federation", &constitution),
            Some(unit) => hash("harbormint/1/federation", &(constitution, unit)),
        };
        let learnt = Learnt {
            keysets,
            rosters: Rosters::new(guardians),
            roster: FOUNDERS.into(),
            eras: RwLock::default(),
            amendments: RwLock::default(),
            handovers: RwLock::default(),
            era_min: AtomicUsize::default(),
            dropped: RwLock::default(),
            successors: RwLock::default(),
            receipt: RwLock::default(),
        };
        let (file, learnt) = (file.into(), learnt.into());
        Ok(Self { id: FederationId(id.0), file, learnt, view: View::Newest })
    }
}

impl Clone for Federation {
    fn clone(&self) -> Self {
        self.copy_with(self.file.clone())
    }
}

impl From<Federation> for File {
    fn from(federation: Federation) -> Self {
        Arc::unwrap_or_clone(federation.file)
    }
}

impl fmt::Debug for Federation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Federation").field("id", &self.id).finish_non_exhaustive()
    }
}

impl fmt::Display for GuardianId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
