//! Spends notes that it signed with its own share alone. All else about the requests is sound, so
//! only the check of the notes themselves stands between the forger and new money.
//!
//! It also vouches for the first batch of any other lane unseen, so two such cheats back each other.

use std::{collections::BTreeMap, sync::Arc};

use harbormint_crypto::ed25519::SigningKey;
use harbormint_ordering::{
    Tip,
    wire::{Bulk, Control},
};
use harbormint_protocol::{
    Denomination, Entry, Note, OutputSecret, OwnedNote, Request, Serial, Tag, Terms, encode,
};
use rand::RngExt;

use super::rig::{Attacker, Channel, Cheat, Letter, Smuggler};

#[derive(Default)]
pub struct ForgedBatches {
    smuggler: Smuggler,
    /// By author, what the next report will call valid.
    unseen: BTreeMap<u8, Tip>,
}

impl Attacker for ForgedBatches {
    fn sending(&mut self, cheat: &mut Cheat, letter: &mut Letter) {
        self.smuggler.sending(cheat, letter);
        if let Some(Control::Report(mut report)) = letter.read(Channel::Control) {
            while let Some((author, tip)) = self.unseen.pop_first() {
                // The author may belong to a larger roster than this report's.
                let Some(reported) = report.tips.get_mut(usize::from(author)) else { continue };
                *reported = tip;
                cheat.did("false_attestation");
            }
            letter.rewrite(&Control::Report(report));
        }
    }

    fn receiving(&mut self, _: &mut Cheat, letter: &Letter) -> bool {
        if let Some(Bulk::Push(batch, _)) = letter.read(Channel::Bulk)
            && batch.signed.header.sequence == 1
        {
            self.unseen.insert(batch.signed.header.author, batch.signed.header.tip());
        }
        true
    }

    fn tick(&mut self, cheat: &mut Cheat) {
        if cheat.rng.random_bool(cheat.share) {
            let entries = vec![Entry::Request(Arc::new(forge(cheat)))];
            self.smuggler.contraband = Some(cheat.push_first(0, encode(&entries).into()));
            cheat.did("forged_batch");
        }
    }
}

fn forge(cheat: &mut Cheat) -> Request {
    let denomination = Denomination::all().next().expect("there are denominations");
    let keyset = cheat.federation.active_keyset().id();
    let (key, tag) = (SigningKey::random(&mut cheat.rng), SigningKey::random(&mut cheat.rng));
    let serial = Serial::of(&key);
    // The key file lacks a later keyset's shares, but any share makes a forgery.
    let share = cheat.federation.keysets().find_map(|it| cheat.keys.share(it.id(), denomination));
    let share = share.expect("a guardian has the shares of the first keyset");
    let note = Note { keyset, denomination, serial, signature: share.sign_message(&serial.0) };
    let outputs = vec![OutputSecret::from_seed(denomination, &cheat.rng.random()).output()];
    let terms = Terms { tag: Tag::of(&tag), keyset, outputs, payout: None };
    Request::spend(cheat.federation.id(), &[OwnedNote { note, key }], terms, &tag)
}
