//! Round trips and damaged input for every encoding in the crate.

use std::sync::Arc;

use cdg_delta::binary::{Reader, append_checksum, verify_checksum, write_compressed};
use cdg_delta::*;
use cdg_graph::{ActorId, DeltaId};
use rand::prelude::*;

fn generate_id(rng: &mut StdRng) -> DeltaId {
    let actor = if rng.random_bool(0.7) {
        rng.random_range(0..3)
    } else {
        rng.random()
    };
    DeltaId::new(ActorId(actor), rng.random_range(0..300))
}

fn generate_splices(rng: &mut StdRng) -> Vec<Splice<'static>> {
    let generate_splice = |rng: &mut StdRng| Splice {
        offset: *[0, 1, 2, 3, 900, u32::MAX - 1, u32::MAX]
            .choose(rng)
            .unwrap(),
        delete_count: *[0, 0, 1, 1, 15, u32::MAX].choose(rng).unwrap(),
        text: ["", "", "a", "😀", "a longer line of téxt\r\n"]
            .choose(rng)
            .unwrap(),
    };
    (0..rng.random_range(1..20))
        .map(|_| generate_splice(rng))
        .collect()
}

fn build_body(splices: &[Splice<'_>]) -> RunBody {
    let mut writer = SpliceWriter::default();
    splices
        .iter()
        .for_each(|splice| writer.push(splice.offset, splice.delete_count, splice.text));
    writer.finish()
}

fn generate_run(rng: &mut StdRng) -> Run {
    let blob = BlobId(rng.random());
    let file = if rng.random() {
        FileId::Created(generate_id(rng))
    } else {
        FileId::Imported([7; 16])
    };
    let splices = generate_splices(rng);
    let operation = match rng.random_range(0..20) {
        0 => Operation::CreateFile {
            path: "a/é".into(),
            mode: FileMode::Symlink,
            blob: Some(blob),
        },
        1 => Operation::RenameFile {
            file,
            path: "b".into(),
        },
        2 => Operation::SetMode {
            file,
            mode: FileMode::Executable,
        },
        3 => Operation::SetBlob { file, blob: None },
        4 => Operation::RemoveFile { file },
        5 => Operation::Import {
            commit: "abc".into(),
            manifest: [blob; 2].into(),
        },
        6 => Operation::Message {
            role: Role::Tool,
            external_id: rng.random_bool(0.5).then(|| "x".into()),
        },
        7 => Operation::ExtendMessage {
            message: generate_id(rng),
            count: 1,
        },
        8 => Operation::Comment {
            file,
            offset: rng.random(),
            length: 3,
        },
        9 => Operation::Fork,
        10 => Operation::Merge {
            source_branch: "fork".into(),
        },
        11 => Operation::Resolve { file },
        12 => {
            let range = TextRange {
                delta: generate_id(rng),
                offset: 1,
                length: 2,
            };
            let actor = generate_id(rng).actor;
            return Run::new_redaction(
                actor,
                "joelle".into(),
                rng.random(),
                &[range],
                &[blob],
                &[BlobRange {
                    blob,
                    is_text: rng.random(),
                    offset: 3,
                    length: 4,
                }],
            );
        }
        13 => Operation::SetMessageParent {
            message: generate_id(rng),
        },
        14 => Operation::Git(Arc::new(GitRecord {
            commit: "abc".into(),
            previous_commit: None,
            git_branch: Some("main".into()),
        })),
        15 => Operation::MarkConflict {
            file,
            record: Arc::new(ConflictRecord {
                sides: [Default::default(), DeltaId::new(ActorId(7), 3).into()],
                regions: [(1, 2)].into(),
            }),
        },
        16 => Operation::Revive {
            file,
            revival: Revival {
                offset: rng.random(),
                skip_count: rng.random_range(0..300),
                length: rng.random(),
            },
        },
        _ => Operation::Splices {
            file,
            count: splices.len() as u32,
        },
    };
    let body = match operation {
        Operation::Splices { .. } => build_body(&splices),
        Operation::Message { .. } | Operation::Comment { .. } => RunBody::from_text("héllo"),
        _ => RunBody::default(),
    };
    let origin = matches!(operation, Operation::Splices { count: 1, .. }).then(|| Origin {
        thread: rng.random_bool(0.5).then(|| "shop/tax".into()),
        file,
        character: CharacterId {
            delta: generate_id(rng),
            offset: 7,
        },
        message: generate_id(rng),
        author: "claude".into(),
        certainty: Certainty::Inferred,
    });
    let candidates = [generate_id(rng)].into();
    let header = RunHeader {
        id: generate_id(rng),
        parents: (0..rng.random_range(0..3))
            .map(|_| generate_id(rng))
            .collect(),
        branch: (*["main", "fork"].choose(rng).unwrap()).into(),
        author: "joelle".into(),
        time_ms: rng.random(),
        cause: generate_id(rng),
        certainty: rng.random_range(0..3u8).try_into().unwrap(),
        attribution: rng
            .random_bool(0.2)
            .then(|| Arc::new(Attribution { candidates, origin })),
        operation,
    };
    Run { header, body }
}

fn generate_runs(seed: u64, count: usize) -> Vec<Run> {
    let mut rng = StdRng::seed_from_u64(seed);
    (0..count).map(|_| generate_run(&mut rng)).collect()
}

#[test]
fn splices_round_trip() {
    for seed in 0..20_000 {
        let splices = generate_splices(&mut StdRng::seed_from_u64(seed));
        assert_eq!(
            build_body(&splices).list_splices().collect::<Vec<_>>(),
            splices,
            "seed {seed}"
        );
    }
}

#[test]
fn chunks_and_streams_round_trip() {
    let runs = generate_runs(1, 30_000);
    let chunks = Chunk::encode_all(&runs);
    assert!(chunks.len() > 1);
    let decode_chunk = |chunk: &Chunk| {
        Chunk::from_bytes(chunk.as_bytes().clone())
            .unwrap()
            .decode_runs()
            .unwrap()
    };
    assert!(
        chunks
            .iter()
            .flat_map(decode_chunk)
            .eq(runs.iter().cloned())
    );

    let (mut encoder, mut decoder) = (StreamEncoder::default(), StreamDecoder::default());
    for batch in runs.chunks(3) {
        let mut bytes = Vec::new();
        encoder.encode_runs(batch, &mut bytes);
        assert_eq!(decoder.decode_runs(&bytes).unwrap(), batch);
    }
}

#[test]
fn damaged_chunks_are_rejected_or_valid() {
    for seed in 0..20_000 {
        let mut rng = StdRng::seed_from_u64(seed);
        let chunk = Chunk::encode(&generate_runs(seed, 3));
        let mut bytes = chunk.as_bytes().to_vec();
        *bytes.choose_mut(&mut rng).unwrap() ^= rng.random_range(1..=255);
        assert!(Chunk::from_bytes(bytes.clone().into()).is_err());

        let files_end = (4..)
            .find(|&end| verify_checksum(&chunk.as_bytes()[..end]).is_ok())
            .unwrap();
        let mut with_checksums = bytes[..files_end - 4].to_vec();
        append_checksum(&mut with_checksums, 0);
        with_checksums.extend(&bytes[files_end..bytes.len() - 4]);
        append_checksum(&mut with_checksums, files_end - 4);
        if let Ok(runs) =
            Chunk::from_bytes(with_checksums.into()).and_then(|chunk| chunk.decode_runs())
        {
            assert_eq!(Chunk::encode(&runs).decode_runs(), Ok(runs), "seed {seed}");
        }
    }
}

#[test]
fn redaction_replaces_only_text() {
    let mut run = generate_runs(1, 1).remove(0);
    run.header.operation = Operation::Message {
        role: Role::User,
        external_id: None,
    };
    run.body = RunBody::from_text("key=sé😀ret;");
    let ranges = [(6, 4), (4, 3)].map(|(offset, length)| TextRange {
        delta: run.header.id,
        offset,
        length,
    });
    let chunk = Chunk::encode(&[run]);
    let redacted = chunk.redact(&ranges).unwrap().unwrap();
    assert_eq!(
        redacted.decode_runs().unwrap()[0].body.get_text(),
        "key=******;"
    );
    assert_eq!(
        redacted.decode_runs().unwrap()[0].header,
        chunk.decode_runs().unwrap()[0].header
    );
    assert_eq!(redacted.redact(&ranges), Ok(None));
}

#[test]
fn decompressed_size_is_limited() {
    let mut bytes = Vec::new();
    write_compressed(&mut bytes, &[0; 100_000], 1);
    assert!(matches!(
        Reader::new(&bytes).read_compressed(99_999),
        Err(DecodeError::LimitExceeded { .. })
    ));
}

#[test]
fn similar_manifests_share_parts() {
    let build_entry = |index: u32| ManifestEntry {
        path: format!("src/{index:05}.rs").into(),
        mode: FileMode::Regular,
        blob: BlobId::compute(&index.to_le_bytes()),
        scalar_count: index.checked_sub(1),
    };
    let mut entries: Vec<_> = (0..5000).map(build_entry).collect();
    let parts = encode_manifest(&entries);
    assert_eq!(
        parts
            .iter()
            .flat_map(|part| decode_manifest_part(part).unwrap())
            .collect::<Vec<_>>(),
        entries
    );
    entries.remove(100);
    assert!(parts.len() > 5);
    assert_eq!(
        encode_manifest(&entries)
            .iter()
            .filter(|part| !parts.contains(part))
            .count(),
        1
    );
}

#[test]
fn unsafe_paths_are_rejected() {
    for path in [
        "",
        "/etc/passwd",
        "a//b",
        "a/",
        "../a",
        "a/./b",
        ".git/config",
        "a/.GIT/b",
        "a\0",
    ] {
        assert!(validate_path(path).is_err(), "{path:?}");
    }
    assert_eq!(validate_path(".github/é f.gitignore"), Ok(()));
}

#[test]
fn only_a_chunk_with_a_revival_requires_format_4() {
    let mut split_count = 0;
    for seed in 0..2000 {
        let mut runs = generate_runs(seed, 4);
        runs[0].header.operation = Operation::Message {
            role: Role::User,
            external_id: None,
        };
        runs[0].header.attribution = None;
        runs[0].body = RunBody::from_text("text ".repeat(seed as usize % 2 * 1000));
        let has_revival =
            (runs.iter()).any(|run| matches!(run.header.operation, Operation::Revive { .. }));
        let chunk = Chunk::encode(&runs);
        let (files, transcript) = chunk.split_transcript();
        for part in [&chunk, &files] {
            assert_eq!(part.get_required_format(), if has_revival { 4 } else { 3 });
        }
        if let Some(transcript) = transcript.filter(|_| has_revival) {
            split_count += 1;
            let files = Chunk::from_bytes(files.as_bytes().clone()).unwrap();
            assert_eq!(files.attach_transcript(&transcript), Ok(chunk));
        }
    }
    assert!(split_count > 0);
}

#[test]
fn a_chunk_cannot_understate_its_format_or_have_an_unknown_feature() {
    let mut runs = generate_runs(1, 100);
    runs.retain(|run| run.header.operation.get_required_format() == LATEST_FORMAT);
    let bytes = Chunk::encode(&runs[..1]).as_bytes().clone();
    let files_end = (4..)
        .find(|&end| verify_checksum(&bytes[..end]).is_ok())
        .unwrap();
    let decode_with_prefix = |prefix: &[u8]| {
        let mut output = [prefix, &bytes[2..files_end - 4]].concat();
        append_checksum(&mut output, 0);
        let checksum_start = output.len() - 4;
        output.extend(&bytes[files_end..bytes.len() - 4]);
        append_checksum(&mut output, checksum_start);
        Chunk::from_bytes(output.into())?.decode_structure()
    };
    assert!(decode_with_prefix(&[4, 0]).is_ok());
    for prefix in [&[2][..], &[4, 2]] {
        assert!(matches!(
            decode_with_prefix(prefix),
            Err(DecodeError::Invalid(_))
        ));
    }
}
