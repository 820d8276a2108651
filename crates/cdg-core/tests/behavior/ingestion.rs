use cdg_core::{Document, Error, ErrorKind, MemorySource};
use cdg_delta::{Operation, Run, RunBody};
use cdg_graph::{ActorId, DeltaId, Frontier};
use rand::prelude::*;

use crate::Fixture;

fn list_runs(fixture: &Fixture) -> Vec<Run> {
    fixture
        .document
        .get_source()
        .list_chunks()
        .iter()
        .flat_map(|chunk| chunk.decode_runs().unwrap())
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

/// Returns a copy of the splice run `template` as the delta `id`.
fn create_splice(template: &Run, id: DeltaId, parents: Frontier) -> Run {
    let mut run = template.clone();
    (run.header.id, run.header.parents) = (id, parents);
    run
}

#[test]
fn missing_parent_of_a_repeated_header_is_refused() {
    let mut runs = list_runs(&Fixture::with_text("text"));
    let (id, missing) = (runs[2].header.id, DeltaId::new(ActorId(99), 0));
    runs.push(create_splice(&runs[2], id.advance_by(1), missing.into()));
    let mut document = Document::<MemorySource>::default();
    let error = document.add_runs(&runs).unwrap_err();
    assert!(matches!(error, Error::MissingDependency { dependency, .. } if dependency == missing));
    assert_eq!(document.get_graph().get_delta_count(), 0);
}

#[test]
fn heads_are_the_maximal_deltas_of_their_branches() {
    for seed in 0..12 {
        let mut rng = StdRng::seed_from_u64(seed);
        let fixture = Fixture::with_text("text");
        let (template, mut document) = (list_runs(&fixture).remove(2), fixture.document);
        let (mut ids, mut branch_ids) = (vec![template.header.id], Vec::new());
        let actor_count = [3, 30, 300][seed as usize % 3];
        for _ in 0..60 {
            let mut runs = Vec::new();
            for _ in 0..*[1, 1, 2, 20].choose(&mut rng).unwrap() {
                let actor = ActorId(100 + rng.random_range(0..actor_count));
                let sequence = ids.iter().filter(|id| id.actor == actor).count() as u32;
                let parent_count = *[0, 0, 1, 3].choose(&mut rng).unwrap();
                let parents = ids
                    .choose_multiple(&mut rng, parent_count)
                    .copied()
                    .collect();
                let mut run = create_splice(&template, DeltaId::new(actor, sequence), parents);
                if branch_ids.is_empty() || !actor.0.is_multiple_of(3) {
                    run.header.branch = "fork".into();
                    branch_ids.push(run.header.id);
                }
                ids.push(run.header.id);
                runs.push(run);
            }
            document.add_runs(&runs).unwrap();
            let head = document.get_head("fork").unwrap();
            for &id in &ids {
                let graph = document.get_graph();
                let is_covered = branch_ids
                    .iter()
                    .any(|&other| other != id && graph.is_ancestor(id, other));
                let is_tip = !is_covered && branch_ids.contains(&id);
                assert_eq!(head.contains(&id), is_tip, "seed {seed}");
                let is_included = document.contains_version(&head, &[id]).unwrap();
                assert_eq!(is_included, is_covered || is_tip, "seed {seed}");
            }
        }
    }
}
