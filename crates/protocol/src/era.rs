//! Eras: the runs of the consensus engine between signed restarts and changes of roster.

mod reversion;

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::{
    byte_array,
    ed25519::{PublicKey, Signature, SigningKey},
};

use crate::{
    Carried, Digest, Federation, FederationId, LedgerHead, Line, Motion, Position, ReserveInfo,
    Seating, hash,
};
pub use reversion::Reversion;
use reversion::standing;

/// How many positions a restart leaves out if it writes off lost receipts. No loss is that long.
const WRITTEN_OFF_POSITIONS: u64 = 1_000_000_000_000;

/// So many steps of the largest federation fit a message between guardians, with a final block.
const PART_STEPS: usize = 20;

impl Position {
    /// How many restarts before it have written off lost receipts.
    pub fn accepted_losses(self) -> u64 {
        self.0 / WRITTEN_OFF_POSITIONS
    }
}

/// How every head after a restart begins. The era's number follows.
const STAMP: [u8; 8] = *b"hmnt-era";

byte_array! {
    /// Names an era. It is a hash and no counter, since a restored guardian forgets what it counted.
    pub struct Era([u8; 32]);
}

/// Where a new era takes over from a sealed one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Restart {
    /// The sealed era.
    pub previous: Era,
    /// The height of the last block that counts in it. Any later block of that era is void.
    pub height: u64,
    /// That block's digest.
    pub block: Digest,
    /// The ledger after that block.
    pub ledger: LedgerHead,
    /// Whether receipts are known that this ledger lacks. Their positions are then never used
    /// again, so that a lost receipt can be told from one of the new era.
    pub writes_off: bool,
    /// The head of the reserve's amendments that are kept. The new era first takes in those that its
    /// ledger lacks, and the reserve drops any later ones. Or else the next amendment would be a rival.
    pub amendments: Option<Digest>,
}

/// The reserve that takes over from one whose key is lost.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Succession {
    /// The era that ends with the lost reserve.
    pub era: Era,
    /// The lost key.
    pub previous: PublicKey,
    /// The new key, which countersigns this step and the later ones.
    pub identity: PublicKey,
    /// The new reserve's HTTP API.
    pub url: Line,
}

/// A motion that was carried on the reserve's board.
///
/// Operators may change their minds, so two rival motions can each have t signatures. The reserve
/// countersigns only one that t approve at the same moment, and only one successor for each era.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Resolution {
    carried: Carried,
    countersignature: Signature,
}

/// Every seal, restart, handover and reversion of a mint, in their order. With the federation file, it proves the era.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Eras(pub(crate) Vec<Resolution>);

impl Era {
    /// The era in which every mint is founded.
    pub const FIRST: Self = Self([0; 32]);

    /// What votes are signed under in this era, so that they are void in every other.
    pub fn namespace(self, federation: FederationId) -> [u8; 32] {
        match self {
            Self::FIRST => federation.0,
            _ => hash("harbormint/1/era-namespace", &(federation, self)).0,
        }
    }
}

impl LedgerHead {
    /// How many restarts came before the change that led here.
    ///
    /// A restart can void the end of an era, so one position may have a head in each of two eras.
    /// What a guardian states under a head is true of that head's era, and need not be of another.
    pub fn era_number(&self) -> u32 {
        let number = self.head.0.strip_prefix(&STAMP).and_then(<[u8]>::first_chunk);
        number.map_or(0, |number| u32::from_le_bytes(*number))
    }

    /// The same, with the era's number written over the head's first bytes. Era 0 has no stamp,
    /// and a hash of that era that looks like one is changed, or it would convict whoever signs it.
    #[must_use]
    pub fn stamped(mut self, era_number: u32) -> Self {
        if era_number > 0 {
            let stamp = STAMP.into_iter().chain(era_number.to_le_bytes());
            self.head.0.iter_mut().zip(stamp).for_each(|(byte, new)| *byte = new);
        } else if self.head.0.starts_with(&STAMP) {
            self.head.0[0] ^= 1;
        }
        self
    }
}

impl Restart {
    /// The era that it begins.
    pub fn era(&self) -> Era {
        Era(hash("harbormint/1/era", self).0)
    }
}

/// `writes_off` is the lowest bit of a byte, whose next bit says whether `amendments` follows.
impl BorshSerialize for Restart {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = u8::from(self.writes_off) | u8::from(self.amendments.is_some()) << 1;
        (self.previous, self.height, self.block, self.ledger, flags).serialize(writer)?;
        self.amendments.map_or(Ok(()), |head| head.serialize(writer))
    }
}

impl BorshDeserialize for Restart {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (previous, height, block, ledger, flags) =
            <(_, _, _, _, u8)>::deserialize_reader(reader)?;
        let amendments = match flags >> 1 {
            0 => None,
            1 => Some(Digest::deserialize_reader(reader)?),
            _ => return Err(io::ErrorKind::InvalidData.into()),
        };
        Ok(Self { previous, height, block, ledger, writes_off: flags & 1 == 1, amendments })
    }
}

impl Resolution {
    /// The reserve that it names, if it names one.
    pub fn succession(&self) -> Option<&Succession> {
        if let Motion::ReplaceReserve(it) = &self.carried.motion { Some(it) } else { None }
    }

    /// Whether t operators have signed it, and the reserve whose key was `before` it, or its successor.
    pub(crate) fn is_signed(&self, federation: &Federation, before: PublicKey) -> bool {
        let message = message(federation.id(), &self.carried.motion);
        let reserve = self.succession().map_or(before, |it| it.identity);
        self.succession().is_none_or(|it| it.previous == before)
            && reserve.verify(&message, &self.countersignature)
            && self.carried.verify(federation)
    }

    /// Whether the roster and the reserve after the valid steps `earlier` have signed it.
    fn may_follow(&self, earlier: &[Self], federation: &Federation) -> bool {
        let signers = signers_after(earlier, federation);
        self.is_signed(&signers, reserve_after(earlier, federation))
            && self.carried.motion.seating().is_none_or(|it| signers.could_seat(it))
    }
}

impl Motion {
    /// The era that it ends, if it ends one.
    fn sealed_era(&self) -> Option<Era> {
        match self {
            Self::Seal(era) | Self::ReplaceReserve(Succession { era, .. }) => Some(*era),
            Self::Revert(reversion) => Some(reversion.era()),
            Self::Restart(_) | Self::Handover(..) | Self::Adopt(_) => None,
        }
    }

    /// The era that the mint is in after it, if that is another.
    fn next_era(&self) -> Option<Era> {
        if let Self::Revert(it) = self { Some(it.era()) } else { self.restart().map(Restart::era) }
    }

    /// Where the next era takes over, if it begins one.
    fn restart(&self) -> Option<&Restart> {
        if let Self::Restart(it) | Self::Handover(it, _) = self { Some(it) } else { None }
    }

    /// How the roster changes, if it is a handover.
    fn seating(&self) -> Option<&Seating> {
        if let Self::Handover(_, seating) = self { Some(seating) } else { None }
    }
}

impl Eras {
    /// The newest era.
    pub fn current(&self) -> Era {
        self.0.iter().rev().find_map(|it| it.carried.motion.next_era()).unwrap_or(Era::FIRST)
    }

    /// Whether the newest era has ended.
    pub fn is_sealed(&self) -> bool {
        self.motions().last().and_then(Motion::sealed_era).is_some()
    }

    /// The number of one of the approvals that carried the last step.
    pub fn last_approval_number(&self) -> Option<u64> {
        self.0.last()?.carried.approvals.first().map(|(_, number, _)| *number)
    }

    /// Whether `era` has been sealed, handed over or given up.
    pub fn has_ended(&self, era: Era) -> bool {
        let gives_up = |it: &Motion| matches!(it, Motion::Revert(it) if it.ended == era);
        self.motions().any(|it| it.sealed_era() == Some(era) || gives_up(it))
            || self.is_handed_over(era)
    }

    /// Whether `era` has ended because its ledger seated a newcomer. No applied block is then void.
    pub fn is_handed_over(&self, era: Era) -> bool {
        self.motions().any(|it| matches!(it, Motion::Handover(end, _) if end.previous == era))
    }

    /// The restart that began each era but the first, oldest first. A [`Reversion`] may have given some up.
    pub fn restarts(&self) -> impl Iterator<Item = &Restart> {
        self.motions().filter_map(Motion::restart)
    }

    /// The number of the roster that orders the block at `height`.
    pub fn roster_number_at(&self, height: u64) -> u32 {
        let standing = self.standing().into_iter();
        standing.filter(|it| it.seating.is_some() && it.restart.height < height).count() as u32
    }

    /// The number of the roster that signed the last restart which was no handover.
    pub(crate) fn last_restarted_roster(&self) -> Option<u32> {
        let standing = self.standing();
        let last = standing.iter().rposition(|it| it.seating.is_none())?;
        Some(standing[..last].iter().filter_map(|it| it.seating).count() as u32)
    }

    /// Whether a guardian has been added or removed at the block at `height`, or later.
    pub fn has_resized_since(&self, height: u64) -> bool {
        let mut standing = self.standing().into_iter();
        standing.any(|it| it.restart.height >= height && it.seating.is_some_and(Seating::resizes))
    }

    /// The steps that have replaced the reserve, oldest first.
    pub fn successions(&self) -> impl Iterator<Item = &Resolution> {
        self.0.iter().filter(|step| step.succession().is_some())
    }

    /// The reserves that those have named.
    pub fn successors(&self) -> Vec<ReserveInfo> {
        let named = self.0.iter().filter_map(Resolution::succession);
        named.map(|it| ReserveInfo { identity: it.identity, url: it.url.to_string() }).collect()
    }

    /// The key of the reserve that countersigns the next seal or restart.
    pub fn reserve(&self, federation: &Federation) -> PublicKey {
        reserve_after(&self.0, federation)
    }

    /// The number of the era that orders the block at `height`.
    pub fn number_at(&self, height: u64) -> u64 {
        let last = self.standing().into_iter().rfind(|it| it.restart.height < height);
        last.map_or(0, |it| it.number.into())
    }

    /// The position after which the era of the block at `height` begins.
    pub fn start_at(&self, height: u64) -> Position {
        self.start_of(self.number_at(height) as usize)
    }

    /// The same for the era with this number. It is past those that were given up, too.
    fn start_of(&self, number: usize) -> Position {
        self.restarts().take(number).fold(Position(0), |start, restart| {
            let gap = if restart.writes_off { WRITTEN_OFF_POSITIONS } else { 0 };
            Position(start.max(restart.ledger.position).0.saturating_add(gap))
        })
    }

    /// The position after which the newest era begins.
    pub fn start(&self) -> Position {
        self.start_at(u64::MAX)
    }

    /// The position up to which the operators have accepted that receipts may be lost.
    pub fn written_off(&self) -> Position {
        let last = self.restarts().enumerate().filter(|(_, it)| it.writes_off).last();
        last.map_or(Position(0), |(ended, _)| self.start_of(ended + 1))
    }

    /// Whether `motion` can be the next step. No restart goes back behind one that stands.
    pub fn allows(&self, motion: &Motion) -> bool {
        match motion {
            Motion::Restart(restart) | Motion::Handover(restart, _) => {
                (self.is_sealed() || motion.seating().is_some())
                    && restart.previous == self.current()
                    && self.beginning().is_none_or(|earlier| earlier.height <= restart.height)
                    && (!self.is_reverted() || restart.writes_off && motion.seating().is_none())
            }
            Motion::Revert(Reversion { ended, resumed }) => {
                *ended == self.current() && self.end_of(*resumed).is_some()
            }
            // No key comes back, so a key names its succession.
            Motion::ReplaceReserve(Succession { era, previous, identity, .. }) => {
                let mut earlier = self.0.iter().filter_map(Resolution::succession);
                *era == self.current()
                    && identity != previous
                    && earlier.all(|it| it.previous != *identity && it.identity != *identity)
            }
            _ => !self.is_sealed() && *motion == Motion::Seal(self.current()),
        }
    }

    /// Countersigns `carried` as the next step, if it can be that.
    pub fn resolve(
        mut self,
        reserve: &SigningKey,
        mint: FederationId,
        carried: Carried,
    ) -> Option<Self> {
        self.allows(&carried.motion).then(|| {
            let countersignature = reserve.sign(&message(mint, &carried.motion));
            self.0.push(Resolution { carried, countersignature });
            self
        })
    }

    /// Whether these have all the steps of `known` and more, and every step is valid.
    pub fn extends(&self, known: &Self, federation: &Federation) -> bool {
        self.0.len() > known.0.len() && self.agrees_with(known) && self.verify(federation)
    }

    /// Whether the two are the same as far as both go.
    pub fn agrees_with(&self, other: &Self) -> bool {
        self.motions().zip(other.motions()).all(|(ours, theirs)| ours == theirs)
    }

    /// Whether each step follows the one before, and t operators and the reserve have signed it.
    pub fn verify(&self, federation: &Federation) -> bool {
        self.last_signers(federation).is_some()
    }

    /// Whether every step is valid, and `guardian` has a seat in the newest era.
    pub fn seats(&self, guardian: &PublicKey, federation: &Federation) -> bool {
        self.last_signers(federation).is_some_and(|it| it.find(guardian).is_some())
    }

    /// The mint with the roster of the newest era, if every step is valid.
    pub(crate) fn last_signers(&self, federation: &Federation) -> Option<Federation> {
        let mut earlier = Self::default();
        let are_valid = self
            .0
            .iter()
            .all(|it| earlier.allows(&it.carried.motion) && earlier.add(it, federation));
        are_valid.then(|| signers_after(&self.0, federation))
    }

    /// The steps in parts that each fit a message. Only [`Self::gather`] can use any but the first.
    pub fn parts(&self) -> impl ExactSizeIterator<Item = Self> {
        // A newcomer's name and addresses may be long.
        let are_short = |a: &Resolution, b: &Resolution| {
            a.carried.motion.seating().or(b.carried.motion.seating()).is_none()
        };
        let parts = self.0.chunk_by(are_short).flat_map(|steps| steps.chunks(PART_STEPS));
        Vec::from_iter(parts).into_iter().map(|steps| Self(steps.to_vec()))
    }

    /// Adds the valid steps of `part` that come next. Returns whether these now go as far as it does.
    pub fn gather(&mut self, part: &Self, federation: &Federation) -> bool {
        part.0.iter().all(|it| !self.allows(&it.carried.motion) || self.add(it, federation))
            && part.0.last().is_some_and(|last| {
                let place = self.motions().position(|ours| *ours == last.carried.motion);
                place.is_some_and(|it| last.may_follow(&self.0[..it], federation))
            })
    }

    fn add(&mut self, step: &Resolution, federation: &Federation) -> bool {
        step.may_follow(&self.0, federation).then(|| self.0.push(step.clone())).is_some()
    }

    pub(crate) fn motions(&self) -> impl Iterator<Item = &Motion> {
        self.0.iter().map(|step| &step.carried.motion)
    }
}

fn signers_after(steps: &[Resolution], federation: &Federation) -> Federation {
    federation.after_seatings(standing(steps).into_iter().filter_map(|it| it.seating))
}

pub(crate) fn reserve_after(steps: &[Resolution], federation: &Federation) -> PublicKey {
    let last = steps.iter().rev().find_map(Resolution::succession);
    last.map_or(federation.charter().reserve.identity, |it| it.identity)
}

fn message(mint: FederationId, motion: &Motion) -> [u8; 32] {
    hash("harbormint/1/resolution", &(mint, motion)).0
}
