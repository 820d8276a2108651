//! Draws random versions and queries of the deep thread, and computes their expected answers.

use anyhow::{Context, Result};
use cdg_core::{FileEntry, MAIN_BRANCH, Unit};
use cdg_delta::{Chunk, FileId, Role};
use cdg_graph::{ActorId, DeltaId, Frontier};
use rand::prelude::*;

use super::query::{Case, Query};
use crate::workload::deep_thread::{DeepThread, merge_actors};
use crate::workload::{ActorLog, Generator};

/// The share of the history in a version two million deltas behind a head of five million.
pub const OLD_VERSION_SHARE: std::ops::Range<f64> = 0.58..0.62;
pub const ANY_VERSION_SHARE: std::ops::Range<f64> = 0.0..1.0;

const MAX_DRAW_COUNT: usize = 100;

pub struct CaseGenerator<'a> {
    pub generator: &'a Generator,
    pub thread: DeepThread,
    pub random: SmallRng,
}

impl CaseGenerator<'_> {
    /// Returns a version that holds about `share` of the history. It is a merge of finished
    /// actors, a point in the middle of one unmerged actor, or such points in many actors.
    pub fn draw_version(&mut self, share: std::ops::Range<f64>) -> Frontier {
        let last_index = (self.random.random_range(share) * self.thread.tips.len() as f64) as usize;
        let merged = merge_actors(&self.thread.tips[..=last_index]);
        let tip_count = match self.random.random_range(0..3) {
            0 => return merged,
            1 => 1,
            _ => merged.len(),
        };
        let rewind_tip =
            |tip: &DeltaId| DeltaId::new(tip.actor, self.random.random_range(0..=tip.sequence));
        merged[..tip_count].iter().map(rewind_tip).collect()
    }

    pub fn create_case(&mut self, query: Query) -> Result<Case> {
        let expected = query.compute_answer(&mut self.thread.document)?;
        Ok(Case {
            chunk: None,
            query,
            expected,
        })
    }

    fn find_file(&mut self, version: &[DeltaId], file: FileId) -> Result<FileEntry> {
        let mut entries = self.thread.document.list_files(version)?.into_iter();
        entries
            .find(|entry| entry.file == file)
            .with_context(|| format!("file {file} is missing"))
    }

    /// Returns a file that is not empty at `version`, and the offset of one of its characters.
    fn draw_character(&mut self, version: &[DeltaId]) -> Result<(FileEntry, u64)> {
        for _ in 0..MAX_DRAW_COUNT {
            let file = self.generator.draw_file(&mut self.random);
            let entry = self.find_file(version, file)?;
            let length =
                self.thread
                    .document
                    .get_file_length(version, &entry.path, Unit::Scalar)?;
            if length > 0 {
                return Ok((entry.clone(), self.random.random_range(0..length)));
            }
        }
        anyhow::bail!("every file drawn at {version:?} is empty")
    }

    pub fn draw_blame_case(&mut self) -> Result<Case> {
        let version = self.draw_version(ANY_VERSION_SHARE);
        let (entry, offset) = self.draw_character(&version)?;
        self.create_case(Query::Blame {
            version,
            path: entry.path.to_string(),
            offset,
        })
    }

    /// Adds a keystroke with an old parent to the thread. The query reads the merged file.
    pub fn draw_old_keystroke_case(&mut self) -> Result<Case> {
        let parents = self.draw_version(OLD_VERSION_SHARE);
        let (entry, offset) = self.draw_character(&parents)?;
        let mut log = ActorLog::new(ActorId(self.random.random()), parents, MAIN_BRANCH);
        log.add_message(Role::System, "Manual edit");
        log.add_splice(entry.file, offset as u32, 0, "x");
        let chunk = Chunk::encode(&log.take_runs());
        self.thread.document.add_chunk(chunk.clone())?;
        let version = self.thread.document.get_head(MAIN_BRANCH)?;
        let path = self.find_file(&version, entry.file)?.path.to_string();
        let case = self.create_case(Query::FileText { version, path })?;
        Ok(Case {
            chunk: Some(chunk),
            ..case
        })
    }
}
