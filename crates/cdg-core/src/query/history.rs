//! The log of runs.

use cdg_delta::{FileId, Run, RunHeader};
use cdg_graph::DeltaId;

use crate::index::RunRecord;
use crate::{Document, Result, Source};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HistoryFilter {
    All,
    /// The runs that change the file.
    File(FileId),
    /// The runs that the message caused, other than messages.
    Cause(DeltaId),
    ForksAndMerges,
}

impl<S: Source> Document<S> {
    /// Returns the header of the run that holds `delta`.
    pub fn get_run_header(&mut self, delta: DeltaId) -> Result<RunHeader> {
        let run = self.index.get_run(delta)?;
        Ok(self.loader.load_headers(&[run])?.remove(0))
    }

    /// Returns the run that holds `delta`.
    pub fn get_run(&mut self, delta: DeltaId) -> Result<Run> {
        let run = self.index.get_run(delta)?;
        let body = self.loader.load_bodies(&self.index, &[run])?.remove(0);
        Ok(Run {
            header: self.get_run_header(delta)?,
            body,
        })
    }

    /// Lists the last delta in `version` of each matching run, by causal depth and ID.
    pub fn list_history(
        &mut self,
        version: &[DeltaId],
        filter: HistoryFilter,
    ) -> Result<Vec<DeltaId>> {
        let clock = self.get_clock(version)?;
        let index = &self.index;
        let all_runs = index.runs.list_records(0);
        let runs: Vec<&RunRecord> = match filter {
            HistoryFilter::All => all_runs.collect(),
            HistoryFilter::File(file) => all_runs
                .filter(|run| {
                    run.file
                        .is_some_and(|number| index.files[number].id == file)
                })
                .collect(),
            HistoryFilter::Cause(message) => {
                let message = index.get_message_number(message)?;
                let aliases = index.messages.list_aliases(&message);
                all_runs
                    .filter(|run| {
                        aliases.contains(&run.message)
                            && index.messages[run.message].id != run.get_id()
                    })
                    .collect()
            }
            HistoryFilter::ForksAndMerges => {
                index.markers.iter().map(|&run| &index.runs[run]).collect()
            }
        };
        let mut ids: Vec<_> = runs
            .into_iter()
            .flat_map(|series| series.list_runs())
            .filter_map(|run| index.get_last_included_id(&run, clock))
            .collect();
        ids.sort_by_cached_key(|&id| index.get_order_key(id));
        Ok(ids)
    }
}
