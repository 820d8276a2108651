//! Files that a node merges and ships, and a replica's reads of them.

use cdg_delta::FileId;
use cdg_graph::{Clock, DeltaId, Graph};
use cdg_text::Weave;

use super::{FileReader, Text};
use crate::cache::Overflow;
use crate::unit::OffsetCache;
use crate::{Document, Result, Source};

impl<S: Source> Document<S> {
    /// Calls `visit` with the merged weave of each text file, in parallel.
    pub fn visit_merged_files(
        &mut self,
        version: &[DeltaId],
        visit: impl Fn(FileId, &mut Weave, &Graph, Clock) + Sync,
    ) -> Result<()> {
        let clock = self.check_out(version)?;
        self.map_text_files(
            self.tree.list_states(),
            clock,
            Overflow::Discard,
            |reader| {
                let graph = &reader.index.graph;
                visit(reader.state.entry.file, reader.get_weave(), graph, clock)
            },
        )?;
        Ok(())
    }

    /// As [`Self::map_file`], but reads `weave` and merges nothing.
    pub fn map_shipped_file<T>(
        &mut self,
        version: &[DeltaId],
        path: &str,
        mut weave: Weave,
        read: impl FnOnce(&mut FileReader<'_>) -> T,
    ) -> Result<T> {
        let (clock, state) = self.open_text_file(version, path)?;
        // Text and provenance then share one decoding.
        weave.get_length(&self.index.graph, clock);
        let text = Text::Weave(&mut weave, &mut OffsetCache::default());
        Ok(read(&mut FileReader::new(&self.index, &state, text, clock)))
    }
}
