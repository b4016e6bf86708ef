//! Walks through XML in bounded memory. It reads no document type, so no entity can grow or name a file.

use std::io::{BufRead, Read};

use quick_xml::{
    Reader,
    encoding::DecodingReader,
    escape::unescape,
    events::{BytesStart, Event},
};

/// One tag, comment or text. No field of a statement has more than 2,048 characters.
const TOKEN_BYTES_MAX: u64 = 64 << 10;
/// The path of an element. Those of a statement have less than 200.
const PATH_BYTES_MAX: usize = 512;
const FILE_BYTES_MAX: u64 = 1 << 30;

/// An element that has just ended.
pub(crate) struct Element<'a> {
    /// Such as `/Document/BkToCstmrStmt`, without prefixes.
    pub path: &'a str,
    /// What it holds, if it has no children.
    pub text: &'a str,
    /// Its attribute `Ccy`, if it has no children.
    pub currency: &'a str,
}

/// Shows `visit` each element as it ends.
pub(crate) fn walk(
    mut input: impl BufRead,
    mut visit: impl FnMut(Element) -> Result<(), String>,
) -> Result<(), String> {
    let head = input.fill_buf().map_err(|it| it.to_string())?;
    let declared = match Reader::from_reader(head).read_event() {
        Ok(Event::Decl(declaration)) => declaration.encoder(),
        _ => None,
    };
    let mut decoder = DecodingReader::new(input);
    declared.into_iter().for_each(|it| decoder.set_encoding(it));
    let mut reader = Reader::from_reader(decoder.take(0));
    reader.config_mut().expand_empty_elements = true;
    let (mut buffer, mut path) = (Vec::new(), String::new());
    let (mut text, mut currency) = (String::new(), String::new());
    let mut has_ended = false;
    loop {
        buffer.clear();
        reader.get_mut().set_limit(TOKEN_BYTES_MAX);
        let event = reader.read_event_into(&mut buffer);
        if reader.get_ref().limit() == 0 || text.len() as u64 > TOKEN_BYTES_MAX {
            return Err("it has a tag or a text of more than 64 KiB".into());
        }
        if reader.buffer_position() > FILE_BYTES_MAX {
            return Err("it has more than 1 GiB: ask the bank for a shorter period".into());
        }
        match event.map_err(malformed)? {
            // Entries of one file are taken for different ones, while two files may show the same.
            Event::Start(_) if has_ended => {
                return Err("it is several files in one: import each by itself".into());
            }
            Event::Start(tag) => {
                path.extend(["/", tag.local_name().as_ref()]);
                if path.len() > PATH_BYTES_MAX {
                    return Err("its elements are nested too deeply".into());
                }
                currency = currency_of(&tag)?;
                text.clear();
            }
            Event::End(_) => {
                visit(Element { path: &path, text: text.trim(), currency: &currency })?;
                has_ended = path == "/Document";
                path.truncate(path.rfind('/').unwrap_or_default());
                text.clear();
            }
            Event::Text(part) => text.push_str(&part),
            Event::CData(part) => text.push_str(&part),
            Event::GeneralRef(name) => {
                text.push_str(&unescape(&format!("&{};", &*name)).map_err(malformed)?);
            }
            Event::DocType(_) => return Err("it has a DOCTYPE, which no bank's file has".into()),
            Event::Eof if path.is_empty() => return Ok(()),
            Event::Eof => return Err("it ends too early: download it again".into()),
            _ => {}
        }
    }
}

/// Reads a `CdtDbtInd`.
pub(crate) fn is_credit(text: &str) -> Option<bool> {
    ["CRDT", "DBIT"].contains(&text).then_some(text == "CRDT")
}

/// The day of a date or a time, as `2027-01-31`. It is empty if `text` is.
pub(crate) fn day(text: &str) -> Result<String, String> {
    let day = text.get(..10).unwrap_or(text);
    let shape = day.replace(|it: char| it.is_ascii_digit(), "0");
    (day.is_empty() || shape == "0000-00-00")
        .then(|| day.into())
        .ok_or(format!("{text:?} is no date"))
}

fn currency_of(tag: &BytesStart) -> Result<String, String> {
    let attribute = tag.try_get_attribute("Ccy").map_err(malformed)?;
    Ok(attribute.map(|it| it.value.into_owned()).unwrap_or_default())
}

fn malformed(error: impl std::fmt::Display) -> String {
    format!("it is not well-formed XML. If it is a ZIP file, unpack it first ({error})")
}
