//! Counts the edits of a replay, and those that cdg held or did not record.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, Result};
use cdg_client::Replica;
use cdg_core::HELD_BRANCH_PREFIX;
use serde_json::{Value, json};

#[derive(Clone, Default)]
pub struct Recording {
    /// The agent's calls that wrote or removed a file.
    pub edit_count: usize,
    /// The store directory of each thread.
    stores: BTreeMap<String, PathBuf>,
    unrecorded_paths: BTreeSet<String>,
}

impl Recording {
    /// `status` is the output of `cdg status --json`.
    pub fn add_status(&mut self, status: &Value) -> Result<()> {
        let parse_status = || {
            let paths = status["unrecorded_paths"].as_array()?.iter();
            let paths = Option::<Vec<_>>::from_iter(paths.map(Value::as_str))?;
            Some((status["thread"].as_str()?, status["store"].as_str()?, paths))
        };
        let (thread, store, paths) = parse_status()
            .with_context(|| format!("expected thread, store and unrecorded_paths in {status}"))?;
        self.stores.insert(thread.to_owned(), store.into());
        (self.unrecorded_paths).extend(paths.into_iter().map(str::to_owned));
        Ok(())
    }

    /// A hold keeps its branch, so the report includes those that have ended by themselves.
    pub fn create_report(&self) -> Result<Value> {
        let mut holds = Vec::new();
        for (thread, store) in &self.stores {
            let mut replica = Replica::open(store, thread, "benchmark")?;
            let branches = replica.get_document().list_branches().into_iter();
            let held_branches = branches.filter(|name| name.starts_with(HELD_BRANCH_PREFIX));
            holds.extend(held_branches.map(|name| format!("{thread}: {name}")));
        }
        Ok(json!({
            "edit_count": self.edit_count,
            "hold_count": holds.len(),
            "holds": holds,
            "unrecorded_count": self.unrecorded_paths.len(),
            "unrecorded_paths": self.unrecorded_paths,
        }))
    }
}
