//! The small files that operators handle. Each is written whole or not at all.

use std::{
    fs::{self, File},
    io::Write,
    path::Path,
};

use anyhow::{Context, Result};
use harbormint_crypto::ed25519::SigningKey;
use tempfile::NamedTempFile;
use zeroize::Zeroizing;

/// Reads an identity file: the 32 bytes of an Ed25519 seed.
pub fn read_identity(path: &Path) -> Result<SigningKey> {
    let bytes = Zeroizing::new(read(path)?);
    let seed = bytes.as_slice().try_into();
    Ok(SigningKey::from_seed(seed.with_context(|| format!("{} is no identity", path.display()))?))
}

/// Reads a file, and names it if that fails.
pub fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Creates a file that only its owner can read. It never replaces one: that could destroy a key.
pub fn create_secret(path: &Path, contents: &[u8]) -> Result<()> {
    let folder = path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."));
    let create = || -> Result<()> {
        fs::create_dir_all(folder)?;
        let mut file = NamedTempFile::new_in(folder)?;
        file.write_all(contents)?;
        file.as_file().sync_all()?;
        file.persist_noclobber(path).map_err(|failure| failure.error)?;
        Ok(File::open(folder)?.sync_all()?)
    };
    create().with_context(|| format!("cannot create {}", path.display()))
}
