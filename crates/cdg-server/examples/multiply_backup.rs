//! Writes a backup with many copies of the threads in another, to measure a cluster with years of threads.
//!
//! `cargo run --release -p cdg-server --example multiply_backup -- SOURCE TARGET THREAD_COUNT`
//!
//! `SOURCE` must have one generation, and threads without blobs. `cdg cluster restore` reads `TARGET`.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use bytes::Bytes;
use cdg_host::store::WriteBatch;
use cdg_wire::get_thread_shard;
use serde_json::{Value, json};

const PAGE_ENTRY_COUNT: usize = 8192;
const PROJECT_COUNT: usize = 20;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;
/// The first byte of a key, the rest after the thread's name, and the value.
type ThreadEntry = (u8, Bytes, Bytes);

fn read_threads(directory: &Path, shards: &[Value]) -> Result<Vec<Vec<ThreadEntry>>> {
    let mut threads = BTreeMap::<Bytes, Vec<ThreadEntry>>::new();
    for page in shards.iter().filter_map(Value::as_array).flatten() {
        let digest = page["digest"].as_str().ok_or("a page has no digest")?;
        let content = fs::read(directory.join(format!("pages/{}/{digest}", &digest[..2])))?;
        for operation in WriteBatch::decode(&content.into())?.operations {
            if let (_, key, Some(value)) = operation.get_fields()
                && matches!(key[0], b'n' | b't')
            {
                let end = key.iter().position(|&byte| byte == 0).unwrap_or(key.len());
                let entries = threads.entry(key.slice(1..end)).or_default();
                entries.push((key[0], key.slice(end..), value.clone()));
            }
        }
    }
    Ok(threads.into_values().collect())
}

fn write_page(directory: &Path, entries: &[(Vec<u8>, Bytes)]) -> Result<Value> {
    let mut page = WriteBatch::default();
    (entries.iter()).for_each(|(key, value)| page.put(key.clone(), value.clone()));
    let content = page.encode();
    let digest = blake3::hash(&content).to_hex();
    let directory = directory.join("pages").join(&digest[..2]);
    fs::create_dir_all(&directory)?;
    fs::write(directory.join(digest.as_str()), content)?;
    Ok(json!({"start_key": hex::encode(&entries[0].0), "digest": digest.as_str()}))
}

fn main() -> Result<()> {
    let [_, source, target, thread_count] = &Vec::from_iter(std::env::args())[..] else {
        return Err("expected SOURCE TARGET THREAD_COUNT".into());
    };
    let (source, target) = (Path::new(source), Path::new(target));
    let manifest: Value = serde_json::from_slice(&fs::read(source.join("generations/1.json"))?)?;
    let shards = manifest["shards"]
        .as_array()
        .ok_or("the manifest has no shards")?;
    let threads = read_threads(source, shards)?;
    let format_name = |index: usize| {
        let number = (index as u32).wrapping_mul(0x85EB_CA6B);
        format!(
            "project{}/alice-2027-01-09-{number:08x}",
            index % PROJECT_COUNT
        )
    };
    let mut shard_indexes = vec![Vec::new(); shards.len()];
    for index in 0..thread_count.parse()? {
        shard_indexes[get_thread_shard(&format_name(index).parse()?, shards.len() as u32) as usize]
            .push(index);
    }
    let mut shard_pages = Vec::new();
    for indexes in shard_indexes {
        let mut entries = Vec::new();
        for index in indexes {
            let name = format_name(index);
            for (tag, suffix, value) in &threads[index % threads.len()] {
                entries.push(([&[*tag], name.as_bytes(), suffix].concat(), value.clone()));
            }
        }
        entries.sort_unstable();
        let pages = entries
            .chunks(PAGE_ENTRY_COUNT)
            .map(|entries| write_page(target, entries));
        shard_pages.push(pages.collect::<Result<Vec<_>>>()?);
    }
    // Format 2 needs no checksum.
    let manifest =
        json!({"format_version": 2, "source": manifest["source"], "shards": shard_pages});
    fs::create_dir_all(target.join("generations"))?;
    Ok(fs::write(
        target.join("generations/1.json"),
        manifest.to_string(),
    )?)
}
