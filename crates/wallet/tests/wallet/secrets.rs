//! What can be rebuilt from the 12 words, and the test vectors in `docs/wallet.md`.

use std::collections::BTreeSet;

use harbormint_protocol::{
    Account, Address, Amount, Denomination, Digest, FederationId, KeysetId, Nonce, Salt, Tag,
};
use harbormint_wallet::Seed;

use crate::{Member, fake::World, token};

#[tokio::test(start_paused = true)]
async fn the_words_and_the_ledger_name_every_note_even_after_many_refusals() {
    let world = World::new(1);
    let mut alice = Member::funded(&world, 100).await;
    for _ in 0..110 {
        let spent = token(&world, &[0]);
        world.state().spent.insert(spent.notes[0].note.serial.ledger_key());
        alice.receive(&world.honest(), &spent).await.unwrap_err();
    }
    alice.receive(&world.honest(), &token(&world, &[5])).await.unwrap();

    let keys = Seed::from_words(&alice.seed().words()).unwrap().keys(world.dealt.federation.id());
    let (mut rebuilt, mut counter, mut end) = (BTreeSet::new(), 0, 100);
    while counter < end {
        if let Some(record) = world.state().records.get(&Tag::of(&keys.tag(counter))) {
            let secrets = keys.outputs(counter, record.inputs_digest, record.denominations.clone());
            rebuilt.extend(secrets.iter().map(|secret| secret.serial()));
            end = counter + 101;
        }
        counter += 1;
    }
    let (_, all) = alice.send(Amount(132)).unwrap();
    assert_eq!(rebuilt, all.notes.iter().map(|owned| owned.note.serial).collect());
}

#[test]
fn the_document_has_the_true_vectors() {
    let words = format!("{}about", "abandon ".repeat(11));
    let federation = FederationId([1; 32]);
    let keys = Seed::from_words(&words).unwrap().keys(federation);
    let denomination = Denomination::new(4).unwrap();
    let output = keys.outputs(7, Digest([2; 32]), [denomination; 2]).remove(1);
    let (payee, keyset) = (keys.payee(Salt([4; 16])), KeysetId([5; 8]));
    let locked = keys.locked(7, Digest([2; 32]), &payee, keyset, [denomination; 2]).remove(1);

    let vectors = [
        format!("account seed     {}", hex::encode(keys.account().seed())),
        format!("account          {}", keys.account().public()),
        format!("claim key        {}", keys.claim(Nonce([3; 32])).public()),
        format!("tag              {}", keys.tag(7).public()),
        format!("serial           {}", output.serial()),
        format!("blinded message  {}", output.output().blinded),
        format!("payee key        {}", payee.key.encode()),
        format!("locked serial    {}", locked.serial()),
        format!("locked, blinded  {}", locked.output().blinded),
        format!("payout key       {}", keys.payout(Digest([2; 32])).public()),
        format!("notice MAC       {}", keys.notice(Tag::of(&keys.tag(7)).notice_id())),
        format!(
            "memo             {}",
            keys.memo(Salt([4; 16]), Some(harbormint_wallet::Pointer::to_payee(&payee)))
        ),
        Address(Account(keys.account().public().0)).to_string(),
    ];
    let document = include_str!("../../../../docs/wallet.md");
    assert!(vectors.iter().all(|line| document.contains(line)), "{}", vectors.join("\n"));
}
