//! Commands in a directory whose store has every file, but not every transcript.

use cdg_client::Batch;
use cdg_core::MAIN_BRANCH;
use cdg_delta::{Certainty, Chunk, Operation, Role, Run, RunBody, RunHeader, SpliceWriter};
use cdg_graph::{ActorId, DeltaId, Frontier};
use serde_json::json;

use crate::fixture::Checkout;
use crate::syncing::start_host;

/// Gives `reader` what a download leaves that is killed when it has just become ready.
fn copy_files_parts(writer: &Checkout, reader: &Checkout) {
    let mut replica = reader.open_replica();
    let graph = replica.get_document().get_graph();
    let get_length = |actor| graph.get_actor_length(actor);
    let chunks = (writer.open_replica().get_store())
        .read_new_chunks(0, &get_length)
        .unwrap()
        .chunks;
    let headers = chunks
        .iter()
        .flat_map(|chunk| chunk.decode_structure().unwrap());
    let acknowledged = headers.map(|header| header.get_last_id()).collect();
    let batch = Batch {
        chunks,
        acknowledged,
        ..Batch::default()
    };
    replica.get_store().commit(batch).unwrap();
    assert_ne!(reader.run_json("status")["pending_transcript_bytes"], 0);
}

#[test]
fn commands_fetch_pending_messages_and_the_watcher_reports_their_progress() {
    let (_cluster, writer) = start_host();
    writer.run_cdg("sync");
    let (reader, agent) = (writer.clone_thread("reader"), writer.start_agent("claude"));
    let add_pending_prompt = |name: &str| {
        agent.submit_prompt(&format!("prompt-{name} ").repeat(400));
        agent.run_edit(name, "tax.py", "RATE = ", &format!("RATE = {name}"));
        writer.run_cdg("sync");
        copy_files_parts(&writer, &reader);
    };
    let commands = ["log", "show", "blame -r HEAD tax.py:1:8"];
    for (index, command) in commands.into_iter().enumerate() {
        add_pending_prompt(&index.to_string());
        let mut offline = reader.clone();
        offline.endpoint = None;
        assert!(
            offline
                .run_failing(command)
                .contains("cannot fetch the text")
        );
        assert!(
            offline
                .run_cdg("status")
                .contains("of messages have not arrived")
        );
        assert!(reader.run_cdg(command).contains(&format!("prompt-{index}")));
    }

    add_pending_prompt("4");
    let watcher = reader.start_watcher();
    while watcher.wait_for_event("transcripts")["pending_transcript_bytes"] != 0 {}
    assert_eq!(reader.run_json("status")["pending_transcript_bytes"], 0);
}

/// Encodes a prompt and 200 keystrokes at the start of `tax.py`, at `base`. The chunk has version 2,
/// because its keystroke times are too large to copy.
fn encode_keystrokes(checkout: &Checkout, base: &Frontier, actor: u64, time_ms: u64) -> Chunk {
    let entry = (checkout.open_replica().get_document()).find_file(base, "tax.py");
    let (file, prompt) = (
        entry.unwrap().unwrap().file,
        DeltaId::new(ActorId(actor), 0),
    );
    let header = RunHeader {
        id: prompt,
        parents: base.clone(),
        branch: MAIN_BRANCH.into(),
        author: "typist".into(),
        time_ms,
        cause: prompt,
        certainty: Certainty::Exact,
        attribution: None,
        operation: Operation::Message {
            role: Role::User,
            external_id: None,
        },
    };
    let mut runs = vec![Run {
        header: header.clone(),
        body: RunBody::from_text("prompt ".repeat(400)),
    }];
    for index in 0..200 {
        let mut splices = SpliceWriter::default();
        splices.push(index, 0, &actor.to_string());
        let header = RunHeader {
            id: prompt.advance_by(index + 1),
            parents: prompt.advance_by(index).into(),
            operation: Operation::Splices { file, count: 1 },
            ..header.clone()
        };
        runs.push(Run {
            header,
            body: splices.finish(),
        });
    }
    Chunk::encode(&runs)
}

/// Returns the files part of a chunk of version 2, which cdg 0.2 stored without its transcript.
fn split_as_version_0_2(chunk: &Chunk) -> Chunk {
    assert_eq!(chunk.split_transcript().1, None);
    let bytes = chunk.as_bytes();
    (0..bytes.len())
        .find_map(|length| Chunk::from_bytes(bytes.slice(..length)).ok())
        .unwrap()
}

#[test]
fn status_states_no_conflict_that_depends_on_a_pending_transcript() {
    for (delay_ms, expected_paths) in [(0, json!([])), (60_000, json!(["tax.py"]))] {
        let checkout = Checkout::create_thread();
        let base = checkout.open_replica().get_head().unwrap();
        let [first, second] = [(1, 0), (2, delay_ms)]
            .map(|(actor, time_ms)| encode_keystrokes(&checkout, &base, actor, time_ms));
        let commit_chunks = |chunks| {
            let acknowledged = [1, 2].map(|actor| DeltaId::new(ActorId(actor), 200)).into();
            let batch = Batch {
                chunks,
                acknowledged,
                ..Batch::default()
            };
            checkout.open_replica().get_store().commit(batch).unwrap();
            checkout.run_json("status")
        };

        let status = commit_chunks(vec![first, split_as_version_0_2(&second)]);
        assert_ne!(status["pending_transcript_bytes"], 0);
        assert_eq!(status["conflicted_paths"], json!([]));
        assert_eq!(status["unchecked_paths"], json!(["tax.py"]));
        let output = checkout.run_cdg("status");
        assert!(output.contains("conflicts are unknown"), "{output}");
        assert!(!output.contains("Conflicts ("), "{output}");

        let status = commit_chunks(vec![second]);
        assert_eq!(status["conflicted_paths"], expected_paths);
        assert_eq!(status["unchecked_paths"], json!([]));
    }
}
