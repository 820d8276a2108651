//! Runs a worker's state against a shard in memory, with a schedule of only 40 threads.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use cdg_host::feed::FeedEpoch;
use cdg_host::store::{MemoryShards, WriteBatch};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::checkpoint::CheckpointFile;
use crate::extraction::ThreadContent;
use crate::schedule::Lane;

const THREAD_COUNT: u32 = 120;
const PAGE_COUNT: usize = 7;

#[derive(Clone, Default)]
struct FakeNode {
    shards: MemoryShards,
    revisions: BTreeMap<ThreadName, ThreadRevision>,
    changes: Vec<(ThreadName, ThreadRevision)>,
    epoch: u64,
}

impl FakeNode {
    /// Appends to a random thread, redacts in it, or deletes it.
    fn write_thread(&mut self, random: &mut StdRng) {
        let thread: ThreadName = format!("p/{}", random.random_range(0..THREAD_COUNT))
            .parse()
            .unwrap();
        let (revision, mut batch) = (
            self.revisions.entry(thread.clone()).or_default(),
            WriteBatch::default(),
        );
        if revision.is_deleted {
            return;
        }
        let build_key = |kind, offset: u64| {
            [
                format!("t{thread}\0{kind}").as_bytes(),
                &offset.to_be_bytes(),
            ]
            .concat()
        };
        let choice = random.random_range(0..40);
        batch.put(
            cdg_host::build_catalog_key(thread.as_str()),
            vec![1; usize::from(choice > 0)],
        );
        batch.put(build_key('l', revision.end_offset + 1), vec![1]);
        if choice < 6 {
            batch.put(build_key('r', revision.end_offset), vec![1]);
        }
        let mut change = ThreadRevision::default();
        for (_, key, value) in batch
            .operations
            .iter()
            .map(|operation| operation.get_fields())
        {
            change.merge(
                ThreadRevision::parse_put(key, value.unwrap())
                    .unwrap_or_default()
                    .1,
            );
        }
        revision.merge(change);
        self.changes.push((thread, change));
        self.epoch += 1;
        let cursor = FeedCursor {
            epoch: self.epoch,
            nonce: random.random(),
        };
        FeedEpoch::start(cursor, 0, &mut batch).add_marks(&mut batch);
        self.shards.apply(0, &batch);
    }

    fn get_revision(&self, thread: &ThreadName) -> Option<ThreadRevision> {
        self.revisions
            .get(thread)
            .copied()
            .filter(|revision| !revision.is_deleted)
    }
}

struct FakeWorker {
    storage: Storage,
    catch_up: CatchUp,
    file: CheckpointFile,
    now: Instant,
    listed_count: usize,
}

impl FakeWorker {
    fn start(directory: &Path, node: &mut FakeNode) -> Self {
        let (storage, now) = (Storage::open(directory, 1).unwrap(), Instant::now());
        let (file, checkpoint) = CheckpointFile::open(directory);
        let catch_up = CatchUp::new(1, checkpoint, now);
        node.changes.clear();
        catch_up
            .set_shard_state(&storage, 0, ShardState::Readable)
            .unwrap();
        Self {
            storage,
            catch_up,
            file,
            now,
            listed_count: 0,
        }
    }

    fn poll_node(&mut self, node: &mut FakeNode) {
        let head = FeedCursor::read_head(&mut node.shards, 0).unwrap();
        (self
            .catch_up
            .apply_changes(&self.storage, std::mem::take(&mut node.changes), self.now))
        .unwrap();
        head.into_iter()
            .for_each(|head| self.catch_up.advance_cursor(0, head));
        if let Some((shard, request)) = self.catch_up.poll_request() {
            let page = request
                .read_page(&mut node.shards, shard, PAGE_COUNT)
                .unwrap();
            self.listed_count += page.threads.len();
            self.catch_up
                .apply_page(&self.storage, Some(page), self.now)
                .unwrap();
        }
        if !self.catch_up.has_cursor(0) {
            self.file.save(self.catch_up.create_checkpoint()).unwrap();
        }
        if self.catch_up.is_serving(0) {
            let is_complete = self.catch_up.get_backlog().pending_thread_count == 0;
            let mut reader = self.storage.open_revisions();
            let stored_threads = reader.list_threads(0, &[], None).unwrap();
            for thread in BTreeSet::from_iter(stored_threads.iter().chain(node.revisions.keys())) {
                let (stored, current) = (
                    reader.find_revision(0, thread).unwrap(),
                    node.get_revision(thread),
                );
                // The records of an overflowed thread may be newer than their revision says.
                let stored = stored.map(|stored| ThreadRevision {
                    redaction_offset: current
                        .and_then(|current| current.redaction_offset)
                        .filter(|&offset| offset < stored.end_offset),
                    ..stored
                });
                assert!(
                    !is_erasure_required(stored, current),
                    "{thread}: {stored:?}, {current:?}"
                );
                assert!(
                    !is_complete || stored == current,
                    "{thread}: {stored:?}, {current:?}"
                );
            }
        }
    }

    /// Calls `interleave` between the writes and their commit.
    fn index_threads(&mut self, limit: usize, interleave: impl FnOnce(&mut Self)) {
        self.now += Duration::from_secs(100);
        let (read_time, mut written) = (self.now, Vec::new());
        let threads = self
            .catch_up
            .lock_schedule()
            .list_due_threads(Lane::Small, self.now, limit);
        for thread in threads {
            let mut content = ThreadContent::default();
            content.thread.revision = self.catch_up.lock_schedule().get_revision(&thread).unwrap();
            self.storage
                .replace_thread(&thread, &content, || true)
                .unwrap();
            written.push((thread, content.thread.revision));
        }
        self.now += Duration::from_secs(1);
        interleave(self);
        self.storage.commit_changes().unwrap();
        for (thread, revision) in written {
            self.catch_up
                .lock_schedule()
                .record_commit(&thread, revision, read_time, self.now);
        }
    }

    fn finish_work(&mut self, node: &mut FakeNode) {
        for _ in 0..1000 {
            self.poll_node(node);
            if self.catch_up.is_complete() && self.catch_up.get_backlog().pending_thread_count == 0
            {
                self.poll_node(node);
                return self.file.save(self.catch_up.create_checkpoint()).unwrap();
            }
            self.index_threads(usize::MAX, |_| {});
        }
        panic!(
            "the backlog is {:?} after 1,000 steps",
            self.catch_up.get_backlog()
        );
    }
}

#[test]
fn records_follow_the_node_through_overflows_restarts_and_rollbacks() {
    for seed in 0..4 {
        let (directory, random) = (
            tempfile::tempdir().unwrap(),
            &mut StdRng::seed_from_u64(seed),
        );
        let (mut node, mut old_node) = (FakeNode::default(), FakeNode::default());
        let mut worker = FakeWorker::start(directory.path(), &mut node);
        for _ in 0..150 {
            let write_count = [0, 1, 3, 60][random.random_range(0..10) / 3];
            (0..write_count).for_each(|_| node.write_thread(random));
            match random.random_range(0..40) {
                0..3 => {
                    drop(worker);
                    worker = FakeWorker::start(directory.path(), &mut node);
                }
                3 => old_node = node.clone(),
                4 => {
                    node = old_node.clone();
                    node.changes.clear();
                    for state in [ShardState::Replaced, ShardState::Readable] {
                        worker
                            .catch_up
                            .set_shard_state(&worker.storage, 0, state)
                            .unwrap();
                    }
                    worker.finish_work(&mut node);
                }
                5..8 => worker.finish_work(&mut node),
                8..14 => worker
                    .file
                    .save(worker.catch_up.create_checkpoint())
                    .unwrap(),
                14..24 => worker.index_threads(15, |worker| worker.poll_node(&mut node)),
                _ => worker.poll_node(&mut node),
            }
            assert!(
                worker
                    .catch_up
                    .lock_schedule()
                    .get_backlog()
                    .pending_thread_count
                    <= 40
            );
        }
        worker.finish_work(&mut node);
    }
}

#[test]
fn a_restart_reads_only_the_threads_that_have_changed_unless_the_history_differs() {
    let (directory, random) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(0));
    let mut node = FakeNode::default();
    (0..200).for_each(|_| node.write_thread(random));
    let mut old_node = node.clone();
    (0..200).for_each(|_| node.write_thread(random));
    FakeWorker::start(directory.path(), &mut node).finish_work(&mut node);
    (0..5).for_each(|_| node.write_thread(random));
    let count_listed = |node: &mut FakeNode| {
        let mut worker = FakeWorker::start(directory.path(), node);
        worker.finish_work(node);
        worker.listed_count
    };
    assert!((1..=6).contains(&count_listed(&mut node)));
    assert!(count_listed(&mut old_node) > 80);
}

#[test]
fn a_catalog_pass_erases_only_what_was_redacted_deleted_or_rolled_back() {
    let directory = tempfile::tempdir().unwrap();
    let worker = FakeWorker::start(directory.path(), &mut FakeNode::default());
    let (storage, catch_up) = (&worker.storage, &worker.catch_up);
    let create_revision = |(end_offset, redaction_offset)| ThreadRevision {
        end_offset,
        redaction_offset,
        is_deleted: false,
    };
    let threads: [ThreadName; 5] =
        ["equal", "grown", "redacted", "shrunk", "unlisted"].map(|name| name.parse().unwrap());
    let mut content = ThreadContent::default();
    content.thread.revision = create_revision((100, None));
    for thread in &threads {
        storage.replace_thread(thread, &content, || true).unwrap();
    }
    let revisions = [(100, None), (200, None), (200, Some(100)), (50, None)];
    let names = threads.iter().map(ThreadName::to_string);
    let page = RevisionPage {
        threads: Vec::from_iter(names.zip(revisions.map(create_revision).map(Some))),
        ..RevisionPage::default()
    };
    assert!(catch_up.poll_request().is_some());
    catch_up
        .apply_page(storage, Some(page), worker.now)
        .unwrap();

    let mut kept = storage.open_revisions().list_threads(0, &[], None).unwrap();
    let due_time = worker.now + Duration::from_secs(100);
    let mut due = catch_up
        .lock_schedule()
        .list_due_threads(Lane::Small, due_time, 9);
    kept.sort();
    due.sort();
    assert_eq!((&kept[..], &due[..]), (&threads[..2], &threads[1..4]));
}
