//! Spends notes that it signed with its own share alone. All else about the requests is sound, so
//! only the check of the notes themselves stands between the forger and new money.

use std::sync::Arc;

use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{
    Denomination, Entry, Note, OutputSecret, OwnedNote, Request, Serial, Tag, Terms, encode,
};
use rand::RngExt;

use super::rig::{Attacker, Cheat, Letter, Smuggler};

#[derive(Default)]
pub struct ForgedBatches {
    smuggler: Smuggler,
}

impl Attacker for ForgedBatches {
    fn sending(&mut self, cheat: &mut Cheat, letter: &mut Letter) {
        self.smuggler.sending(cheat, letter);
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
    let share = cheat.keys.share(keyset, denomination).expect("a guardian has every share");
    let note = Note { keyset, denomination, serial, signature: share.sign_message(&serial.0) };
    let outputs = vec![OutputSecret::from_seed(denomination, &cheat.rng.random()).output()];
    let terms = Terms { tag: Tag::of(&tag), keyset, outputs, payout: None };
    Request::spend(cheat.federation.id(), &[OwnedNote { note, key }], terms, &tag)
}
