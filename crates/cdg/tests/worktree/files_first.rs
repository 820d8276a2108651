//! Commands in a directory whose store has every file, but not every transcript.

use cdg_client::Batch;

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
