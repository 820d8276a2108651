//! Times the store and unmodified SQLite (WAL, `synchronous=FULL`) on equal chunks.

use std::path::Path;
use std::time::{Duration, Instant};

use cdg_client::{Batch, Store};
use cdg_core::{Document, Writer};
use cdg_delta::{Chunk, Role};
use cdg_graph::ActorId;
use rand::distr::{Alphanumeric, SampleString};
use rusqlite::Connection;

type Committer = Box<dyn Fn(&[Chunk]) + Send>;

fn open_store(directory: &Path) -> Committer {
    let store = Store::open(directory, "a/b").unwrap();
    Box::new(move |chunks| {
        store
            .commit(Batch {
                chunks: chunks.to_vec(),
                ..Batch::default()
            })
            .unwrap();
    })
}

fn open_sqlite(directory: &Path) -> Committer {
    let connection = Connection::open(directory.join("db")).unwrap();
    connection.busy_timeout(Duration::from_secs(60)).unwrap();
    let sql =
        "PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL; CREATE TABLE IF NOT EXISTS t (data)";
    connection.execute_batch(sql).unwrap();
    Box::new(move |chunks| {
        connection.execute_batch("BEGIN IMMEDIATE").unwrap();
        let mut insert = connection
            .prepare_cached("INSERT INTO t VALUES (?1)")
            .unwrap();
        for chunk in chunks {
            insert.execute([&chunk.as_bytes()[..]]).unwrap();
        }
        connection.execute_batch("COMMIT").unwrap();
    })
}

fn generate_chunks(count: usize, text_bytes: usize) -> Vec<Chunk> {
    let (mut document, mut writer) = (
        Document::default(),
        Writer::new(ActorId(rand::random()), "a", "main"),
    );
    let mut transaction = document.begin_transaction(&mut writer, None, 0).unwrap();
    for _ in 0..count {
        let text = Alphanumeric.sample_string(&mut rand::rng(), text_bytes);
        transaction
            .append_message(Role::Tool, &text, None, None)
            .unwrap();
    }
    transaction
        .finish()
        .runs
        .chunks(1)
        .map(Chunk::encode)
        .collect()
}

fn main() {
    for (handle_count, chunk_count, text_bytes, batch_length) in
        [(1, 2000, 20, 1), (20, 300, 20, 1), (1, 320, 670_000, 8)]
    {
        let inputs =
            Vec::from_iter((0..handle_count).map(|_| generate_chunks(chunk_count, text_bytes)));
        let designs = [
            ("log", open_store as fn(&Path) -> _),
            ("sqlite", open_sqlite),
        ];
        for (name, open) in designs.repeat(3) {
            let directory = tempfile::tempdir().unwrap();
            let committers = Vec::from_iter(inputs.iter().map(|_| open(directory.path())));
            let start = Instant::now();
            let mut times: Vec<_> = std::thread::scope(|scope| {
                let threads =
                    Vec::from_iter(committers.into_iter().zip(&inputs).map(|(commit, chunks)| {
                        scope.spawn(move || {
                            Vec::from_iter(chunks.chunks(batch_length).map(|batch| {
                                let start = Instant::now();
                                commit(batch);
                                start.elapsed()
                            }))
                        })
                    }));
                threads
                    .into_iter()
                    .flat_map(|thread| thread.join().unwrap())
                    .collect()
            });
            let total = start.elapsed();
            times.sort();
            let (p99, max) = (times[times.len() * 99 / 100], times[times.len() - 1]);
            let start = Instant::now();
            drop(open(directory.path()));
            println!(
                "{name} {handle_count}x{chunk_count}: total {total:.0?}, p99 {p99:.1?}, max {max:.0?}, open {:.1?}",
                start.elapsed()
            );
        }
    }
}
