//! Joining and slicing keep every field of every delta, and a chunk's two parts work apart.

use cdg_delta::*;
use cdg_graph::{ActorId, DeltaId};
use rand::prelude::*;

fn create_id(sequence: u32) -> DeltaId {
    DeltaId::new(ActorId(1), sequence)
}

/// Returns `count` runs of one delta each: bursts of keystrokes and of message chunks.
fn generate_saves(seed: u64, count: u32) -> Vec<Run> {
    let mut rng = StdRng::seed_from_u64(seed);
    let (mut time_ms, mut is_typing) = (1_700_000_000_000u64, true);
    let generate_save = |sequence| {
        is_typing ^= rng.random_bool(0.1);
        time_ms = time_ms.wrapping_add(
            *[0, 0, 160, 1000, 7000, u64::MAX, 1 << 63]
                .choose(&mut rng)
                .unwrap(),
        );
        let text = *["", "a", "a", "😀", "a line\n", "two\nlinés\n"]
            .choose(&mut rng)
            .unwrap();
        let (operation, body) = if is_typing {
            let mut writer = SpliceWriter::default();
            writer.push(rng.random_range(0..3), rng.random_range(0..2), text);
            (
                Operation::Splices {
                    file: FileId::Imported([1; 16]),
                    count: 1,
                },
                writer.finish(),
            )
        } else {
            (
                Operation::ExtendMessage {
                    message: create_id(0),
                    count: 1,
                },
                RunBody::from_text(text),
            )
        };
        let header = RunHeader {
            id: create_id(sequence),
            parents: create_id(sequence - 1).into(),
            branch: "main".into(),
            author: if rng.random_bool(0.95) {
                "joelle"
            } else {
                "git"
            }
            .into(),
            time_ms: operation.round_time(time_ms),
            cause: create_id(0),
            certainty: if rng.random_bool(0.95) {
                Certainty::Exact
            } else {
                Certainty::Inferred
            },
            attribution: None,
            operation,
        };
        Run { header, body }
    };
    (1..=count).map(generate_save).collect()
}

fn split_into_deltas(runs: &[Run]) -> Vec<Run> {
    let split_run = |run: &Run| {
        let sequences = run.header.id.sequence..run.header.get_end_sequence();
        Vec::from_iter(sequences.map(|sequence| run.slice(sequence..sequence + 1)))
    };
    runs.iter().flat_map(split_run).collect()
}

fn compute_hash(runs: &[Run]) -> [u8; 16] {
    let mut hasher = DeltaHasher::default();
    runs.iter().for_each(|run| hasher.add_run(run));
    hasher.finish()
}

#[test]
fn joined_runs_encode_and_slice_back_to_their_saves() {
    for seed in 0..500 {
        let saves = generate_saves(seed, 100);
        let joined = join_runs(saves.clone());
        assert!(joined.len() < 60, "seed {seed}");
        assert_eq!(
            Chunk::encode(&joined).decode_runs().as_ref(),
            Ok(&joined),
            "seed {seed}"
        );
        let mut batch = Vec::new();
        StreamEncoder::default().encode_runs(&joined, &mut batch);
        assert_eq!(
            StreamDecoder::default().decode_runs(&batch).as_ref(),
            Ok(&joined),
            "seed {seed}"
        );
        assert_eq!(split_into_deltas(&joined), saves, "seed {seed}");
    }
}

#[test]
fn comparisons_ignore_run_boundaries_and_notice_a_changed_field() {
    for seed in 0..200 {
        let mut saves = generate_saves(seed, 50);
        let joined = join_runs(saves.clone());
        let is_consistent = |save: &Run| joined.iter().all(|run| run.has_equal_overlap(save));
        assert_eq!(compute_hash(&joined), compute_hash(&saves), "seed {seed}");
        assert!(saves.iter().all(is_consistent), "seed {seed}");

        saves[seed as usize % 50].header.time_ms ^= 1;
        assert_ne!(compute_hash(&joined), compute_hash(&saves), "seed {seed}");
        assert!(!saves.iter().all(is_consistent), "seed {seed}");
    }
}

#[test]
fn redaction_commutes_with_joining() {
    for seed in 0..500 {
        let mut saves = generate_saves(seed, 60);
        let joined = join_runs(saves.clone());
        let ranges: Vec<_> = joined
            .iter()
            .flat_map(|run| run.locate_text([1..3, 5..14]))
            .collect();
        let redacted = Chunk::encode(&joined)
            .redact(&ranges)
            .unwrap()
            .unwrap()
            .decode_runs()
            .unwrap();
        for (run, original) in redacted.iter().zip(&joined) {
            let characters = original.body.get_text().chars().enumerate();
            let expected: String = characters
                .map(|(index, character)| {
                    if matches!(index, 1..3 | 5..14) {
                        '*'
                    } else {
                        character
                    }
                })
                .collect();
            assert_eq!(run.body.get_text(), expected, "seed {seed}");
        }
        for save in &mut saves {
            save.redact(&ranges);
        }
        assert_eq!(split_into_deltas(&redacted), saves, "seed {seed}");
    }
}

/// Returns keystrokes and chunks of a message, with `line_count` further lines in each chunk.
fn generate_conversation(line_count: usize) -> Vec<Run> {
    let mut saves = generate_saves(1, 3000);
    for save in saves
        .iter_mut()
        .filter(|save| save.header.operation.has_message_text())
    {
        save.body = RunBody::from_text("a line\n".repeat(line_count) + save.body.get_text());
    }
    join_runs(saves)
}

#[track_caller]
fn assert_keystroke_times(chunk: &Chunk, runs: &[Run]) {
    let times = chunk.decode_keystroke_times().unwrap();
    for save in split_into_deltas(runs) {
        let mut splices = save.body.list_splices();
        if splices.any(|splice| splice.delete_count as usize + splice.text.chars().count() == 1) {
            assert_eq!(
                times.find_time_ms(save.header.id),
                Some(save.header.time_ms)
            );
        }
    }
}

#[test]
fn keystroke_times_stay_with_the_files_part() {
    for (line_count, is_split) in [(0, false), (100, true)] {
        let runs = generate_conversation(line_count);
        let (files, transcript) = Chunk::encode(&runs).split_transcript();
        assert_eq!(transcript.is_some(), is_split);
        assert_keystroke_times(&files, &runs);
        if is_split {
            let sliced = files.replace_file_runs(&files.decode_file_runs().unwrap()[9..], false);
            assert_keystroke_times(&sliced, &runs[9..]);
        }
    }
}

#[test]
fn a_stored_files_part_of_version_2_still_accepts_its_transcript() {
    let runs = generate_conversation(0);
    let chunk = Chunk::encode(&runs);
    let bytes = chunk.as_bytes();
    let files = (0..bytes.len())
        .find_map(|end| Chunk::from_bytes(bytes.slice(..end)).ok())
        .unwrap();
    assert_eq!((bytes[0], files.has_transcript()), (2, false));
    assert_eq!(
        files.decode_keystroke_times().err(),
        Some(DecodeError::MissingTranscript)
    );
    assert_eq!(
        files.replace_file_runs(&files.decode_file_runs().unwrap(), true),
        files
    );
    assert_eq!(files.fill_transcript(&runs).as_ref(), Ok(&chunk));
    assert_eq!(
        files
            .attach_transcript(&bytes[files.as_bytes().len()..])
            .as_ref(),
        Ok(&chunk)
    );
}

#[test]
fn a_files_part_reads_alone_and_accepts_only_its_own_transcript() {
    let runs = generate_conversation(100);
    let chunk = Chunk::encode(&runs);
    let (files, transcript) = chunk.split_transcript();
    let (files, transcript) = (
        Chunk::from_bytes(files.as_bytes().clone()).unwrap(),
        transcript.unwrap(),
    );
    assert_eq!(files.decode_runs(), Err(DecodeError::MissingTranscript));
    for (partial, run) in files.decode_file_runs().unwrap().iter().zip(&runs) {
        assert!(partial.body.list_splices().eq(run.body.list_splices()));
    }
    assert_eq!(files.attach_transcript(&transcript).as_ref(), Ok(&chunk));
    assert_eq!(files.fill_transcript(&runs).as_ref(), Ok(&chunk));
    assert_eq!(
        files.fill_transcript(&runs[1..]),
        Err(DecodeError::Checksum)
    );

    let splice_runs = runs
        .iter()
        .filter(|run| !run.header.operation.has_message_text());
    let ranges: Vec<_> = splice_runs
        .flat_map(|run| run.locate_text(Some(0..2)))
        .collect();
    let redacted_files = files.redact(&ranges).unwrap().unwrap();
    assert_eq!(
        redacted_files.attach_transcript(&transcript),
        Err(DecodeError::Checksum)
    );
    assert_eq!(
        redacted_files.fill_transcript(&runs).ok(),
        chunk.redact(&ranges).unwrap()
    );
}

#[test]
fn a_blob_range_counts_scalars_or_bytes() {
    let blob = BlobId([1; 32]);
    let redact = |is_text, content: &[u8]| {
        redact_blob(
            blob,
            content,
            &[BlobRange {
                blob,
                is_text,
                offset: 2,
                length: 2,
            }],
        )
    };
    assert_eq!(redact(true, "é=😀b;".as_bytes()), Some("é=**;".into()));
    assert_eq!(redact(false, b"\xe9=\xa0b;"), Some(b"\xe9=**;".into()));
    assert_eq!(redact(true, "é=**;".as_bytes()), None);
}

#[test]
fn message_groups_decode_to_their_runs() {
    for seed in 0..300 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut saves = generate_saves(seed, 200);
        let mut messages = vec![create_id(0)];
        for Run { header, .. } in &mut saves {
            if !header.operation.has_message_text() {
                continue;
            }
            if rng.random_bool(0.4) {
                messages.push(header.id);
                let role = rng.random_range(0..4u8).try_into().unwrap();
                header.operation = Operation::Message {
                    role,
                    external_id: None,
                };
                header.cause = *messages.iter().rev().take(4).choose(&mut rng).unwrap();
            } else if rng.random_bool(0.95) {
                header.cause = messages[messages.len() - 1];
                header.operation = Operation::ExtendMessage {
                    message: header.cause,
                    count: 1,
                };
            }
        }
        let runs = join_runs(saves);
        let chunk = Chunk::encode(&runs);
        assert_eq!(chunk.decode_runs().as_ref(), Ok(&runs), "seed {seed}");
        let table = chunk.decode_series().unwrap();
        assert!(table.iter().len() < runs.len(), "seed {seed}");
        for Run { header, .. } in runs {
            let id = header.get_last_id();
            let row = table.iter().find(|row| id <= row.get_last_id()).unwrap();
            assert_eq!(
                row.find_header(id),
                RunHeader {
                    time_ms: 0,
                    ..header
                },
                "seed {seed}"
            );
        }
    }
}
