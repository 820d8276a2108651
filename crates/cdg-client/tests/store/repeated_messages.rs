//! Hiding the messages that repeat an external ID does not read a chunk for each of them.

use cdg_core::{BlockSource, Document, Options, Source, SourceError};
use cdg_delta::BlobId;

use super::*;

const MESSAGE_COUNT: u32 = 1000;

struct CountingSource {
    store: Store,
    read_count: u32,
}

impl Source for CountingSource {
    fn read_chunk(&mut self, delta: DeltaId, needs_transcript: bool) -> Result<Chunk, SourceError> {
        self.read_count += 1;
        self.store.read_chunk(delta, needs_transcript)
    }

    fn read_blob(&mut self, _: BlobId) -> Result<Option<bytes::Bytes>, SourceError> {
        Ok(None)
    }

    fn open_snapshot(&mut self, _: &str) -> Option<Box<dyn BlockSource>> {
        None
    }

    fn write_snapshots(
        &mut self,
        _: Vec<(String, cdg_text::Snapshot)>,
        _: usize,
    ) -> Result<(), SourceError> {
        Ok(())
    }
}

#[test]
fn repeated_messages_are_compared_in_the_order_of_their_chunks() {
    let (_directory, store) = create_store();
    let source = CountingSource {
        store: store.clone(),
        read_count: 0,
    };
    let mut document = Document::new(
        source,
        Options {
            memory_budget_bytes: 0,
            ..Options::default()
        },
    );
    for actor in 1..=4 {
        let runs = Vec::from_iter((0..MESSAGE_COUNT).map(|sequence| {
            let mut run = create_message(actor, sequence, "text");
            let external_id = Some(sequence.to_string().into());
            run.header.operation = Operation::Message {
                role: Role::User,
                external_id,
            };
            run
        }));
        store.commit(create_batch(&runs)).unwrap();
        document.ingest_chunk(&Chunk::encode(&runs)).unwrap();
    }
    let version = document.get_graph().get_frontier();
    for (limit, expected_count) in [(None, MESSAGE_COUNT), (Some(10), 10)] {
        let messages = document.list_messages(&version, None, limit).unwrap();
        let expected_ids = (0..expected_count).map(|sequence| create_id(1, sequence));
        assert!(
            messages
                .iter()
                .map(|message| message.message)
                .eq(expected_ids)
        );
    }
    document.compute_state_hash(&version).unwrap();
    let read_count = document.get_source().read_count;
    assert!(read_count < MESSAGE_COUNT / 10, "{read_count} reads");
}
