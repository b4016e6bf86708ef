//! The cases of `docs/pasted-text.json`, which the web wallet passes too.

use harbormint_protocol::{Address, Invite, Payee, limits::PASTED_BYTES_MAX};
use harbormint_wallet::{AnyToken, Backup, Error};
use serde_json::Value;

fn find(want: &str, text: &str) -> Result<String, Error> {
    Ok(match want {
        "token" => match text.parse()? {
            AnyToken::Open(token) => token.to_string(),
            AnyToken::Locked(token) => token.to_string(),
        },
        "invite" => text.parse::<Invite>()?.to_string(),
        "address" => text.parse::<Address>()?.to_string(),
        "payee" => text.parse::<Payee>()?.to_string(),
        "words" => text.parse::<Backup>()?.seed.words().to_string(),
        _ => panic!("no such kind: {want}"),
    })
}

#[test]
fn each_case_gives_its_result_or_names_its_cause() {
    let cases = include_str!("../../../../docs/pasted-text.json");
    for case in serde_json::from_str::<Vec<Value>>(cases).unwrap() {
        let field = |key: &str| case[key].as_str().unwrap_or_default();
        match find(field("want"), field("text")) {
            Ok(found) => assert_eq!(found, field("found"), "{}", field("name")),
            Err(error) => assert!(
                case["error"] == error.code() && error.to_string().contains(field("names")),
                "{}: {error}",
                field("name")
            ),
        }
    }
}

#[test]
fn the_longest_texts_that_look_like_codes_or_words_are_refused() {
    for piece in ["h", "hmtoken1", "hmtoken1 q", "abandon ", "abandon:", "h é"] {
        for length in [PASTED_BYTES_MAX, 2 * PASTED_BYTES_MAX] {
            let text = piece.repeat(length / piece.len());
            assert!(find("token", &text).is_err() && find("words", &text).is_err());
        }
    }
}
