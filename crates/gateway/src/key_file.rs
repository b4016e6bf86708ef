//! The key by which guardians know a gateway that their operators have listed.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::{self, Path},
};

use harbormint_crypto::ed25519::SigningKey;
use tempfile::NamedTempFile;

/// Reads the key's seed, or makes one if there is no such file.
pub fn read_or_make(path: &Path) -> io::Result<SigningKey> {
    let key = match fs::read_to_string(path) {
        // An earlier release left this if its disk was full.
        Ok(text) if text.is_empty() && path.is_file() => {
            fs::remove_file(path).and_then(|()| make(path))
        }
        Ok(text) => parse(&text),
        Err(error) if error.kind() == ErrorKind::NotFound => make(path),
        Err(error) => Err(error),
    };
    key.map_err(|error| {
        io::Error::new(error.kind(), format!("cannot use the key file {}: {error}", path.display()))
    })
}

fn parse(text: &str) -> io::Result<SigningKey> {
    let seed = hex::FromHex::from_hex(text.trim_start_matches('\u{feff}').trim());
    seed.map(SigningKey::from_seed).map_err(|_| io::Error::other("it must hold 64 hex digits"))
}

/// The file is made whole or not at all.
fn make(path: &Path) -> io::Result<SigningKey> {
    let seed: [u8; 32] = rand::random();
    let folder = path::absolute(path)?.with_file_name("");
    let mut draft = NamedTempFile::new_in(&folder)?;
    writeln!(draft, "{}", hex::encode(seed))?;
    draft.as_file().sync_all()?;
    draft.persist_noclobber(path)?;
    File::open(folder)?.sync_all()?;
    Ok(SigningKey::from_seed(seed))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_key_is_made_once_and_in_private_and_a_bad_file_is_named_and_kept() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("gateway.key");
        let public = || read_or_make(&path).map(|key| key.public());
        let first = public().unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        fs::write(&path, fs::read_to_string(&path).unwrap().replace('\n', "\r\n")).unwrap();
        assert_eq!(public().unwrap(), first);

        fs::write(&path, "").unwrap();
        assert_eq!(public().unwrap(), public().unwrap());

        fs::write(&path, "key").unwrap();
        assert!(public().unwrap_err().to_string().contains("gateway.key: it must hold 64"));
        assert_eq!(fs::read(&path).unwrap(), b"key");
    }
}
