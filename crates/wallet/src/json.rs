//! Amounts in JSON that every language can read exactly.

use serde_json::Value;

/// JavaScript rounds whole numbers above this.
const SAFE_INTEGER_MAX: u64 = (1 << 53) - 1;

/// Beside each field `NAME` whose number JavaScript would round, puts its digits in the string `NAME_exact`.
pub fn add_exact_numbers(json: &mut Value) {
    match json {
        Value::Array(items) => items.iter_mut().for_each(add_exact_numbers),
        Value::Object(fields) => {
            fields.values_mut().for_each(add_exact_numbers);
            let large = fields.iter().filter(|(_, value)| value.as_u64() > Some(SAFE_INTEGER_MAX));
            let exact =
                large.map(|(name, value)| (format!("{name}_exact"), value.to_string().into()));
            fields.extend(Vec::from_iter(exact));
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_a_number_that_would_be_rounded_gets_a_string() {
        let (safe, large) = (SAFE_INTEGER_MAX, SAFE_INTEGER_MAX + 2);
        let mut json = json!({ "all": [{ "safe": safe, "large": large }] });
        add_exact_numbers(&mut json);
        let exact = json!({ "safe": safe, "large": large, "large_exact": "9007199254740993" });
        assert_eq!(json["all"][0], exact);
    }
}
