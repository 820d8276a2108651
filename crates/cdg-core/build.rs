//! Computes the digest that ties an index checkpoint to the source code that produced it.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;
use std::{fs, io};

/// Everything that determines the layout or the meaning of a serialized index.
const SOURCES: [&str; 4] = [
    "src/checkpoint.rs",
    "src/index",
    "../cdg-delta/src",
    "../cdg-graph/src",
];

fn main() -> io::Result<()> {
    let mut hasher = DefaultHasher::new();
    for source in SOURCES {
        println!("cargo::rerun-if-changed={source}");
        hash_files(Path::new(source), &mut hasher)?;
    }
    println!(
        "cargo::rustc-env=INDEX_SOURCE_DIGEST={:016x}",
        hasher.finish()
    );
    Ok(())
}

fn hash_files(path: &Path, hasher: &mut DefaultHasher) -> io::Result<()> {
    if path.is_file() {
        fs::read(path)?.hash(hasher);
        return Ok(());
    }
    let mut entries = fs::read_dir(path)?.collect::<io::Result<Vec<_>>>()?;
    entries.sort_by_key(fs::DirEntry::file_name);
    entries
        .iter()
        .try_for_each(|entry| hash_files(&entry.path(), hasher))
}
