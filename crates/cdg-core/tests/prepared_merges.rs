//! Preparing forks during a download never changes the result of their merge.

use cdg_core::{Document, MemorySource};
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
        is_cause_inferred: false,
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

#[test]
fn prepared_forks_give_the_same_state() {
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
    runs.extend((2..8).map(|actor| generate_fork(actor, 50_000)));
    // This fork assumes a longer file, so its prepared form is invalid.
    runs.push(generate_fork(8, 51_000));

    let [expected, actual] = [false, true].map(|is_prepared| {
        let mut document = Document::<MemorySource>::default();
        document.add_runs(&runs).unwrap();
        if is_prepared {
            let positions = std::iter::successors(Some(0), |&position| {
                document.prepare_merges(position).unwrap()
            });
            assert_eq!(positions.count(), 2);
        }
        let head = document.get_head("main").unwrap();
        (
            document.compute_state_hash(&head).unwrap(),
            document.list_invalid_deltas().unwrap(),
        )
    });
    assert!(!expected.1.is_empty());
    assert_eq!(actual, expected);
}
