//! [`Document`]: construction, ingestion and versions. Reads are in `query`, writes in `write`.

use std::collections::BTreeSet;
use std::sync::Arc;

use cdg_delta::{Chunk, FileId, GitRecord, Run, SeriesTable};
use cdg_graph::{Clock, DeltaId, Frontier, Graph};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::cache::{ExternalIds, IndexPages, Loader, WeaveCache};
use crate::head_view::HeadViewUsage;
use crate::index::{Index, RunNumber};
use crate::options::Options;
use crate::tree::{FileState, Tree};
use crate::{Error, Result, Source};

/// The index rarely grows by more than this for one series.
const MAX_INDEX_BYTES_PER_SERIES: usize = 512;

/// All known deltas of one thread, on all branches.
///
/// The result of a query depends only on the ancestors of its version and on the known redactions.
/// Queries take `&mut self` because they fill caches.
pub struct Document<S> {
    pub(crate) options: Options,
    pub(crate) index: Index,
    /// The size of the index's old parts when it was last measured, and the series ingested since then.
    pub(crate) index_bytes: usize,
    pub(crate) unmeasured_series_count: usize,
    pub(crate) index_pages: Arc<IndexPages>,
    pub(crate) tree: Tree,
    pub(crate) loader: Loader<S>,
    pub(crate) weaves: WeaveCache,
    pub(crate) head_view: HeadViewUsage,
    /// The first run that [`Self::prepare_merges`] has not examined.
    pub(crate) next_unprepared_run: RunNumber,
    /// The files whose queued runs [`Self::prepare_merges`] resolves when it has no other work.
    pub(crate) resolvable_files: BTreeSet<FileId>,
    /// Loaded on first use.
    pub(crate) external_ids: Option<ExternalIds>,
    /// The files whose next load ignores their snapshot.
    pub(crate) damaged_snapshots: FxHashSet<FileId>,
    pub(crate) foreign_erasure_count: usize,
    /// For each path that was read after a redaction, the redaction count and version of its last read.
    pub(crate) last_reads: FxHashMap<String, (usize, Frontier)>,
}

impl<S: Source> Document<S> {
    pub fn new(source: S, options: Options) -> Self {
        Self {
            options,
            index: Index::default(),
            index_bytes: 0,
            index_pages: Arc::default(),
            unmeasured_series_count: 0,
            tree: Tree::default(),
            loader: Loader::new(source, options),
            weaves: WeaveCache::default(),
            head_view: HeadViewUsage::default(),
            next_unprepared_run: RunNumber::default(),
            resolvable_files: BTreeSet::new(),
            external_ids: None,
            damaged_snapshots: FxHashSet::default(),
            foreign_erasure_count: 0,
            last_reads: FxHashMap::default(),
        }
    }

    pub fn get_source(&self) -> &S {
        &self.loader.source
    }

    pub fn get_source_mut(&mut self) -> &mut S {
        &mut self.loader.source
    }

    /// Does what [`Self::ingest_series`] does for valid `runs`, and caches them.
    pub fn ingest_runs(&mut self, runs: &[Run]) -> Result<u64> {
        let headers = runs.iter().map(|run| run.header.clone());
        let delta_count = self.ingest_series(&headers.collect())?;
        self.loader.cache_runs(runs.to_vec());
        Ok(delta_count)
    }

    /// Does what [`Self::ingest_series`] does for `chunk`, which need not have its transcript.
    pub fn ingest_chunk(&mut self, chunk: &Chunk) -> Result<u64> {
        self.ingest_decoded_chunk(chunk, &chunk.decode_series().map_err(Error::InvalidChunk)?)
    }

    /// As [`Self::ingest_chunk`], if the caller has decoded the `series` of `chunk`.
    pub fn ingest_decoded_chunk(&mut self, chunk: &Chunk, series: &SeriesTable) -> Result<u64> {
        let delta_count = self.ingest_series(series)?;
        self.loader.cache_splice_rows(chunk, series);
        Ok(delta_count)
    }

    /// Adds runs that the source holds, and returns the number of new deltas. Known deltas are
    /// ignored, also if they are a part of a run. An error changes nothing.
    pub fn ingest_series(&mut self, series: &SeriesTable) -> Result<u64> {
        let delta_count = self.index.graph.get_delta_count();
        let redaction_count = self.get_redaction_count();
        self.index.add_series(series)?;
        self.unmeasured_series_count += series.iter().len();
        let max_bytes = self.options.get_index_budget();
        if self.unmeasured_series_count > max_bytes / MAX_INDEX_BYTES_PER_SERIES {
            (self.index_bytes, self.unmeasured_series_count) =
                (self.index.limit_memory(max_bytes), 0);
        }
        if self.get_redaction_count() != redaction_count {
            self.clear_caches();
        }
        Ok(self.index.graph.get_delta_count() - delta_count)
    }

    /// Reports how often the source has erased blobs that another thread redacted.
    pub fn set_foreign_erasure_count(&mut self, count: usize) {
        if std::mem::replace(&mut self.foreign_erasure_count, count) != count {
            self.clear_caches();
        }
    }

    fn clear_caches(&mut self) {
        self.loader.clear_chunks();
        self.weaves = WeaveCache::default();
        self.tree = Tree::default();
    }

    pub fn get_graph(&self) -> &Graph {
        &self.index.graph
    }

    /// Returns the frontier of the deltas that are labelled `branch`.
    pub fn get_head(&mut self, branch: &str) -> Result<Frontier> {
        let head = self.index.branches.get_head(&mut self.index.graph, branch);
        head.ok_or_else(|| Error::BranchNotFound(branch.to_owned()))
    }

    /// Lists the branch names in sorted order.
    pub fn list_branches(&self) -> Vec<Arc<str>> {
        self.index.branches.list_names()
    }

    /// Returns whether `ancestor` is at or before `version`.
    pub fn contains_version(&mut self, version: &[DeltaId], ancestor: &[DeltaId]) -> Result<bool> {
        self.get_clock(ancestor)?;
        let clock = self.get_clock(version)?;
        Ok(ancestor
            .iter()
            .all(|&id| self.index.graph.includes(clock, id)))
    }

    /// Returns whether `version` is at or before the head of `branch`. This usually avoids
    /// computing the head, which can have thousands of tips.
    pub(crate) fn is_on_branch(&mut self, branch: &str, version: &[DeltaId]) -> Result<bool> {
        if let Some(last_id) = self.index.branches.get_last_id(branch)
            && self.contains_version(&[last_id], version)?
        {
            return Ok(true);
        }
        let head = self.get_head(branch)?;
        self.contains_version(&head, version)
    }

    /// Returns a number that increases whenever content is erased, by this thread or another.
    pub fn get_redaction_count(&self) -> usize {
        self.index.redactions.ids.len() + self.foreign_erasure_count
    }

    /// Returns the commit name of the last import in `version`.
    pub fn get_import_commit(&mut self, version: &[DeltaId]) -> Result<Option<Arc<str>>> {
        let clock = self.get_clock(version)?;
        let imports = self
            .index
            .imports
            .iter()
            .filter(|import| self.index.graph.includes(clock, import.id));
        let last_import = imports.max_by_key(|import| self.index.get_order_key(import.id));
        Ok(last_import.map(|import| import.commit.clone()))
    }

    /// Lists the imports in `version` with their commits, by causal depth and ID.
    pub fn list_imports(&mut self, version: &[DeltaId]) -> Result<Vec<(DeltaId, Arc<str>)>> {
        let clock = self.get_clock(version)?;
        let imports = self.index.imports.iter();
        let mut imports: Vec<_> = imports
            .filter(|import| self.index.graph.includes(clock, import.id))
            .map(|import| (import.id, import.commit.clone()))
            .collect();
        imports.sort_by_key(|(id, _)| self.index.get_order_key(*id));
        Ok(imports)
    }

    /// Lists the git records in `version`, by causal depth and ID.
    pub fn list_git_records(
        &mut self,
        version: &[DeltaId],
    ) -> Result<Vec<(DeltaId, Arc<GitRecord>)>> {
        let clock = self.get_clock(version)?;
        let mut records = self.index.git_records.clone();
        records.retain(|(id, _)| self.index.graph.includes(clock, *id));
        records.sort_by_cached_key(|(id, _)| self.index.get_order_key(*id));
        Ok(records)
    }

    pub(crate) fn get_clock(&mut self, version: &[DeltaId]) -> Result<Clock> {
        match self.index.branches.find_head_clock(version) {
            Some(clock) => Ok(clock),
            None => Ok(self.index.graph.get_clock(version)?),
        }
    }

    /// Moves the file tree to `version`.
    pub(crate) fn check_out(&mut self, version: &[DeltaId]) -> Result<Clock> {
        let clock = self.get_clock(version)?;
        self.tree.move_to(clock, &self.index, &mut self.loader)?;
        Ok(clock)
    }

    /// Moves the file tree to `version` and returns the text file at `path`.
    pub(crate) fn open_text_file(
        &mut self,
        version: &[DeltaId],
        path: &str,
    ) -> Result<(Clock, FileState)> {
        let clock = self.check_out(version)?;
        Ok((clock, self.tree.get_text_file(path)?))
    }
}
