//! The redemptions with which cheats flood their lanes. Each spends a note of one unit that the
//! opening books count and the reserve backs.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, BufWriter, Write},
};

use borsh::BorshDeserialize;
use harbormint_protocol::{
    Account, Amount, Dealt, Denomination, GuardianId, Payout, Request, Tag, Terms, encode,
};
use rayon::prelude::*;

use crate::{
    attackers::{Attack, REDEMPTIONS_PER_S},
    bench::{
        Part, Seed, Setup, Workload,
        folder::Folder,
        limits::JOBS_PREPARED_AT_ONCE,
        progress::Progress,
        workload::{Fault, FaultKind},
    },
};

/// The generator whose record accounts for the cheats' redemptions.
pub const RECORDER: u8 = 0;

/// What the notes of all cheats are worth.
pub fn worth(workload: &Workload) -> u64 {
    cheats(workload).map(|(_, count)| count).sum()
}

/// Each guardian that may flood, with how many redemptions last it through its faults.
pub fn cheats(workload: &Workload) -> impl Iterator<Item = (GuardianId, u64)> {
    let needed = |fault: &Fault| {
        // A second more, since a cheat does not learn of the end at once.
        let seconds = (fault.end_s().min(workload.seconds()) - fault.at_s).max(0.0) + 1.0;
        (seconds * REDEMPTIONS_PER_S * fault.share).ceil() as u64
    };
    let kind = FaultKind::Cheat(Attack::FloodRedemptions);
    let count = move |cheat| {
        let floods = workload.faults.iter().filter(|it| it.kind == kind && it.may_hit(cheat));
        (cheat, floods.map(needed).sum())
    };
    (0..workload.guardians as u8).map(GuardianId).map(count).filter(|(_, count)| *count > 0)
}

/// Prepares, on all cores, the files that these `parts` need.
pub fn write(
    setup: &Setup,
    parts: &BTreeSet<Part>,
    dealt: &Dealt,
    folder: &Folder,
) -> io::Result<()> {
    for (cheat, count) in cheats(&setup.workload) {
        if !parts.contains(&Part::Guardian(cheat)) && !parts.contains(&Part::Generator(RECORDER)) {
            continue;
        }
        let progress = Progress::new("preparing a cheat's redemptions", count);
        let mut file = BufWriter::new(File::create(folder.redemptions(cheat))?);
        for first in (0..count).step_by(JOBS_PREPARED_AT_ONCE) {
            let numbers = (first..count.min(first + JOBS_PREPARED_AT_ONCE as u64)).into_par_iter();
            let made: Vec<_> =
                numbers.map(|n| encode(&make(setup.seed, dealt, cheat, n))).collect();
            made.iter().try_for_each(|request| file.write_all(request))?;
            progress.advance(made.len() as u64);
        }
        file.into_inner()?.sync_all()?;
    }
    Ok(())
}

/// All that [`write`] prepared for `cheat`.
pub fn read(folder: &Folder, cheat: GuardianId, count: u64) -> io::Result<Vec<Request>> {
    let file = &mut io::BufReader::new(File::open(folder.redemptions(cheat))?);
    (0..count).map(|_| Request::deserialize_reader(file)).collect()
}

/// Each pays an account of its own, so that nothing but the lane ties them together.
fn make(seed: Seed, dealt: &Dealt, cheat: GuardianId, number: u64) -> Request {
    let (name, federation) = ((cheat, number), &dealt.federation);
    let unit = Denomination::new(0).expect("there is a smallest note");
    let (note, tag) = (dealt.mint(unit, seed.key("flood note", name)), seed.key("flood tag", name));
    let account = Account(seed.key("flood account", name).public().0);
    let terms = Terms {
        tag: Tag::of(&tag),
        keyset: federation.active_keyset().id(),
        outputs: Vec::new(),
        payout: Some(Payout { account, amount: Amount(1) }),
    };
    Request::spend(federation.id(), &[note], terms, &tag)
}
