//! Generates a random history: replicas write every kind of operation and exchange runs.

use bytes::Bytes;
use cdg_core::{
    Commit, Document, ErrorKind, MAIN_BRANCH, MemorySource, Redaction, Result, Transaction, Unit,
    Writer,
};
use cdg_delta::{
    BlobId, FileId, FileMode, ManifestEntry, Operation, Role, Run, RunBody, RunHeader, SpliceWriter,
};
use cdg_graph::{ActorId, DeltaId};
use rand::prelude::{IndexedRandom, IteratorRandom, Rng, StdRng};

use crate::model::Model;

const PATHS: [&str; 6] = ["a", "b", "c", "a/x", "a/x/y", "d/e"];
const BRANCHES: [&str; 3] = [MAIN_BRANCH, "first", "second"];
const BLOBS: [&[u8]; 4] = ["base é text".as_bytes(), b"other", b"\xff\x00", b"\xfe"];

struct Replica {
    document: Document<MemorySource>,
    writer: Writer,
    /// Whether git changes the files of each new branch, so that its merges revive text.
    has_git: bool,
}

/// What a write can refer to. Some of it is stale, so that some writes are refused.
struct Context {
    /// Each file's path and length.
    files: Vec<(String, u64)>,
    messages: Vec<DeltaId>,
    redaction: Redaction,
}

#[derive(Default)]
pub struct History {
    /// In a causal order.
    pub runs: Vec<Run>,
    pub model: Model,
}

fn generate_text(rng: &mut StdRng, max_length: usize) -> String {
    (0..rng.random_range(0..=max_length))
        .map(|_| {
            ['a', 'b', 'c', 'd', ' ', '\n', 'é', '😀']
                .choose(rng)
                .unwrap()
        })
        .collect()
}

fn generate_range(rng: &mut StdRng, length: u64) -> (u64, u64) {
    let offset = rng.random_range(0..=length);
    (offset, rng.random_range(0..=(length - offset).min(8)))
}

/// Generates replacements, typing, backspacing and forward deletion.
fn generate_splices(rng: &mut StdRng, length: u64) -> Vec<(u64, u64, String)> {
    let (offset, count) = generate_range(rng, length);
    let text = generate_text(rng, 6);
    match rng.random_range(0..10) {
        0 => (offset..offset + count)
            .rev()
            .map(|offset| (offset, 1, String::new()))
            .collect(),
        1 => (0..count).map(|_| (offset, 1, String::new())).collect(),
        2..6 => text
            .chars()
            .zip(offset..)
            .map(|(character, offset)| (offset, 0, character.into()))
            .collect(),
        6 => vec![
            (offset, count, text),
            (offset / 2, 0, generate_text(rng, 3)),
        ],
        _ => vec![(offset, count, text)],
    }
}

fn generate_manifest(rng: &mut StdRng) -> Vec<ManifestEntry> {
    let contents = [
        ("a", BLOBS[0]),
        ("b", BLOBS[rng.random_range(0..2)]),
        ("d/e", BLOBS[2]),
    ];
    let entries = contents.map(|(path, content)| ManifestEntry {
        path: path.into(),
        mode: FileMode::Regular,
        blob: BlobId::compute(content),
        scalar_count: str::from_utf8(content)
            .ok()
            .map(|text| text.chars().count() as u32),
    });
    entries.to_vec()
}

fn apply_random_write(
    rng: &mut StdRng,
    transaction: &mut Transaction<'_, MemorySource>,
    context: &Context,
) -> Result<()> {
    let message = context.messages.choose(rng).copied();
    transaction.set_cause(message.filter(|_| rng.random_bool(0.9)), false)?;
    let new_path = PATHS.choose(rng).unwrap();
    let text = generate_text(rng, 12);
    let binary = Bytes::from_static(BLOBS[rng.random_range(2..4)]);
    let file = if rng.random() {
        context.files.first()
    } else {
        context.files.choose(rng)
    };
    let Some((path, length)) = file else {
        return match rng.random() {
            true => transaction.import_tree("commit", generate_manifest(rng)),
            false => transaction.create_file(new_path, &text, FileMode::Regular),
        };
    };
    match rng.random_range(0..40) {
        0..4 => {
            let external_id = *[None, None, Some("x"), Some("y")].choose(rng).unwrap();
            transaction
                .append_message(Role::Tool, &text, message, external_id)
                .map(drop)
        }
        4..6 => message.map_or(Ok(()), |message| {
            text.split_inclusive(' ')
                .try_for_each(|chunk| transaction.extend_message(message, chunk))
        }),
        6..8 => transaction.create_file(new_path, &text, FileMode::Regular),
        8 => transaction.create_binary_file(new_path, binary, FileMode::Executable),
        9 => transaction.set_blob(path, rng.random_bool(0.6).then_some(binary)),
        10 => transaction.set_mode(
            path,
            *[FileMode::Executable, FileMode::Symlink]
                .choose(rng)
                .unwrap(),
        ),
        11..15 => transaction.rename_file(path, new_path),
        15..17 => transaction.remove_file(path),
        17..20 => {
            let (offset, length) = generate_range(rng, *length);
            transaction
                .add_comment(path, offset, length, &text, Unit::Scalar)
                .map(drop)
        }
        20 => transaction.resolve_conflicts(path),
        21 => transaction.redact(context.redaction.clone()).map(drop),
        // One run for each keystroke, which the index joins into a series.
        22..26 => generate_splices(rng, *length)
            .chunks(1)
            .try_for_each(|splice| transaction.edit_file(path, splice, Unit::Scalar).map(drop))
            .or(Ok(())),
        _ => transaction
            .edit_file(path, &generate_splices(rng, *length), Unit::Scalar)
            .map(drop),
    }
}

/// Edits each text file as the checkout of an older commit does.
fn apply_git_change(
    rng: &mut StdRng,
    transaction: &mut Transaction<'_, MemorySource>,
    context: &Context,
) -> Result<()> {
    let record = cdg_delta::GitRecord {
        commit: "older".into(),
        previous_commit: Some("commit".into()),
        git_branch: None,
    };
    let message = transaction.append_message(Role::Tool, "git", None, None)?;
    transaction.add_git_record(record, Some(message))?;
    transaction.set_cause(Some(message), false)?;
    for (path, length) in context.files.iter().filter(|(_, length)| *length > 0) {
        let (offset, count) = generate_range(rng, *length);
        let deletions = match rng.random() {
            true => vec![(offset, count, "")],
            false => vec![(offset, 1, ""); count as usize],
        };
        transaction.edit_file(path, &deletions, Unit::Scalar)?;
    }
    Ok(())
}

impl Replica {
    fn build_context(&mut self, rng: &mut StdRng, version: &[DeltaId]) -> Result<Context> {
        let document = &mut self.document;
        let mut files = Vec::new();
        for entry in document.list_files(version)? {
            let length = if entry.blob.is_some() {
                0
            } else {
                document.get_file_length(version, &entry.path, Unit::Scalar)?
            };
            files.push((entry.path.to_string(), length));
        }
        let redaction = match files.choose(rng).filter(|_| rng.random_bool(0.8)) {
            Some((path, length)) => {
                let (offset, length) = generate_range(rng, *length);
                document.locate_file_range(version, path, offset, length)?
            }
            None => document.locate_text("😀")?,
        };
        let messages = document.list_message_ids(&document.get_graph().get_frontier())?;
        Ok(Context {
            files,
            messages,
            redaction,
        })
    }

    fn choose_delta(&self, rng: &mut StdRng) -> Option<DeltaId> {
        let (actor, length) = self.document.get_graph().list_actors().choose(rng)?;
        Some(DeltaId::new(actor, rng.random_range(0..length)))
    }

    fn generate_commit(&mut self, rng: &mut StdRng) -> Result<Commit> {
        let time_ms = rng.random_range(0..1 << 40) % 12_000;
        let past_version = Vec::from_iter(self.choose_delta(rng));
        if rng.random_bool(0.1) {
            self.writer.set_branch(BRANCHES.choose(rng).unwrap());
        }
        let Ok(head) = self.document.get_head(self.writer.get_branch()) else {
            return Ok(self
                .document
                .begin_fork(&mut self.writer, &past_version, None, time_ms)?
                .finish());
        };
        let is_in_past =
            rng.random_bool(0.1) && self.document.contains_version(&head, &past_version)?;
        let version = if is_in_past { &past_version[..] } else { &head };
        let context = self.build_context(rng, version)?;
        let is_start = self.has_git
            && matches!(version, &[tip] if self.document.get_run_structure(tip)?.operation == Operation::Fork);
        let mut transaction =
            self.document
                .begin_transaction(&mut self.writer, Some(version), time_ms)?;
        if is_start {
            apply_git_change(rng, &mut transaction, &context)?;
            return Ok(transaction.finish());
        }
        for _ in 0..rng.random_range(1..=3) {
            let previous_version = transaction.get_version().clone();
            let result = match rng.random_bool(if self.has_git { 0.3 } else { 0.1 }) {
                true => transaction
                    .merge_branch(BRANCHES.choose(rng).unwrap())
                    .map(drop),
                false => apply_random_write(rng, &mut transaction, &context),
            };
            if let Err(error) = result {
                assert!(
                    !matches!(
                        error.get_kind(),
                        ErrorKind::Corrupt | ErrorKind::Unavailable
                    ),
                    "{error}"
                );
                assert_eq!(
                    *transaction.get_version(),
                    previous_version,
                    "a refused write added a run: {error}"
                );
            }
        }
        Ok(transaction.finish())
    }
}

impl History {
    pub fn generate(rng: &mut StdRng, has_git: bool) -> Self {
        let mut history = Self::default();
        history
            .model
            .blobs
            .extend(BLOBS.map(|content| (BlobId::compute(content), Bytes::from_static(content))));
        let create_replica = |number| Replica {
            document: Document::new(history.create_source(), crate::generate_options(rng)),
            writer: Writer::new(
                ActorId(rng.random()),
                &format!("author{number}"),
                MAIN_BRANCH,
            ),
            has_git,
        };
        let mut replicas: Vec<_> = (0..3).map(create_replica).collect();
        let has_faulty_client = rng.random_bool(0.3);
        for _ in 0..rng.random_range(5..90) {
            let (index, peer_index) = (rng.random_range(0..3), rng.random_range(0..3));
            if rng.random_bool(0.4) {
                let peer_graph = replicas[peer_index].document.get_graph();
                let runs: Vec<_> = history
                    .runs
                    .iter()
                    .filter(|run| peer_graph.contains(run.header.id))
                    .cloned()
                    .collect();
                let blobs = history.model.blobs.clone().into_iter().collect();
                replicas[index]
                    .document
                    .add_commit(&Commit {
                        runs,
                        blobs,
                        ..Commit::default()
                    })
                    .unwrap();
            }
            let replica = &mut replicas[index];
            let commit = match has_faulty_client && rng.random_bool(0.1) {
                true => Commit {
                    runs: Vec::from_iter(history.generate_faulty_run(rng, replica)),
                    ..Commit::default()
                },
                false => replica.generate_commit(rng).unwrap(),
            };
            // Some saves fail.
            if rng.random_bool(0.95) {
                replica.document.add_commit(&commit).unwrap();
                history.model.blobs.extend(commit.blobs);
                commit
                    .runs
                    .iter()
                    .for_each(|run| history.model.add_run(run));
                history.runs.extend(commit.runs);
            }
        }
        for replica in replicas.iter_mut().filter(|_| !has_faulty_client) {
            assert_eq!(replica.document.list_invalid_deltas().unwrap(), []);
        }
        history
    }

    /// Returns a source with every blob and no chunks.
    pub fn create_source(&self) -> MemorySource {
        let mut source = MemorySource::default();
        for content in self.model.blobs.values() {
            source.add_blob(content.clone());
        }
        source
    }

    /// Generates a well-formed run whose offsets, target and cause are not validated.
    fn generate_faulty_run(&self, rng: &mut StdRng, replica: &Replica) -> Option<Run> {
        let target = replica.choose_delta(rng)?;
        let header = &self.model.deltas[&target].header;
        let file = header
            .operation
            .get_file()
            .unwrap_or(FileId::Created(target));
        let (offset, length) = generate_range(rng, 20);
        let mut splices = SpliceWriter::default();
        splices.push(offset as u32, length as u32, "?");
        let (operation, body) = match rng.random_range(0..5) {
            _ if replica.has_git => {
                let revival = cdg_delta::Revival {
                    offset: offset as u32 / 2,
                    skip_count: length as u32 / 4,
                    length: length as u32 % 4,
                };
                (Operation::Revive { file, revival }, RunBody::default())
            }
            0 => (
                Operation::Comment {
                    file,
                    offset: offset as u32,
                    length: length as u32,
                },
                RunBody::from_text("?"),
            ),
            1 => (
                Operation::ExtendMessage {
                    message: target,
                    count: 1,
                },
                RunBody::from_text("?"),
            ),
            2 => (
                Operation::RenameFile {
                    file,
                    path: "a".into(),
                },
                RunBody::default(),
            ),
            _ => (Operation::Splices { file, count: 1 }, splices.finish()),
        };
        let (parent, cause) = (replica.choose_delta(rng)?, replica.choose_delta(rng)?);
        let id = DeltaId::new(ActorId(rng.random()), 0);
        Some(Run {
            header: RunHeader {
                id,
                parents: parent.into(),
                cause,
                // Only a splice can be encoded with an origin.
                attribution: header.attribution.clone().filter(|attribution| {
                    attribution.origin.is_none() || matches!(operation, Operation::Splices { .. })
                }),
                operation,
                ..header.clone()
            },
            body,
        })
    }
}
