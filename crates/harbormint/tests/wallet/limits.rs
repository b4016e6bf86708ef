//! What a wallet does where two histories look the same to it.

use super::{requests::euros, *};

/// A repeat with no key is the same command as a second payment.
#[test]
fn a_payment_that_is_repeated_with_no_key_is_a_second_one_and_the_history_has_both_tokens() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let alice = Member::funded(&local, folder.path());
    let bob = Member::join(&local, folder.path().join("bob"));
    let to = bob.succeeds("address")["address"].take();
    let number = |paid: Value| paid["operation"]["number"].as_u64().unwrap();
    for command in ["send 30".into(), format!("lock 30 --to {}", to.as_str().unwrap())] {
        // These tokens are printed, and nobody reads them.
        let numbers = [(); 2].map(|()| number(alice.succeeds(&command)));
        assert!(numbers[0] != numbers[1]);
        for number in numbers {
            bob.succeeds(&format!("receive {}", alice.token(&format!("token {number}"))));
        }
    }
    let spendable = |member: &Member| member.succeeds("balance")["balance"]["spendable"].take();
    assert_eq!([&alice, &bob].map(spendable), [880, 120]);
}

/// The ledger does not show who has spent an open token.
#[test]
fn a_request_gets_an_open_token_only_offline_and_only_once_and_that_passes_for_no_proof() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, bob) = euros(folder.path());
    let request = || bob.succeeds("request 3")["request"]["text"].as_str().unwrap().to_owned();
    let proof = |paid: &Value| format!("proof {}", paid["operation"]["number"]);
    let online = alice.succeeds(&format!("pay {}", request()));
    assert!(alice.succeeds(&proof(&online))["proof"].is_string());

    let pay = format!("pay {} --offline", request());
    let offline = alice.succeeds(&pay);
    assert_eq!(alice.exits(1, &pay)["error"]["code"], 731);
    // Anybody may take it, so its being spent proves nothing about the payee.
    let thief = Member::join(&local, folder.path().join("thief"));
    thief.succeeds(&format!("receive {}", offline["token"].as_str().unwrap()));
    alice.succeeds(&format!("check {}", offline["operation"]["number"]));
    assert_eq!(alice.exits(1, &proof(&offline))["error"]["code"], 734);
}

#[test]
fn a_payer_can_prove_that_the_payee_has_taken_an_offline_payment() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, alice, bob) = euros(folder.path());
    let request = bob.succeeds("request 3")["request"]["text"].take();
    let paid = alice.succeeds(&format!("pay {} --offline", request.as_str().unwrap()));
    bob.succeeds(&format!("receive {}", paid["token"].as_str().unwrap()));
    let number = &paid["operation"]["number"];
    alice.succeeds(&format!("check {number}"));
    let proof = alice.command(&format!("proof {number}")).output().unwrap();
    harbormint_known_bug::fails(1656, "she has no proof", || {
        assert!(proof.status.success(), "she has no proof");
    });
}
