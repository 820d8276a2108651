//! Builds transactions and saves them in the store's commit order.

use std::time::{SystemTime, UNIX_EPOCH};

use cdg_delta::{Chunk, Run};
use cdg_graph::{DeltaId, Frontier};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::races::ChangeSet;
use super::{Replica, WriteRequest};
use crate::{Batch, Error, LeaseKind, Store, StoreError, Transaction};

/// After losing this many races, a write takes the lease for which other writes wait.
const MAX_UNLEASED_ATTEMPT_COUNT: usize = 2;

#[derive(Clone, Copy)]
enum Parents<'a> {
    Head,
    Version(&'a [DeltaId]),
    /// The version and the cause of a fork marker that starts the writer's branch.
    Fork(&'a [DeltaId], Option<DeltaId>),
}

impl<'a> From<Option<&'a [DeltaId]>> for Parents<'a> {
    fn from(version: Option<&'a [DeltaId]>) -> Self {
        version.map_or(Self::Head, Self::Version)
    }
}

impl Replica {
    /// Runs `build` at the head of the current branch and saves its writes atomically. `build` runs
    /// again if another process commits a change that its writes may depend on.
    pub fn write<T>(
        &mut self,
        build: impl FnMut(&mut Transaction) -> cdg_core::Result<T>,
    ) -> Result<T, Error> {
        Ok(self.write_at(None, build)?.0)
    }

    /// As [`Replica::write`], but at `version`, which is at or before the head. Also returns the
    /// version after the writes.
    pub fn write_at<T>(
        &mut self,
        version: Option<&[DeltaId]>,
        mut build: impl FnMut(&mut Transaction) -> cdg_core::Result<T>,
    ) -> Result<(T, Frontier), Error> {
        self.write_in_order(
            version.into(),
            |_| Ok(None),
            |transaction, _| Ok((build(transaction)?, transaction.get_version().clone())),
        )
    }

    /// As [`Replica::write_at`], but if `request` was saved before, it writes nothing and returns the
    /// first result.
    pub fn write_once<T: Serialize + DeserializeOwned>(
        &mut self,
        request: Option<&WriteRequest>,
        version: Option<&[DeltaId]>,
        build: impl FnMut(&mut Transaction) -> cdg_core::Result<T>,
    ) -> Result<(T, Frontier), Error> {
        self.write_request(request, version.into(), build)
    }

    /// Forks `branch` from `version` or the current head, switches to it, and returns its head.
    pub fn create_branch(
        &mut self,
        branch: &str,
        version: Option<&[DeltaId]>,
        cause: Option<DeltaId>,
    ) -> Result<Frontier, Error> {
        let head = self.fork_branch(None, branch, version, cause)?;
        self.select_writer(branch);
        Ok(head)
    }

    /// As [`Replica::create_branch`] without the switch, and once for each `request`.
    pub fn fork_branch(
        &mut self,
        request: Option<&WriteRequest>,
        branch: &str,
        version: Option<&[DeltaId]>,
        cause: Option<DeltaId>,
    ) -> Result<Frontier, Error> {
        let head = self.get_head()?;
        let parents = Parents::Fork(version.unwrap_or(&head), cause);
        let fork = |replica: &mut Self| replica.write_request(request, parents, |_| Ok(()));
        Ok(self.use_branch(branch, fork)?.1)
    }

    /// As [`Replica::write`], with a batch for metadata and blobs that commit with the writes. `build`
    /// runs once, so its writes are concurrent with whatever others commit in the meantime.
    pub fn write_batch<T, E: From<Error>>(
        &mut self,
        build: impl FnOnce(&mut Transaction, &mut Batch) -> Result<T, E>,
    ) -> Result<T, E> {
        Ok(self.write_batch_at(None, get_time_ms(), build)?.0)
    }

    /// Combines [`Replica::write_at`] and [`Replica::write_batch`], for deltas made at the Unix
    /// time `time_ms`.
    pub fn write_batch_at<T, E: From<Error>>(
        &mut self,
        version: Option<&[DeltaId]>,
        time_ms: u64,
        build: impl FnOnce(&mut Transaction, &mut Batch) -> Result<T, E>,
    ) -> Result<(T, Frontier), E> {
        self.write_single_batch(version.into(), time_ms, build)
    }

    /// As [`Replica::write_batch_at`], on the new `branch`, whose fork marker at `version` commits
    /// with the writes. The current branch stays.
    pub fn write_fork_batch<T, E: From<Error>>(
        &mut self,
        branch: &str,
        version: &[DeltaId],
        time_ms: u64,
        build: impl FnOnce(&mut Transaction, &mut Batch) -> Result<T, E>,
    ) -> Result<(T, Frontier), E> {
        self.use_branch(branch, |replica| {
            replica.write_single_batch(Parents::Fork(version, None), time_ms, build)
        })
    }

    fn write_single_batch<T, E: From<Error>>(
        &mut self,
        parents: Parents,
        time_ms: u64,
        build: impl FnOnce(&mut Transaction, &mut Batch) -> Result<T, E>,
    ) -> Result<(T, Frontier), E> {
        self.get_store().wait_for_write_lease();
        self.refresh()?;
        let mut batch = Batch::default();
        let mut transaction = self.begin_transaction(parents, time_ms)?;
        let value = build(&mut transaction, &mut batch)?;
        let commit = transaction.finish();
        batch.blobs.extend(commit.blobs);
        self.try_save(&commit.runs, batch, false)?;
        Ok((value, commit.version))
    }

    /// Makes writes return before their fsync, so that one [`Store::flush`] can cover several. The
    /// caller must not report a write as saved before that flush.
    pub fn defer_flushes(&mut self) {
        self.is_flush_deferred = true;
    }

    fn write_request<T: Serialize + DeserializeOwned>(
        &mut self,
        request: Option<&WriteRequest>,
        parents: Parents,
        mut build: impl FnMut(&mut Transaction) -> cdg_core::Result<T>,
    ) -> Result<(T, Frontier), Error> {
        let branch = self.writer.get_branch().clone();
        let find_result =
            |store: &Store| request.map_or(Ok(None), |request| request.find_result(store, &branch));
        self.write_in_order(parents, find_result, |transaction, batch| {
            let result = (build(transaction)?, transaction.get_version().clone());
            let record = request.map(|request| request.encode_record(&branch, &result));
            batch.request = record.transpose()?;
            Ok(result)
        })
    }

    /// Saves the writes of `build`, unless `find_result` returns the result of an earlier attempt.
    fn write_in_order<T>(
        &mut self,
        parents: Parents,
        find_result: impl Fn(&Store) -> Result<Option<T>, Error>,
        mut build: impl FnMut(&mut Transaction, &mut Batch) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let store = self.get_store().clone();
        store.wait_for_write_lease();
        let mut try_write = || -> Result<Option<T>, Error> {
            self.refresh()?;
            if let Some(result) = find_result(&store)? {
                // The earlier attempt may not have reached its fsync.
                store.commit(Batch::default())?;
                return Ok(Some(result));
            }
            let mut batch = Batch::default();
            let mut transaction = self.begin_transaction(parents, get_time_ms())?;
            let result = build(&mut transaction, &mut batch)?;
            let commit = transaction.finish();
            batch.blobs = commit.blobs;
            let depends_on_head = !matches!(parents, Parents::Version(_));
            match self.try_save(&commit.runs, batch, depends_on_head) {
                Err(Error::Store(StoreError::RequestExists)) => Ok(None),
                outcome => Ok(outcome?.then_some(result)),
            }
        };
        let (mut attempt_count, mut lease) = (0, None::<crate::Lease>);
        loop {
            let result = match &lease {
                Some(lease) => lease.renew_during(&mut try_write),
                None => try_write(),
            };
            if let Some(result) = result? {
                return Ok(result);
            }
            attempt_count += 1;
            lease = lease.filter(crate::Lease::renew);
            if lease.is_none() && attempt_count >= MAX_UNLEASED_ATTEMPT_COUNT {
                lease = Some(store.acquire_lease(LeaseKind::Write)?);
            }
        }
    }

    fn begin_transaction(
        &mut self,
        parents: Parents,
        time_ms: u64,
    ) -> Result<Transaction<'_>, Error> {
        let (document, writer) = (&mut self.document, &mut self.writer);
        Ok(match parents {
            Parents::Head => document.begin_transaction(writer, None, time_ms),
            Parents::Version(version) => document.begin_transaction(writer, Some(version), time_ms),
            Parents::Fork(version, cause) => document.begin_fork(writer, version, cause, time_ms),
        }?)
    }

    /// Commits `runs` with `batch`. With `depends_on_head`, it returns false instead if a commit
    /// since the last refresh invalidates them.
    fn try_save(
        &mut self,
        runs: &[Run],
        mut batch: Batch,
        depends_on_head: bool,
    ) -> Result<bool, Error> {
        let store = self.get_store().clone();
        batch.chunks = Chunk::encode_all(runs);
        self.note_tagged_actors(runs, &mut batch);
        let mut batch = store.prepare_batch(batch)?;
        let commit = loop {
            let known_count = self.document.get_graph().get_delta_count();
            match batch.commit(depends_on_head.then_some(known_count)) {
                Err(StoreError::Outdated) => {}
                result => break result?,
            }
            let mut changes = ChangeSet::new(self.writer.get_branch().clone());
            self.ingest_new_chunks(|table| {
                (table.iter()).for_each(|series| changes.add_header(series.template));
            })?;
            if changes.invalidates(runs, &mut self.document)? {
                return Ok(false);
            }
        };
        let delta_counts = runs.iter().map(|run| run.header.get_delta_count());
        if commit.new_delta_count != delta_counts.map(u64::from).sum::<u64>() {
            return Err(StoreError::ConflictingRun(runs[0].header.id).into());
        }
        if !self.is_flush_deferred {
            store.flush()?;
        }
        self.document.ingest_runs(runs)?;
        self.checkpointer.new_series_count += runs.len();
        Ok(true)
    }
}

fn get_time_ms() -> u64 {
    (SystemTime::now().duration_since(UNIX_EPOCH)).map_or(0, |elapsed| elapsed.as_millis() as u64)
}
