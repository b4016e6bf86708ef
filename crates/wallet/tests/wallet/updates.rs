//! Mint updates at a mint whose amendments no longer fit one text.

use crate::{Member, fake::World};

#[test]
fn a_payee_who_has_missed_only_the_last_rotation_gets_it_however_many_came_before() {
    let world = World::new(1);
    let (payer, payee) = (Member::new(&world), Member::new(&world));
    let chain = || world.dealt.federation.amendments().0.clone();
    (0..35).for_each(|_| world.rotate(0));
    payee.federation().follow(&chain());
    world.rotate(0);
    payer.federation().follow(&chain());
    assert!(payer.update_after(0).0.len() < chain().len());
    payee.take_update(&payer.newest_update()).unwrap();
    assert_eq!(payee.federation().amendments().0.len(), chain().len());
}
