//! Each command of `harbormint wallet`, from the start of its process to the end.

use std::fs;

use anyhow::{Context, Result};
use serde_json::Value;

use super::{mint::Member, wallet::Times};

#[derive(Clone, Copy)]
enum Who {
    Own,
    Other,
}

/// Who runs which command first, and the field of its answer that takes the place of `_`.
type Source = (Who, &'static str, &'static str);

const COMMANDS: &[(&str, Option<Source>)] = &[
    ("join _", Some((Who::Other, "words", "/invite"))),
    ("mint-update", None),
    ("address", None),
    ("balance --offline", None),
    ("balance", None),
    ("history --offline", None),
    ("history --offline --to 2020-01-01", None),
    ("request 1234", None),
    ("send 1234", None),
    ("send 1234 --key k_", Some((Who::Other, "send 1", "/operation/number"))),
    ("token _", Some((Who::Own, "send 1234", "/operation/number"))),
    ("check _", Some((Who::Own, "send 1234", "/operation/number"))),
    ("take-back _", Some((Who::Own, "send 1234", "/operation/number"))),
    ("receive _", Some((Who::Other, "send 1234", "/token"))),
    ("receive --offline _", Some((Who::Other, "send 1234", "/token"))),
    ("receive -- _", Some((Who::Other, "lock 1234 --to ADDRESS", "/token"))),
    ("lock 1234 --to _", Some((Who::Other, "address", "/address"))),
    ("pay _", Some((Who::Other, "request 1234", "/request/text"))),
    ("proof _", Some((Who::Own, "pay REQUEST", "/operation/number"))),
    ("recover _", Some((Who::Other, "lock 1234 --to ADDRESS", "/token"))),
    ("check -- _", Some((Who::Other, "send 1234", "/token"))),
    ("pay-many WAGES --key _", Some((Who::Other, "send 1", "/operation/number"))),
    ("faucet 1234", None),
    ("deposit 1234", None),
    ("redeem 1234", None),
    ("account", None),
    ("words", None),
    ("history --offline --totals", None),
    ("check", None),
    ("check --all", None),
];

pub async fn time(times: &mut Times, member: &Member, other: &Member) -> Result<()> {
    let wages = other.folder.with_file_name("wages.csv");
    let row = format!("{},1234\n", text(&other.run("address")?, "/address")?);
    fs::write(&wages, format!("payee,amount\n{}", row.repeat(10)))?;
    let address = text(&member.run("address")?, "/address")?;
    let request = text(&other.run("request 1234")?, "/request/text")?;
    for (command, needs) in COMMANDS {
        let mut words = command.to_string();
        if let Some((who, first, field)) = needs {
            let helper = if let Who::Own = who { member } else { other };
            let first = first.replace("ADDRESS", &address).replace("REQUEST", &request);
            words = words.replace('_', &text(&helper.run(&first)?, field)?);
        }
        let words = words.replace("WAGES", &wages.to_string_lossy());
        times.of(command, async { member.run(&words) }).await?;
    }
    Ok(())
}

fn text(json: &Value, field: &str) -> Result<String> {
    let value = json.pointer(field).with_context(|| format!("{field} is missing"))?;
    Ok(value.to_string().replace('"', ""))
}
