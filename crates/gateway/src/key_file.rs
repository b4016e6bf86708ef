//! The key by which guardians know a gateway that their operators have listed.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use harbormint_crypto::ed25519::SigningKey;

/// Reads the key's seed, or makes one if there is no such file.
pub fn read_or_make(path: &Path) -> io::Result<SigningKey> {
    let key = match fs::read_to_string(path) {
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

fn make(path: &Path) -> io::Result<SigningKey> {
    let seed: [u8; 32] = rand::random();
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all(format!("{}\n", hex::encode(seed)).as_bytes())?;
    file.sync_all()?;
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

        fs::write(&path, "key").unwrap();
        assert!(public().unwrap_err().to_string().contains("gateway.key: it must hold 64"));
        assert_eq!(fs::read(&path).unwrap(), b"key");
    }
}
