//! Examples of the documented behavior, with expected values written out.

mod chunk_reads;
mod comments;
mod conflicts;
mod files;
mod history_limit;
mod ingestion;
mod merge_writes;
mod merges;
mod paged_index;
mod provenance;
mod random_merges;
mod redaction;
mod revivals;
mod side_branches;
mod snapshots;
mod transcript;
mod view_waits;

use bytes::Bytes;
use cdg_core::{Document, MAIN_BRANCH, MemorySource, Result, Transaction, Unit, Writer};
use cdg_delta::{FileMode, ManifestEntry, Role};
use cdg_graph::{ActorId, DeltaId, Frontier};

type TestTransaction<'a> = Transaction<'a, MemorySource>;

/// One replica. Writes at an earlier version stand for concurrent writes by other replicas.
struct Fixture {
    document: Document<MemorySource>,
    writer: Writer,
}

impl Fixture {
    fn new() -> Self {
        Self {
            document: Document::default(),
            writer: Writer::new(ActorId(1), "joelle", MAIN_BRANCH),
        }
    }

    /// Returns a fixture whose file `a` contains `text`.
    fn with_text(text: &str) -> Self {
        let mut fixture = Self::new();
        fixture
            .write(|transaction| transaction.create_file("a", text, FileMode::Regular))
            .unwrap();
        fixture
    }

    fn get_head(&mut self) -> Frontier {
        self.document.get_head(self.writer.get_branch()).unwrap()
    }

    fn write<T>(&mut self, build: impl FnOnce(&mut TestTransaction<'_>) -> Result<T>) -> Result<T> {
        let head = self.get_head();
        self.write_at(&head, build)
    }

    /// Saves the transaction even if `build` fails, to show that a refused write adds nothing.
    fn write_at<T>(
        &mut self,
        version: &[DeltaId],
        build: impl FnOnce(&mut TestTransaction<'_>) -> Result<T>,
    ) -> Result<T> {
        let mut transaction =
            self.document
                .begin_transaction(&mut self.writer, Some(version), 0)?;
        let result = build(&mut transaction);
        let commit = transaction.finish();
        self.document.add_commit(&commit)?;
        result
    }

    /// Applies `splice` to the file `a` at `version`, and returns the new message that caused it.
    fn edit_at(&mut self, version: &[DeltaId], splice: (u64, u64, &str)) -> DeltaId {
        let result = self.write_at(version, |transaction| {
            let message = transaction.append_message(Role::Tool, "edit", None, None)?;
            transaction.set_cause(Some(message), false)?;
            transaction
                .edit_file("a", &[splice], Unit::Scalar)
                .map(|_| message)
        });
        result.unwrap()
    }

    fn edit_head(&mut self, splice: (u64, u64, &str)) -> DeltaId {
        let head = self.get_head();
        self.edit_at(&head, splice)
    }

    /// Imports `files` of path and text into the empty version, and returns the import's ID.
    fn import_files(&mut self, files: &[(&str, &'static str)]) -> DeltaId {
        let entries = files.iter().map(|&(path, text)| ManifestEntry {
            path: path.into(),
            mode: FileMode::Regular,
            blob: self.document.get_source_mut().add_blob(Bytes::from(text)),
            scalar_count: Some(text.chars().count() as u32),
        });
        let entries = entries.collect();
        self.write_at(&[], |transaction| {
            transaction
                .import_tree("commit", entries)
                .map(|()| transaction.get_version()[0])
        })
        .unwrap()
    }

    fn create_branch(&mut self, branch: &str) {
        let head = self.get_head();
        self.writer.set_branch(branch);
        let commit = self
            .document
            .begin_fork(&mut self.writer, &head, None, 0)
            .unwrap()
            .finish();
        self.document.add_commit(&commit).unwrap();
    }

    fn read_text(&mut self, path: &str) -> String {
        let head = self.get_head();
        self.document.read_file(&head, path).unwrap()
    }

    fn list_paths(&mut self) -> Vec<String> {
        let head = self.get_head();
        self.document
            .list_files(&head)
            .unwrap()
            .iter()
            .map(|entry| entry.path.to_string())
            .collect()
    }
}
