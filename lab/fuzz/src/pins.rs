//! Pins each binary encoding by the hash of its valid messages, so that none changes unnoticed.
//!
//! To renew the pins, empty `pins.txt` and run `UPDATE_PINS=1 cargo xtask fuzz --inputs 1`.

use std::{env, fs, io::Write};

const PINS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/pins.txt");

/// Panics unless `pins.txt` has these very messages under `name`.
pub(crate) fn check(name: &str, messages: &[Vec<u8>]) {
    let text = Vec::from_iter(messages.iter().map(hex::encode)).join(" ");
    let pin = format!("{name}: {:.16}\n", blake3::hash(text.as_bytes()).to_hex());
    let pins = fs::read_to_string(PINS).expect("the pins are beside the crate");
    if pins.split_inclusive('\n').any(|line| line == pin) {
        return;
    }
    assert!(
        env::var_os("UPDATE_PINS").is_some(),
        "the valid messages of \"{name}\" have changed. A stored format needs a migration, and a \
         message a new version. Then put this line in {PINS}:\n{pin}"
    );
    let file = fs::File::options().append(true).open(PINS);
    file.and_then(|mut file| file.write_all(pin.as_bytes())).expect("the pins can be written");
}
