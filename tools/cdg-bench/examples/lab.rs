#![allow(dead_code, clippy::all)]
#[path = "../src/archive.rs"]
mod archive;
#[path = "../src/digest.rs"]
mod digest;
use cdg_client::{Batch, Replica, Store};
use cdg_delta::{Chunk, join_runs};
use rayon::prelude::*;
use std::path::Path;
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn cpu() -> f64 {
    let mut t = libc::timespec {
        tv_sec: 0,
        tv_nsec: 0,
    };
    // SAFETY: lab
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut t) };
    t.tv_sec as f64 * 1e3 + t.tv_nsec as f64 / 1e6
}
fn mark(name: &str, last: &mut f64) {
    let s = std::fs::read_to_string("/proc/self/status").unwrap();
    let g = |k: &str| {
        s.lines()
            .find(|l| l.starts_with(k))
            .unwrap()
            .split_whitespace()
            .nth(1)
            .unwrap()
            .parse::<u64>()
            .unwrap()
            / 1024
    };
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    println!(
        "{name}: {:.0} ms rss {} peak {} faults {}",
        cpu() - *last,
        g("VmRSS"),
        g("VmHWM"),
        stat.split(' ').nth(9).unwrap()
    );
    *last = cpu();
}
fn main() -> anyhow::Result<()> {
    let a: Vec<String> = std::env::args().collect();
    let dir = Path::new(&a[2]);
    if a[1] == "make" {
        let mut entries = archive::read_archive(Path::new(&a[3]))?.into_iter();
        let (d, counts): (serde_json::Value, Vec<usize>) =
            serde_json::from_slice(&entries.next().unwrap())?;
        println!("{}", d["digest"]);
        let groups: Vec<Vec<Chunk>> = counts
            .iter()
            .map(|&c| {
                entries
                    .by_ref()
                    .take(c)
                    .map(|b| Chunk::from_bytes(b).unwrap())
                    .collect()
            })
            .collect();
        let store = Store::open(dir, "p/t")?;
        store.commit(Batch {
            chunks: groups[0].clone(),
            ..Batch::default()
        })?;
        Replica::from_store(store.clone(), "a")?.save_snapshots()?;
        let joined: Vec<Vec<Chunk>> = groups[1..]
            .par_iter()
            .map(|g| Chunk::encode_all(&join_runs(g.iter().flat_map(|c| c.decode_runs().unwrap()))))
            .collect();
        let (mut f, mut t) = (0, 0);
        for g in joined.chunks(4) {
            for c in g.iter().flatten() {
                t += c.as_bytes().len();
                f += c.split_transcript().0.as_bytes().len();
            }
            store.commit(Batch {
                chunks: g.concat(),
                ..Batch::default()
            })?;
        }
        println!("files {f} total {t}");
        return Ok(());
    }
    let mut last = cpu();
    let store = Store::open_existing(dir)?;
    let mut options = cdg_core::Options::default();
    if let Ok(m) = std::env::var("BUDGET") {
        options.memory_budget_bytes = m.parse::<usize>()? << 20;
    }
    let mut replica = Replica::new_unrefreshed(store, "a", options);
    mark("open", &mut last);
    let head = replica.get_head()?;
    mark("index", &mut last);
    if a[1] == "index" {
        return Ok(());
    }
    if a[1] == "prepare" {
        while replica.prepare_merges()? {}
        mark("prepare", &mut last);
    }
    let entries = replica.get_document().list_files(&head)?;
    mark("tree", &mut last);
    if a[1] == "small" {
        let paths: Vec<&str> = entries
            .iter()
            .filter(|e| !e.path.starts_with("src/file_"))
            .map(|e| &*e.path)
            .collect();
        let d = replica
            .get_document()
            .map_paths(&head, &paths, digest::compute_file_digest)?;
        println!(
            "{} files {} chars {}",
            paths.len(),
            d.iter().map(|d| d.length).sum::<u64>(),
            digest::compute_hash(d)
        );
    } else {
        println!(
            "{}",
            digest::compute_tree_digest(replica.get_document(), &head)?
        );
    }
    mark("read", &mut last);
    println!("total {:.0}", cpu());
    std::process::exit(0)
}
