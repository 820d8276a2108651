//! After one flipped bit in any file of a store, every call fails or gives its undamaged answer.

use std::fmt::Debug;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::BytesMut;
use cdg_client::{Batch, Replica, Store, Transaction, verify_store};
use cdg_core::{MAIN_BRANCH, Unit, Writer};
use cdg_delta::{Chunk, FileMode, Role, Run};
use cdg_graph::ActorId;
use cdg_host::store::MemoryShards;
use cdg_host::{Host, HostConfig, HostOutput, WORKER_COUNT, read_thread_chunks};
use cdg_sync::{ClientConfig, ClientOutput, ReplicaStore, SyncClient};
use cdg_wire::{ClientFrame, Identity, ServerDecoder, ServerEncoder};
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;
/// Relative paths and contents.
type StoreImage = Vec<(PathBuf, Vec<u8>)>;

#[derive(Debug, PartialEq)]
enum Answer {
    Value(String),
    Runs(Vec<Run>),
}

/// The answer of each call, or `None` for an error.
#[derive(Default)]
struct Answers(Vec<Option<Answer>>);

impl Answers {
    fn add_value<E>(&mut self, result: std::result::Result<impl Debug, E>) {
        self.0
            .push(result.ok().map(|value| Answer::Value(format!("{value:?}"))));
    }

    fn add_runs<E>(&mut self, result: std::result::Result<Vec<Chunk>, E>) {
        self.0.push(result.ok().map(|chunks| {
            Answer::Runs(
                chunks
                    .iter()
                    .flat_map(|chunk| chunk.decode_runs().unwrap())
                    .collect(),
            )
        }));
    }

    fn read_store(&mut self, store: &Store) -> Result<Replica> {
        self.add_value(
            store
                .get_counts()
                .map(|counts| (store.get_thread(), counts)),
        );
        self.add_value(store.list_metadata(""));
        self.add_value(store.clone().list_unacknowledged());
        self.add_runs(store.read_unsent_chunks(&|_| 0, usize::MAX));
        let mut replica = Replica::from_store(store.clone(), "reader")?;
        let document = replica.get_document();
        let version = document.get_graph().get_frontier();
        for branch in document.list_branches() {
            self.add_value(document.get_head(&branch));
        }
        for &id in version.iter() {
            self.add_value(store.get_uploader(id));
        }
        for entry in document.list_files(&version)? {
            match entry.blob {
                Some(blob) => self.add_value(
                    store
                        .read_blob(blob)
                        .map(|content| content.map(|bytes| crc32fast::hash(&bytes))),
                ),
                None => self.add_value(document.read_file(&version, &entry.path)),
            }
        }
        self.add_value(document.compute_state_hash(&version));
        Ok(replica)
    }

    /// Stops at a failed write, after which later answers are not comparable.
    fn use_store(&mut self, directory: &Path) -> Result<()> {
        let store = Store::open_existing(directory)?;
        let mut replica = self.read_store(&store)?;
        let head = replica.get_head()?;
        let document = replica.get_document();
        let mut files = document.list_files(&head)?;
        files.retain(|entry| entry.blob.is_none());
        let message = document.list_message_ids(&head)?[0];
        let redaction = document.locate_message(message)?;
        save_writes(
            &mut replica,
            &mut Writer::new(ActorId(1), "writer", MAIN_BRANCH),
            |transaction| {
                for entry in files {
                    transaction.edit_file(&entry.path, &[(0, 0, "new")], Unit::Scalar)?;
                }
                transaction.redact(redaction)
            },
        )?;
        self.add_runs(Result::Ok(sync_with_empty_host(store.clone())?));
        drop((replica, store));
        self.read_store(&Store::open_existing(directory)?).map(drop)
    }
}

/// As [`Replica::write`], but with reproducible IDs and times.
fn save_writes<T>(
    replica: &mut Replica,
    writer: &mut Writer,
    build: impl FnOnce(&mut Transaction) -> cdg_core::Result<T>,
) -> Result<T> {
    let mut transaction = replica.read()?.begin_transaction(writer, None, 0)?;
    let value = build(&mut transaction)?;
    let commit = transaction.finish();
    replica.get_store().commit_unsynced(Batch {
        blobs: commit.blobs,
        chunks: Chunk::encode_all(&commit.runs),
        ..Batch::default()
    })?;
    Ok(value)
}

/// Returns the log of the host after the sync.
fn sync_with_empty_host(mut store: Store) -> Result<Vec<Chunk>> {
    let config = ClientConfig::new(
        vec!["host".into()],
        String::new(),
        store.get_thread().parse()?,
        0,
    );
    let thread = config.thread.clone();
    let identity = Arc::new(Identity {
        user: "writer".into(),
        roles: [(thread.get_project().to_owned(), "write".parse()?)].into(),
    });
    let mut host = Host::new(HostConfig {
        shard_count: 1,
        ..HostConfig::default()
    });
    host.set_cluster(Default::default());
    host.handle_leadership_gained(0);
    let (mut client, mut shards) = (SyncClient::new(config), MemoryShards::default());
    let mut codecs = FxHashMap::<_, (BytesMut, ServerDecoder, ServerEncoder)>::default();
    client.start_sync(0, 10_000);
    let mut now_ms = 0;
    loop {
        now_ms += 10;
        client.advance(now_ms, &mut store);
        while let Some(output) = client.poll_output() {
            match output {
                ClientOutput::Connect { socket, .. } => client.handle_connected(socket),
                ClientOutput::Close { socket } => host.handle_disconnect(socket),
                ClientOutput::Send { socket, bytes } => {
                    let (input, decoder, _) = codecs.entry(socket).or_default();
                    input.extend_from_slice(&bytes);
                    while let Some(frame) = decoder.decode_frame(input)? {
                        match frame {
                            ClientFrame::Hello { version, .. } => {
                                host.handle_connect(socket, identity.clone(), version)
                            }
                            frame => host.handle_frame(socket, frame),
                        }
                    }
                }
                ClientOutput::SyncFinished { result, .. } => {
                    result?;
                    return Ok(read_thread_chunks(&mut shards, 0, &thread)?);
                }
            }
        }
        for worker in 0..WORKER_COUNT {
            for job in host.poll_jobs(worker) {
                host.handle_job_result(job.run(&mut shards));
            }
        }
        host.run_deferred_work(usize::MAX);
        while let Some(output) = host.poll_output() {
            match output {
                HostOutput::Send { connection, frame } => {
                    let mut bytes = Vec::new();
                    let (.., encoder) = codecs.entry(connection).or_default();
                    encoder.encode_frame(&frame, &mut bytes);
                    client.handle_bytes(connection, &bytes);
                }
                HostOutput::Propose {
                    shard,
                    proposal,
                    batch,
                } => {
                    shards.apply(shard, &batch);
                    host.handle_applied(shard, Some(proposal), &batch);
                }
                HostOutput::ReadIndex { shard, request } => {
                    host.handle_read_confirmed(shard, request)
                }
                _ => {}
            }
        }
    }
}

fn read_image(directory: &Path) -> StoreImage {
    let entries = ["", "data", "snapshots"].map(|name| fs::read_dir(directory.join(name)));
    let paths = entries
        .into_iter()
        .flatten()
        .flatten()
        .map(|entry| entry.unwrap().path());
    let mut image: StoreImage = paths
        .filter(|path| path.is_file())
        .map(|path| {
            (
                path.strip_prefix(directory).unwrap().to_owned(),
                fs::read(&path).unwrap(),
            )
        })
        .collect();
    image.sort();
    image
}

/// Uses a copy of `image`, in which `flip` gives the index of a file and of a bit to invert.
fn collect_answers(image: &StoreImage, flip: Option<(usize, usize)>) -> Vec<Option<Answer>> {
    let directory = tempfile::tempdir().unwrap();
    for name in ["data", "snapshots"] {
        fs::create_dir(directory.path().join(name)).unwrap();
    }
    let mut image = image.clone();
    if let Some((file_index, bit_index)) = flip {
        image[file_index].1[bit_index / 8] ^= 1 << (bit_index % 8);
    }
    for (path, content) in image {
        fs::write(directory.path().join(path), content).unwrap();
    }
    let mut answers = Answers::default();
    let result = answers.use_store(directory.path());
    answers.add_value(result);
    answers.0
}

/// Flips one bit in each interval of `get_stride(path, bit_count)` bits of each file. Returns a
/// description of each flip that gave a wrong answer or a panic.
fn flip_bits(image: &StoreImage, get_stride: impl Fn(&Path, usize) -> usize) -> Vec<String> {
    let expected = collect_answers(image, None);
    assert!(expected.iter().all(Option::is_some));
    let mut failures = Vec::new();
    for (file_index, (path, content)) in image.iter().enumerate() {
        let stride = get_stride(path, 8 * content.len()).max(1);
        let run_trial = |index: usize| {
            let bit_index =
                index * stride + StdRng::seed_from_u64(index as u64).random_range(0..stride);
            let Ok(answers) =
                std::panic::catch_unwind(|| collect_answers(image, Some((file_index, bit_index))))
            else {
                return Err(format!("bit {bit_index} of {path:?}: panic"));
            };
            let mut pairs = answers.iter().zip(&expected);
            match pairs.position(|(answer, expected)| answer.is_some() && answer != expected) {
                Some(index) => Err(format!(
                    "bit {bit_index} of {path:?}: answer {index} is wrong"
                )),
                None => Ok(answers != expected),
            }
        };
        let results: Vec<_> = (0..8 * content.len() / stride)
            .into_par_iter()
            .map(run_trial)
            .collect();
        let error_count = results.iter().filter(|result| **result == Ok(true)).count();
        println!(
            "{path:?}: {} flips, {error_count} gave errors",
            results.len()
        );
        failures.extend(results.into_iter().filter_map(|result| result.err()));
    }
    failures
}

/// Returns the image of a killed process, with a redaction, repacks, blobs and snapshots.
fn create_image() -> Result<StoreImage> {
    let directory = tempfile::tempdir()?;
    let replica = &mut Replica::open(directory.path(), "project/thread", "joelle")?;
    let writer = &mut Writer::new(ActorId(2), "joelle", MAIN_BRANCH);
    let random = &mut StdRng::seed_from_u64(0);
    let secret = save_writes(replica, writer, |transaction| {
        transaction.create_file("a", "text", FileMode::Regular)?;
        let content = Alphanumeric.sample_string(random, 70_000);
        transaction.create_binary_file("b", content.into(), FileMode::Regular)?;
        transaction.append_message(Role::User, "secret", None, None)
    })?;
    for index in 0..300 {
        save_writes(replica, writer, |transaction| {
            transaction.append_message(Role::Tool, "edit", None, None)?;
            let splices = [(); 4].map(|()| {
                (
                    random.random_range(0..4),
                    0,
                    Alphanumeric.sample_string(random, 2),
                )
            });
            transaction.edit_file("a", &splices, Unit::Scalar)
        })?;
        if index == 280 {
            let redaction = replica.read()?.locate_message(secret)?;
            save_writes(replica, writer, |transaction| transaction.redact(redaction))?;
            sync_with_empty_host(replica.get_store().clone())?;
            verify_store(replica.get_store())?;
        }
    }
    // The last commit adds no run.
    let mut batch = Batch::default();
    batch.metadata.push(("key".into(), Some(vec![1])));
    replica.get_store().commit(batch)?;
    assert!(replica.get_store().list_snapshots()?.len() >= 2);
    Ok(read_image(directory.path()))
}

#[test]
fn sampled_flips_give_no_wrong_answer() {
    let failures = flip_bits(&create_image().unwrap(), |_, bit_count| {
        (bit_count / 250).max(8)
    });
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
#[ignore = "takes minutes, and needs CDG_FLIP_STORE"]
fn flips_in_an_existing_store_give_no_wrong_answer() {
    let image = read_image(std::env::var("CDG_FLIP_STORE").unwrap().as_ref());
    let stride = std::env::var("CDG_FLIP_STRIDE").map_or(1, |value| value.parse().unwrap());
    let failures = flip_bits(&image, |path, bit_count| match path.to_str() {
        Some(name) if name.ends_with(".log") => stride,
        _ => bit_count / 2000,
    });
    assert!(failures.is_empty(), "{failures:#?}");
}
