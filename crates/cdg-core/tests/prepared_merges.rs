//! Preparing forks during a download never changes the result of their merge.

use cdg_core::{Document, MemorySource, Unit};
use cdg_delta::{FileId, FileMode, Operation, Role, Run, RunBody, RunHeader, SpliceWriter};
use cdg_graph::{ActorId, DeltaId};
use rand::prelude::*;

const MESSAGE: DeltaId = DeltaId::new(ActorId(1), 0);
const FILE: FileId = FileId::Created(MESSAGE.advance_by(1));

fn create_run(id: DeltaId, parent: Option<DeltaId>, operation: Operation, body: RunBody) -> Run {
    let header = RunHeader {
        id,
        parents: parent.into_iter().collect(),
        branch: "main".into(),
        author: "joelle".into(),
        time_ms: 0,
        cause: MESSAGE,
        certainty: Default::default(),
        attribution: None,
        operation,
    };
    Run { header, body }
}

/// Returns random splices for a file of `length` characters.
fn generate_fork(actor: u64, mut length: u32) -> Run {
    let mut rng = StdRng::seed_from_u64(actor);
    let mut splices = SpliceWriter::default();
    for _ in 0..30_000 {
        splices.push(rng.random_range(0..length), 1, "aé");
        length += 1;
    }
    let operation = Operation::Splices {
        file: FILE,
        count: splices.get_count(),
    };
    create_run(
        DeltaId::new(ActorId(actor), 0),
        Some(MESSAGE.advance_by(2)),
        operation,
        splices.finish(),
    )
}

fn generate_runs() -> Vec<Run> {
    let mut base_text = SpliceWriter::default();
    base_text.push(0, 0, &"x".repeat(50_000));
    let message = Operation::Message {
        role: Role::User,
        external_id: None,
    };
    let creation = Operation::CreateFile {
        path: "a".into(),
        mode: FileMode::Regular,
        blob: None,
    };
    let mut runs = vec![
        create_run(MESSAGE, None, message, RunBody::default()),
        create_run(
            MESSAGE.advance_by(1),
            Some(MESSAGE),
            creation,
            RunBody::default(),
        ),
        create_run(
            MESSAGE.advance_by(2),
            Some(MESSAGE.advance_by(1)),
            Operation::Splices {
                file: FILE,
                count: 1,
            },
            base_text.finish(),
        ),
    ];
    runs.extend((2..10).map(|actor| generate_fork(actor, 50_000)));
    runs
}

/// Compares reads of `runs`, with and without preparation, with a read after a full merge.
fn check_reads(runs: &[Run], has_invalid_deltas: bool) {
    let read_file = |document: &mut Document<MemorySource>| {
        let head = document.get_head("main").unwrap();
        (
            document.read_file(&head, "a").unwrap(),
            document
                .blame_file(&head, "a", 0, None, Unit::Utf8)
                .unwrap(),
        )
    };
    let mut merged = Document::default();
    merged.add_runs(runs).unwrap();
    assert_ne!(
        merged.list_invalid_deltas().unwrap().is_empty(),
        has_invalid_deltas
    );
    let expected = read_file(&mut merged);
    for (is_prepared, is_read_early) in [(false, false), (true, false), (true, true)] {
        let mut document = Document::default();
        let (first_runs, last_runs) = runs.split_at(runs.len() - 2);
        document.add_runs(first_runs).unwrap();
        if is_prepared {
            assert!(
                (0..)
                    .take_while(|_| document.prepare_merges().unwrap())
                    .count()
                    > 0
            );
        }
        if is_read_early {
            assert!(read_file(&mut document) != expected);
        }
        document.add_runs(last_runs).unwrap();
        assert!(read_file(&mut document) == expected);
    }
}

#[test]
fn prepared_forks_read_as_merged_ones() {
    check_reads(&generate_runs(), false);
}

#[test]
fn a_fork_that_assumes_a_longer_file_is_merged() {
    let mut runs = generate_runs();
    runs.insert(3, generate_fork(20, 51_000));
    check_reads(&runs, true);
}
