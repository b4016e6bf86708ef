//! Hashes Rust source for a build script, since the package's version does not tell builds apart.

use std::{
    fs,
    hash::{DefaultHasher, Hash, Hasher},
    io,
    path::{Path, PathBuf},
};

/// Sets `HARBORMINT_SOURCE` to a hash of the `crates` in these folders.
pub fn export(crates: &[PathBuf]) -> io::Result<()> {
    let sources = crates.iter().flat_map(|it| [it.join("Cargo.toml"), it.join("src")]);
    let workspace = ["../../Cargo.toml", "../../Cargo.lock"].map(PathBuf::from);
    let mut hasher = DefaultHasher::new();
    for path in sources.chain(workspace).filter(|path| path.exists()) {
        println!("cargo::rerun-if-changed={}", path.display());
        hash(&path, &mut hasher)?;
    }
    println!("cargo::rustc-env=HARBORMINT_SOURCE={:016x}", hasher.finish());
    Ok(())
}

fn hash(path: &Path, hasher: &mut DefaultHasher) -> io::Result<()> {
    if path.is_dir() {
        entries(path)?.iter().try_for_each(|entry| hash(entry, hasher))?;
    } else if path.is_file() {
        (path, fs::read(path)?).hash(hasher);
    }
    Ok(())
}

pub fn entries(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}
