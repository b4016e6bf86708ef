//! Hashes the product's Rust source, for `--version`.

use std::{
    fs,
    hash::{DefaultHasher, Hash, Hasher},
    io,
    path::{Path, PathBuf},
};

fn main() -> io::Result<()> {
    // A packaged crate has strangers for neighbours, and a lock file with the hashes of our others.
    let (root, crates) = match Path::new("Cargo.toml.orig").exists() {
        true => (".", vec![".".into()]),
        false => ("../..", entries(Path::new(".."))?),
    };
    let sources = crates.iter().flat_map(|it| [it.join("Cargo.toml"), it.join("src")]);
    let workspace = ["Cargo.toml", "Cargo.lock"].map(|file| Path::new(root).join(file));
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

fn entries(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}
