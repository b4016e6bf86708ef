//! The federation file and a guardian's key file.

use harbormint_protocol::*;
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};
use serde_json::{Value, json};

use crate::mint::{MINT, Mint};

fn edited(edit: impl FnOnce(&mut Value)) -> Result<Federation, serde_json::Error> {
    let mut file = serde_json::to_value(MINT.federation()).unwrap();
    edit(&mut file);
    serde_json::from_value(file)
}

fn list<'a>(file: &'a mut Value, pointer: &str) -> &'a mut Vec<Value> {
    file.pointer_mut(pointer).unwrap().as_array_mut().unwrap()
}

#[test]
fn any_two_quorums_share_an_honest_guardian_and_the_honest_make_a_quorum() {
    let mut charter = MINT.federation().charter().clone();
    for n in limits::GUARDIANS_MIN..=limits::GUARDIANS_MAX {
        charter.guardians.resize(n, charter.guardians[0].clone());
        let (f, t) = (charter.f(), charter.t());
        assert!(2 * t - n > f && t + f <= n && 3 * (f + 1) >= n, "n = {n}");
    }
}

#[test]
fn a_file_of_another_version_is_refused_for_that_and_not_for_its_fields() {
    assert!(serde_json::to_string(MINT.federation()).unwrap().starts_with(r#"{"version":1,"#));
    let refusal = serde_json::from_str::<Federation>(r#"{"version":2,"novelty":0}"#).unwrap_err();
    assert!(refusal.to_string().contains("for protocol version 2"), "{refusal}");
}

#[test]
fn moves_lead_back_to_each_earlier_file_and_to_no_other() {
    let mut files = vec![MINT.federation().clone()];
    for (number, url) in [(0, "a"), (2, "b"), (0, "c")] {
        let file = files.last().unwrap().clone();
        let guardian = Guardian { url: url.into(), ..file.charter().guardians[number].clone() };
        let impostor = Guardian { name: "other".into(), ..guardian.clone() };
        assert!(file.clone().after_move(impostor).is_none());
        files.push(file.after_move(guardian).unwrap());
    }
    let served = serde_json::to_vec(&files[3]).unwrap();
    let served: Federation = serde_json::from_slice(&served).unwrap();
    for file in &files {
        let pinned = served.clone().pinned_by(file.fingerprint()).unwrap();
        assert_eq!((pinned.charter(), pinned.id()), (file.charter(), files[0].id()));
    }
    assert!(files[2].clone().pinned_by(files[3].fingerprint()).is_none());
}

#[test]
fn the_id_survives_a_move_and_the_fingerprint_does_not() {
    let (id, fingerprint) = (MINT.federation().id(), MINT.federation().fingerprint());
    assert_eq!(edited(|_| ()).unwrap().fingerprint(), fingerprint);

    let moved = edited(|file| file["charter"]["guardians"][0]["url"] = json!("new")).unwrap();
    assert_eq!(moved.id(), id);
    assert_ne!(moved.fingerprint(), fingerprint);

    let changes: [fn(&mut Value); 6] = [
        |file| file["charter"]["name"] = json!("new"),
        |file| file["charter"]["unit"] = json!({ "code": "EUR", "decimals": 2 }),
        |file| file["charter"]["note_fee"] = json!(1),
        |file| file["charter"]["epochs"]["blocks_max"] = json!(7),
        |file| file["charter"]["reserve"]["identity"] = json!("00".repeat(32)),
        |file| list(file, "/keysets/0/denominations").swap(0, 1),
    ];
    for change in changes {
        assert_ne!(edited(change).unwrap().id(), id);
    }
}

#[test]
fn the_id_survives_a_new_keyset_and_the_fingerprint_does_not() {
    let (ours, other) = (MINT.federation(), Mint::new(7, 1));
    let mut keysets = [ours.keyset_specs(), other.federation().keyset_specs()].concat();
    let rotated = Federation::new(ours.charter().clone(), keysets.clone()).unwrap();
    assert_eq!(rotated.id(), ours.id());
    assert_ne!(rotated.fingerprint(), ours.fingerprint());

    keysets.reverse();
    assert_ne!(Federation::new(ours.charter().clone(), keysets).unwrap().id(), ours.id());
}

#[test]
fn an_unsound_file_is_refused() {
    let changes: [fn(&mut Value); 12] = [
        |file| file["version"] = json!(2),
        |file| file["charter"]["unit"] = json!({ "code": "", "decimals": 2 }),
        |file| file["charter"]["unit"] = json!({ "code": "<b>", "decimals": 2 }),
        |file| file["charter"]["unit"] = json!({ "code": "EUR", "decimals": 10 }),
        |file| file["charter"]["note_fee"] = json!(limits::NOTE_FEE_MAX + 1),
        |file| file["surprise"] = json!(1),
        |file| list(file, "/charter/guardians").swap(0, 1),
        |file| file["charter"]["guardians"][1] = file["charter"]["guardians"][0].clone(),
        |file| list(file, "/keysets").clear(),
        |file| list(file, "/keysets/0/denominations").truncate(39),
        |file| list(file, "/keysets/0/denominations/5/shares").truncate(6),
        |file| file["keysets"][0]["denominations"][5]["mint"] = json!(format!("c0{:0190}", 0)),
    ];
    for (number, change) in changes.into_iter().enumerate() {
        assert!(edited(change).is_err(), "change {number}");
    }
}

#[test]
fn unworkable_epochs_are_refused() {
    let check = |(blocks_max, batch_bytes_max, segment_entries_min)| {
        let epochs = EpochRules { blocks_max, batch_bytes_max, segment_entries_min };
        let charter = Charter { epochs, ..MINT.federation().charter().clone() };
        Federation::new(charter, MINT.federation().keyset_specs().to_vec()).err()
    };
    let (bytes, entries) = (limits::EPOCH_BATCH_BYTES_MAX, limits::SEGMENT_ENTRIES_MAX);
    assert_eq!([(1, 1, 1), (u64::MAX, bytes, entries)].map(check), [None, None]);
    for rules in [(0, 1, 1), (1, 0, 1), (1, 1, 0), (1, bytes + 1, 1), (1, 1, entries + 1)] {
        assert_eq!(check(rules), Some(FederationError::Epochs), "{rules:?}");
    }
}

#[test]
fn no_key_serves_two_denominations() {
    let (ours, other) = (MINT.federation(), Mint::new(7, 1));
    for keyset in [0, 1] {
        let mut keysets = [ours.keyset_specs(), other.federation().keyset_specs()].concat();
        keysets[keyset].denominations[39] = keysets[0].denominations[0].clone();
        let refusal = Federation::new(ours.charter().clone(), keysets).err();
        assert_eq!(refusal, Some(FederationError::RepeatedKey));
    }
}

#[test]
fn a_key_file_names_its_owner_only_if_it_is_whole() {
    let bytes = MINT.0.guardians[4].to_bytes();
    let owner = |bytes: &[u8], federation| GuardianKeys::from_bytes(bytes)?.owner(federation);
    assert_eq!(owner(&bytes, MINT.federation()), Some(GuardianId(4)));
    assert_eq!(owner(&bytes[..bytes.len() - 1], MINT.federation()), None);

    let mut damaged = bytes.to_vec();
    *damaged.last_mut().unwrap() ^= 1;
    assert_eq!(owner(&damaged, MINT.federation()), None);
    let other = Mint::new(7, 1);
    assert_eq!(owner(&bytes, other.federation()), None);
}

fn urls(federation: &Federation) -> Vec<String> {
    federation.sites(GuardianId(0)).into_iter().map(|it| it.url).collect()
}

#[test]
fn a_guardian_is_sought_where_the_last_amendment_has_it_and_where_the_file_does() {
    let federation = after_moves("AbAbBAacAAbbC");
    assert_eq!(urls(&federation), ["c", "b"]);
    assert!(federation.rely_on(&Chain::default()) && !federation.rely_on(&Chain::default()));
    assert_eq!(urls(&federation), ["b"]);
    assert_eq!(urls(&after_moves("bB")), ["b"]);
}

#[test]
fn a_new_invite_names_both_places() {
    for places in ["Ab", "AbC", "AbA", "AbCd", "AbAc"] {
        let served = after_moves(places);
        let invite = Invite::new(&served, Vec::new());
        assert!(urls(&served).iter().all(|url| invite.guardians.contains(url)));
        let joined = join(&served, &invite);
        assert_eq!(joined.all_sites(), served.all_sites(), "{places}");
        assert_eq!(Invite::new(&joined, Vec::new()), invite);
    }
}

/// Earlier releases noted in both that `setup move` had set an amendment aside.
#[test]
fn a_file_and_an_invite_with_an_override_still_lead_to_the_guardian() {
    let (founded, moved) = (after_moves(""), after_moves("Ab"));
    let (mut file, amended) = (json!(moved), &moved.roster()[0]);
    file["former"] = json!([amended, amended, founded.roster()[0]]);
    let served: Federation = serde_json::from_value(file).unwrap();
    served.follow(&moved.amendments().0);
    assert_eq!(urls(&served), ["a", "b"]);

    let mut invite = Invite::new(&served, Vec::new());
    invite.guardians.swap(0, 4);
    assert_eq!(urls(&join(&served, &invite)), ["a", "b"]);
    assert_eq!(join(&served, &Invite::new(&founded, Vec::new())).id(), founded.id());
}

/// Bug 851.
#[test]
fn an_invite_fits_a_file_whose_moves_were_typed_in_another_order() {
    let [ours, served] = [[(0, 'c'), (1, 'd')], [(1, 'd'), (0, 'c')]]
        .map(|typed| after_moves_of([(0, 'A'), (1, 'B')].into_iter().chain(typed)));
    assert_eq!(join(&served, &Invite::new(&ours, Vec::new())).all_sites(), ours.all_sites());
    assert_eq!(join(&ours, &Invite::new(&served, Vec::new())).all_sites(), ours.all_sites());
}

fn join(served: &Federation, invite: &Invite) -> Federation {
    let file: UncheckedFederation = serde_json::from_value(json!(served)).unwrap();
    let joined = file.pinned_by(invite).unwrap().unwrap();
    let stored: Federation = serde_json::from_value(json!(joined)).unwrap();
    stored.follow(&served.amendments().0);
    stored
}

/// Moves guardian 0 to each of `places`.
fn after_moves(places: &str) -> Federation {
    after_moves_of(places.chars().map(|place| (0, place)))
}

/// Moves each guardian to its place, and checks that it is found there.
fn after_moves_of(moves: impl Iterator<Item = (u8, char)>) -> Federation {
    let dealt = Dealt::new(4, &mut ChaCha20Rng::seed_from_u64(0), |_| {}).unwrap();
    let (id, first) = (dealt.federation.id(), dealt.federation.fingerprint());
    let mut federation = dealt.federation.clone();
    // An amendment's place has a capital.
    for (number, place) in moves {
        let at = place.to_ascii_lowercase().to_string();
        if place.is_lowercase() {
            let (peer_address, client_address, url) = (at.clone(), at.clone(), at.clone());
            let moved = Guardian {
                peer_address,
                client_address,
                url,
                ..federation.roster().remove(number.into())
            };
            federation = federation.after_move(moved).unwrap();
        } else {
            let [peer_address, client_address, url] = [(); 3].map(|()| at.parse().unwrap());
            let changes = vec![Change::MoveGuardian(
                GuardianId(number),
                Site { peer_address, client_address, url },
            )];
            let amendment = Amendment { previous: federation.amendments().head(id), changes };
            let endorse = |(guardian, keys): (_, &GuardianKeys)| {
                Endorsement::sign(&keys.identity, id, guardian, amendment.id())
            };
            let endorsements =
                federation.guardian_ids().zip(&dealt.guardians).map(endorse).collect();
            federation.follow(&[Link { amendment, endorsements }]);
        }
        assert!(federation.sites(GuardianId(number)).iter().any(|it| it.url == at));
        assert!(federation.clone().pinned_by(first).is_some());
    }
    federation
}

#[test]
fn a_strangers_file_is_taken_only_with_the_right_fingerprint() {
    let file = serde_json::to_string(MINT.federation()).unwrap();
    let id_if_pinned = |fingerprint| {
        let unchecked: UncheckedFederation = serde_json::from_str(&file).unwrap();
        let invite = Invite { fingerprint, ..Invite::new(MINT.federation(), Vec::new()) };
        unchecked.pinned_by(&invite).map(|it| it.unwrap().id())
    };
    let fingerprints = [MINT.federation().fingerprint(), Digest([0; 32])];
    assert_eq!(fingerprints.map(id_if_pinned), [Some(MINT.id()), None]);
}

#[test]
fn an_invite_pins_the_unit() {
    let (plain, unit) = (MINT.federation(), Some(Unit { code: "EUR".into(), decimals: 2 }));
    let charter = Charter { unit, ..plain.charter().clone() };
    let in_euros = Federation::new(charter, plain.keyset_specs().to_vec()).unwrap();
    assert_ne!(in_euros.fingerprint(), plain.fingerprint());
}
