//! Invalid uploads and missing roles get a clear refusal and change nothing.

use cdg_delta::{BlobId, Run, RunBody};
use cdg_graph::{ActorId, DeltaId};
use cdg_sync::{MemoryStore, SyncError};
use cdg_wire::{BlobOperation, BlobRedaction, ClientFrame, Refusal, Request, ServerFrame, Upload};

use crate::erasure::write_redaction;
use crate::harness::{THREAD, WRITER_TOKEN, World, parse_name};
use crate::writer::Writer;

/// Uploads `runs` in a new session without an offer, and returns the reply, if any.
pub fn upload_runs(world: &mut World, token: &str, runs: Vec<Run>) -> Option<ServerFrame> {
    let mut connection = world.open_raw_session(token);
    world
        .exchange_frames(&mut connection, ClientFrame::Upload(Upload::Runs(runs)))
        .pop()
}

fn assert_invalid(reply: Option<ServerFrame>, expected_text: &str) {
    assert!(
        matches!(&reply, Some(ServerFrame::Refused(Refusal::Invalid(message))) if message.contains(expected_text)),
        "{reply:?}"
    );
}

#[test]
fn missing_dependencies_are_refused() {
    let mut world = World::new();
    let mut writer = Writer::new(1);
    let (first, second) = (writer.write_message("one"), writer.write_message("two"));
    let mut child_writer = Writer::new(2);
    child_writer.parent = Some(DeltaId::new(ActorId(1), 0));
    let child = child_writer.write_message("child");
    for runs in [vec![second], vec![child.clone()], vec![child, first]] {
        assert_invalid(
            upload_runs(&mut world, WRITER_TOKEN, runs),
            "which the thread lacks",
        );
    }
    assert_eq!(world.list_host_runs(), []);
}

#[test]
fn known_id_with_different_content_is_refused() {
    for has_quorum in [true, false] {
        let mut world = World::new();
        world.has_quorum = has_quorum;
        let original = Writer::new(1).write_message("one");
        upload_runs(&mut world, WRITER_TOKEN, vec![original.clone()]);
        let mut other_author = original.clone();
        other_author.header.author = "other".into();
        let other_text = Run {
            body: RunBody::from_text("two"),
            ..original.clone()
        };
        let uploads = [other_author, other_text, original].map(|run| {
            let mut connection = world.open_raw_session(WRITER_TOKEN);
            let replies = world.exchange_frames(
                &mut connection,
                ClientFrame::Upload(Upload::Runs(vec![run])),
            );
            assert_eq!(replies.len(), usize::from(has_quorum));
            (connection, replies)
        });
        world.has_quorum = true;
        let [first, second, equal] = uploads.map(|(mut connection, mut replies)| {
            replies
                .pop()
                .or(world.receive_frames(&mut connection).pop())
        });
        assert_invalid(first, "different content");
        assert_invalid(second, "different content");
        assert!(matches!(equal, Some(ServerFrame::Acknowledged { .. })));
    }
}

#[test]
fn store_that_reused_an_id_gets_no_acknowledgement() {
    // A literal `*` is not a placeholder, and a redaction covers only its own range.
    for (committed_text, text) in [("a=one", "a=two"), ("a=one", "a=o*e"), ("a=o*e", "a=one")] {
        for has_redaction in [false, true] {
            let mut world = World::new();
            let mut runs = vec![Writer::new(1).write_message(committed_text)];
            let redaction = write_redaction(&mut Writer::new(2), runs[0].header.id, 0, 1);
            runs.extend(has_redaction.then_some(redaction));
            for run in &runs {
                upload_runs(&mut world, WRITER_TOKEN, vec![run.clone()]);
            }

            let (replica, mut writer) = (world.add_replica(), Writer::new(1));
            world.save_run(replica, writer.write_message(text));
            world.save_run(replica, writer.write_message("child"));
            let result = world.sync_replica(replica);
            assert!(
                matches!(result, Err(SyncError::Invalid(_))),
                "{text}: {result:?}"
            );
            assert_eq!(
                world.replicas[replica]
                    .store
                    .get_acknowledged_length(ActorId(1)),
                0
            );
            assert_eq!(world.list_host_runs().len(), runs.len());
        }
    }
}

#[test]
fn duplicates_are_found_after_the_index_is_loaded_again() {
    let mut world = World::new_tiny();
    let mut writer = Writer::new(1);
    let runs: Vec<_> = (0..300).map(|_| writer.write_random_message(400)).collect();
    for run in &runs[..299] {
        upload_runs(&mut world, WRITER_TOKEN, vec![run.clone()]);
    }
    world.elect_leader(1);
    for start in [298, 150, 0] {
        assert!(matches!(
            upload_runs(&mut world, WRITER_TOKEN, runs[start..].to_vec()),
            Some(ServerFrame::Acknowledged { .. })
        ));
    }
    assert_eq!(world.list_host_runs(), runs);
}

#[test]
fn roles_are_enforced() {
    let mut world = World::new();
    let (author, message) = (world.add_replica(), Writer::new(1).write_message("one"));
    world.save_run(author, message.clone());
    world.sync_replica(author).unwrap();

    let outsider = world.add_replica_with("other/thread", "outsider:admin", MemoryStore::default());
    assert!(matches!(
        world.sync_replica(outsider),
        Err(SyncError::Unauthorized(_))
    ));
    let reader = world.add_replica_with(THREAD, "reader:read", MemoryStore::default());
    assert_eq!(world.sync_replica(reader).unwrap().downloaded_count, 1);
    let edit = Writer::new(2).write_message("two");
    world.save_run(reader, edit.clone());
    assert!(matches!(
        world.sync_replica(reader),
        Err(SyncError::Unauthorized(_))
    ));
    assert!(matches!(
        upload_runs(&mut world, "reader:read", vec![edit]),
        Some(ServerFrame::Refused(Refusal::Unauthorized(_)))
    ));
    for (token, request) in [
        (
            WRITER_TOKEN,
            Request::DeleteThread {
                thread: parse_name(THREAD),
            },
        ),
        (
            WRITER_TOKEN,
            Request::Blobs {
                project: "other".into(),
                operations: Vec::new(),
            },
        ),
        (
            "reader:read",
            Request::Blobs {
                project: "project".into(),
                operations: vec![BlobOperation::new_put(BlobId::compute(b""), b"", 0)],
            },
        ),
        (
            "reader:read",
            Request::Blobs {
                project: "project".into(),
                operations: vec![BlobRedaction::new_erasure(BlobId([0; 32])).into()],
            },
        ),
    ] {
        assert!(matches!(
            world.send_request(token, request),
            Err(Refusal::Unauthorized(_))
        ));
    }
    assert_eq!(world.list_host_runs(), [message]);
}
