//! Joining never writes a chunk that a node or an earlier release refuses.

use cdg_delta::limits::MAX_CHUNK_RUN_COUNT;

use super::*;

/// Returns messages that are each extended once, in more runs than one chunk may have.
fn create_streamed_messages() -> Vec<Run> {
    let create_run = |sequence| {
        let mut run = create_message(1, sequence, "a");
        if sequence % 2 == 1 {
            let message = create_id(1, sequence - 1);
            run.header.cause = message;
            run.header.operation = Operation::ExtendMessage { message, count: 1 };
        }
        run
    };
    (0..MAX_CHUNK_RUN_COUNT as u32 + 2000)
        .map(create_run)
        .collect()
}

#[test]
fn joined_chunks_stay_within_the_run_limit() {
    let runs = create_streamed_messages();
    // A commit joins the small chunks, and a seal the others.
    for (chunk_run_count, batch_run_count) in [(1000, runs.len()), (10_000, 10_000)] {
        let (_directory, store) = create_store();
        for runs in runs.chunks(batch_run_count) {
            let chunks = runs.chunks(chunk_run_count).map(Chunk::encode).collect();
            store
                .commit(Batch {
                    chunks,
                    ..Batch::default()
                })
                .unwrap();
        }
        store.seal().unwrap();
        assert!(read_all_runs(&store).unwrap() == runs);
        let chunks = store.read_unsent_chunks(&|_| 0, usize::MAX).unwrap();
        assert_eq!(chunks.len(), 2);
        for chunk in chunks {
            Chunk::from_bytes(chunk.as_bytes().clone()).unwrap();
        }
    }
}
