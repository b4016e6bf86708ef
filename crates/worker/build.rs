//! Hashes the source by which a worker judges and signs, which must be the same as its guardian's.

mod source_hash;

fn main() -> std::io::Result<()> {
    source_hash::export(&["../crypto", "../ledger", "../protocol", "../worker"].map(Into::into))
}
