//! Amounts in JSON that every language can read exactly.

use serde_json::Value;

/// JavaScript would round these without a word, so they become strings, as RFC 7493 advises.
pub fn quote_large_numbers(json: &mut Value) {
    match json {
        Value::Number(number) if number.as_u64() > Some(1 << 53) => {
            *json = number.to_string().into()
        }
        Value::Array(items) => items.iter_mut().for_each(quote_large_numbers),
        Value::Object(fields) => fields.values_mut().for_each(quote_large_numbers),
        _ => {}
    }
}
