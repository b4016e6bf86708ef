//! Hashes the product's Rust source, for `--version`.

#[path = "../worker/source_hash.rs"]
mod source_hash;

fn main() -> std::io::Result<()> {
    source_hash::export(&source_hash::entries("..".as_ref())?)
}
