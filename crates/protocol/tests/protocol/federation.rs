//! The federation file and a guardian's key file.

use harbormint_protocol::*;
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

#[test]
fn a_strangers_file_is_taken_only_with_the_right_fingerprint() {
    let file = serde_json::to_string(MINT.federation()).unwrap();
    let id_if_pinned = |fingerprint| {
        let unchecked: UncheckedFederation = serde_json::from_str(&file).unwrap();
        unchecked.pinned_by(fingerprint).map(|it| it.unwrap().id())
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
