use cdg_core::{Document, Error, ErrorKind, MemorySource};
use cdg_delta::{Operation, Run, RunBody};

use crate::Fixture;

fn list_runs(fixture: &Fixture) -> Vec<Run> {
    fixture
        .document
        .get_source()
        .list_chunks()
        .iter()
        .flat_map(|(_, chunk)| chunk.decode_runs().unwrap())
        .collect()
}

#[test]
fn batch_with_a_missing_dependency_is_refused_as_a_whole() {
    let runs = list_runs(&Fixture::with_text("text"));
    let mut document = Document::<MemorySource>::default();
    let error = document
        .add_runs(&[runs[0].clone(), runs[2].clone()])
        .unwrap_err();
    assert!(
        matches!(error, Error::MissingDependency { dependency, .. } if dependency == runs[1].header.id)
    );
    assert_eq!(document.get_graph().get_delta_count(), 0);
    assert_eq!(document.add_runs(&runs).unwrap(), 3);
    assert_eq!(document.add_runs(&runs).unwrap(), 0);
}

#[test]
fn known_id_with_another_operation_is_corrupt() {
    let mut fixture = Fixture::with_text("text");
    let mut run = list_runs(&fixture).remove(2);
    (run.header.operation, run.body) = (Operation::Fork, RunBody::default());
    assert_eq!(
        fixture.document.add_runs(&[run]).unwrap_err().get_kind(),
        ErrorKind::Corrupt
    );
}

#[test]
fn missing_blob_fails_only_the_reads_that_need_it() {
    let mut fixture = Fixture::new();
    let import = fixture.import_files(&[("a", "text")]);
    let mut document = Document::<MemorySource>::default();
    document.add_runs(&list_runs(&fixture)).unwrap();
    assert_eq!(
        document.list_files(&[import]).unwrap_err().get_kind(),
        ErrorKind::Unavailable
    );
    assert_eq!(
        document.list_messages(&[import], None, None).unwrap().len(),
        1
    );
}
