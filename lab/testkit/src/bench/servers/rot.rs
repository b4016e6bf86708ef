//! One flipped bit in a data folder.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use rand::{Rng, RngExt, seq::IndexedRandom};

/// Flips a random bit of a random file, and says which. The guardian must not be running.
pub fn flip_a_bit(data: &Path, rng: &mut impl Rng) -> Result<(PathBuf, u64)> {
    let files = files(data)?;
    let path = files.choose(rng).context("it has no file")?;
    // Preloaded segments are hard links, which the other guardians share.
    let copy = data.with_extension("rotting");
    let bit = rng.random_range(0..fs::copy(path, &copy)? * 8);
    let (file, mut byte) = (File::options().read(true).write(true).open(&copy)?, [0]);
    file.read_exact_at(&mut byte, bit / 8)?;
    file.write_all_at(&[byte[0] ^ (1 << (bit % 8))], bit / 8)?;
    fs::rename(copy, path)?;
    Ok((path.strip_prefix(data)?.to_owned(), bit))
}

/// The files that have a bit to flip, but for those that were moved aside, which nobody reads.
fn files(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let metadata = entry.metadata()?;
        if metadata.is_file() && metadata.len() > 0 {
            found.push(entry.path());
        } else if metadata.is_dir()
            && !entry.file_name().as_encoded_bytes().starts_with(b"damaged-")
        {
            found.extend(files(&entry.path())?);
        }
    }
    found.sort();
    Ok(found)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_bit_flips_and_a_hard_link_keeps_the_original() {
        let root = tempfile::tempdir().unwrap();
        let (data, link) = (root.path().join("data"), root.path().join("link"));
        assert!(
            fs::create_dir(&data).is_ok()
                && flip_a_bit(&data, &mut harbormint_seeds::rng()).is_err()
        );
        for (folder, len) in [("segments", 100), ("proofs", 0), ("damaged-segments", 100)] {
            fs::create_dir(data.join(folder)).unwrap();
            fs::write(data.join(folder).join("00"), vec![0; len]).unwrap();
        }
        fs::hard_link(data.join("segments/00"), &link).unwrap();
        assert_eq!(files(&data).unwrap(), [data.join("segments/00")]);

        let (file, bit) = flip_a_bit(&data, &mut harbormint_seeds::rng()).unwrap();
        let mut expected = [0; 100];
        assert_eq!(fs::read(link).unwrap(), expected);
        expected[bit as usize / 8] = 1 << (bit % 8);
        assert_eq!(fs::read(data.join(file)).unwrap(), expected);
    }
}
