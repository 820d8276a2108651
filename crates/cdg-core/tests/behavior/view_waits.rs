//! A read of all files waits for the head view that it has requested, but only before its large files.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use cdg_core::{HeadView, HeadViewBuilder, HeadViewKey, Options, Source, SourceError};
use cdg_delta::{BlobId, Chunk};
use cdg_text::BlockSource;

use super::*;

const EDIT_COUNT: usize = 300;

/// Its view arrives during the first wait.
struct LateViewSource {
    source: MemorySource,
    late_view: Option<Arc<HeadView>>,
    read_file_count: Arc<AtomicUsize>,
    /// The value of `read_file_count` at each wait.
    waits: RefCell<Vec<usize>>,
}

impl Source for LateViewSource {
    fn read_chunk(&mut self, delta: DeltaId, needs_transcript: bool) -> Result<Chunk, SourceError> {
        self.source.read_chunk(delta, needs_transcript)
    }

    fn read_blob(&mut self, blob: BlobId) -> Result<Option<Bytes>, SourceError> {
        self.source.read_blob(blob)
    }

    fn get_head_view(&self) -> Option<Arc<HeadView>> {
        (self.late_view.clone()).filter(|_| !self.waits.borrow().is_empty())
    }

    fn is_head_view_expected(&self) -> bool {
        true
    }

    fn request_head_view(&self, _: HeadViewKey) -> bool {
        true
    }

    fn wait_for_head_view(&self, timeout: Duration) {
        assert!(timeout < Duration::from_millis(10), "the merge is small");
        let count = self.read_file_count.load(Ordering::Relaxed);
        self.waits.borrow_mut().push(count);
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
fn a_read_waits_once_after_its_small_files_and_merges_if_no_view_arrives() {
    let mut fixture = Fixture::new();
    let result = fixture.write(|transaction| {
        transaction.create_file("large", &"ab".repeat(EDIT_COUNT), FileMode::Regular)?;
        transaction.create_file("small", "text", FileMode::Regular)
    });
    result.unwrap();
    let base = fixture.get_head();
    for text in ["x", "y"] {
        let splices = Vec::from_iter((0..EDIT_COUNT as u64).map(|index| (2 * index, 1, text)));
        let result = fixture.write_at(&base, |transaction| {
            transaction.edit_file("large", &splices, Unit::Scalar)
        });
        result.unwrap();
    }
    let head = fixture.get_head();
    let expected = [fixture.read_text("large"), fixture.read_text("small")];
    let source = fixture.document.get_source();
    let mut builder = HeadViewBuilder::new(source.clone());
    builder.add_chunks(source.list_chunks()).unwrap();
    let key = builder.create_key((0, 0)).unwrap();
    let view = builder.build_view(&key).unwrap().map(Arc::new);
    for (late_view, used_file_count) in [(view, 1), (None, 0)] {
        let read_file_count = Arc::new(AtomicUsize::new(0));
        let late_source = LateViewSource {
            source: source.clone(),
            late_view,
            read_file_count: read_file_count.clone(),
            waits: RefCell::default(),
        };
        let mut document = Document::new(late_source, Options::default());
        for chunk in source.list_chunks() {
            document.ingest_chunk(chunk).unwrap();
        }
        let texts = document.map_files(&head, |reader| {
            read_file_count.fetch_add(1, Ordering::Relaxed);
            reader.read_text()
        });
        assert_eq!(texts.unwrap(), expected);
        assert_eq!(*document.get_source().waits.borrow(), [1]);
        let status = document.get_head_view_status();
        assert_eq!(status.used_file_count, used_file_count);
    }
}
