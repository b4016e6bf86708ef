//! A shop goes back to a disk image after which no money has moved.

use super::{restores::Business, *};

#[test]
fn a_removed_key_stays_removed_on_an_image_that_lacks_no_payment() {
    let mut it = Business::open(0);
    it.sell("A", 2500);
    it.shop.kill();
    let image = it.shop.image(it.local.ports().web_wallet()).unwrap();
    it.shop.command("key remove owner").unwrap();
    fs::remove_dir_all(&it.shop.folder).unwrap();
    fs::rename(&image.folder, &it.shop.folder).unwrap();
    it.shop.restart().unwrap();
    let paid = it.transfer("payouts", "mine", 100);
    harbormint_known_bug::fails(1098, "done", || assert_eq!(paid, 751));
}
