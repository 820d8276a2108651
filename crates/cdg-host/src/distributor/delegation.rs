//! Delegation: sharing the large downloads of a busy thread between its host and other nodes.
//!
//! Sessions get a source in round-robin order. Nodes and links differ in speed, so a source that
//! runs out of downloads later takes some from the source that has the most.
//!
//! A follower reads its own replica. Any other member relays the download from a follower, which sends
//! it each payload only once, so it is used only if it gets several sessions.

use std::collections::BTreeSet;
use std::ops::Range;

use cdg_wire::{Delegation, ServerFrame, ShardId, Stream};

use super::Distributor;
use super::cache_source::find_matched_index;
use super::download_state::{Download, HOST_INDEX};
use super::turns::MIN_SHARING_SESSION_COUNT;
use crate::context::Context;
use crate::shard_host::{Thread, ThreadTable};
use crate::shards::ShardRoute;
use crate::{ConnectionId, ThreadId};

/// A thread gets one source for this many sessions, beyond its replicas.
const SESSIONS_PER_SOURCE: usize = 8;
/// With this many other sources, the host only supplies them. Its link would limit all their sessions.
const MIN_SOURCES_WITHOUT_HOST: usize = 7;
/// A client that lacks files and has a cache counts as this many sessions for the transcript hold. It has
/// two, and the transcripts of its neighbours take its machine's cores.
const CACHED_CLIENT_WEIGHT: usize = 4;
/// See [`Distributor::defer_entries`].
const ENTRY_DEFERRAL_MS: u64 = 100;
const BALANCE_INTERVAL_MS: u64 = 20;
/// Sessions move while one source has 1.5 times the downloads of another, plus this many.
const BALANCE_TOLERANCE: usize = 2;

#[derive(Default)]
pub(super) struct Balancer {
    /// The addresses of the other healthy members.
    members: Vec<String>,
    assignment_count: usize,
    /// The threads that may have downloads with a source.
    threads: BTreeSet<ThreadId>,
    next_balance_ms: u64,
}

/// Lists the addresses of a thread's sources other than the host.
fn list_sources<'a>(
    route: &'a ShardRoute,
    members: &'a [String],
    session_count: usize,
) -> Vec<&'a String> {
    let others = members
        .iter()
        .filter(|address| !route.followers.contains(address));
    let other_count =
        (session_count / SESSIONS_PER_SOURCE).saturating_sub(route.followers.len() + 1);
    route
        .followers
        .iter()
        .chain(others.take(other_count))
        .collect()
}

/// Returns the indexes that get sessions, of `source_count` sources including the host.
fn list_assignable_indexes(source_count: usize) -> Range<usize> {
    usize::from(source_count > MIN_SOURCES_WITHOUT_HOST)..source_count
}

/// Returns whether `download` lacks more of `stream` than a few live edits. Replicas edit as soon as they
/// have the files, so nearly every session lacks some entries for the rest of a storm.
fn is_lagging(context: &Context, thread: &Thread, download: &Download, stream: Stream) -> bool {
    let offsets = download.get_missing_offsets(thread, stream);
    let share =
        offsets.end.saturating_sub(offsets.start) as f64 / thread.index.committed.offset as f64;
    let estimated_bytes = share * thread.index.end_position as f64;
    match stream {
        Stream::Entries => estimated_bytes >= context.config.min_bulk_bytes as f64,
        _ => !offsets.is_empty(),
    }
}

fn is_receiving_backlog(context: &Context, thread: &Thread) -> bool {
    context.admission.is_busy() && thread.pending_bytes > 0
}

impl Distributor {
    /// Sets the addresses of the other healthy members of the cluster.
    pub fn set_members(&mut self, addresses: Vec<String>) {
        self.balancer.members = addresses;
    }

    pub fn list_storm_shards(&self, context: &Context, threads: &ThreadTable) -> BTreeSet<ShardId> {
        (self.large_audiences.iter())
            .filter(|id| {
                context.admission.is_busy()
                    || (self.audiences[id].cache_source.get_follower_address()).is_some()
            })
            .filter_map(|&id| Some(threads.get(id)?.shard))
            .collect()
    }

    pub fn set_matched_indexes(&mut self, shard: ShardId, indexes: Vec<(String, u64)>) {
        self.followers[shard as usize].matched_indexes = indexes;
    }

    /// Delegates the rest of `stream`, unless the session's own connection leads to its source.
    pub(super) fn delegate_download(
        &mut self,
        context: &mut Context,
        threads: &ThreadTable,
        connection: ConnectionId,
        stream: Stream,
    ) {
        let Some(download) = self.downloads.get_mut(&connection) else {
            return;
        };
        let (thread, is_relayed) = (&threads[download.thread], download.credit.is_relayed());
        let source = &mut download.source;
        self.balancer.threads.insert(download.thread);
        if source.has_failed && !source.has_cache {
            return;
        }
        let route = &context.shards[thread.shard].route;
        let mut addresses = list_sources(route, &self.balancer.members, thread.sessions.len());
        if source.has_cache {
            addresses.clear();
        }
        let index = source.has_cache.then_some(HOST_INDEX).or(source.index);
        let index = (index.filter(|&index| index <= addresses.len())).unwrap_or_else(|| {
            self.balancer.assignment_count += 1;
            let indexes = list_assignable_indexes(addresses.len() + 1);
            source.assign_index(
                indexes.start + self.balancer.assignment_count % indexes.len(),
                context.now_ms,
            )
        });
        if index == HOST_INDEX && !is_relayed && !source.has_cache {
            return;
        }
        let delegation = Delegation {
            stream,
            end_offset: match stream {
                Stream::Transcripts => download.position.entry_offset,
                _ => thread.index.committed.offset,
            },
            redaction_count: thread.redactions.list_offsets().len() as u64,
        };
        source.delegated_stream = Some(stream);
        source.delegation_number += 1;
        // The empty address stands for the host. Through the session, it would use the relay's link.
        let mut address = index.checked_sub(1).map(|index| addresses[index]);
        if source.has_cache
            && let Some(audience) = self.audiences.get_mut(&download.thread)
        {
            let is_storm = context.admission.is_busy()
                && thread.sessions.len() as u64 >= MIN_SHARING_SESSION_COUNT;
            let indexes = &self.followers[thread.shard as usize].matched_indexes;
            let candidate = (route.followers.iter())
                .max_by_key(|address| find_matched_index(indexes, address))
                .filter(|_| is_storm);
            address =
                (audience.cache_source).select_follower(context.now_ms, delegation, candidate);
            if stream == Stream::Transcripts {
                source.cached_transcript_offset = delegation.end_offset;
            }
        }
        let address = address.cloned().unwrap_or_default();
        let number = source.delegation_number;
        context.outbox.metrics.delegation_count += 1;
        context.outbox.send_frame(
            connection,
            ServerFrame::Delegate {
                source: (index as u32, addresses.len() as u32 + 1),
                address,
                number,
                delegation,
            },
        );
    }

    /// Delays the session's next entries while its thread receives a backlog. Each delegation costs the
    /// host several packets, and the session gets transcripts meanwhile.
    pub(super) fn defer_entries(
        &mut self,
        context: &Context,
        threads: &ThreadTable,
        connection: ConnectionId,
    ) {
        if let Some(download) = self.downloads.get_mut(&connection)
            && is_receiving_backlog(context, &threads[download.thread])
        {
            download.source.deferral_end_ms = Some(context.now_ms + ENTRY_DEFERRAL_MS);
            self.balancer.threads.insert(download.thread);
        }
    }

    /// Ends the deferrals that are due, and recalls the downloads of a cache source that has failed.
    pub(super) fn update_cached_downloads(
        &mut self,
        context: &mut Context,
        threads: &ThreadTable,
        id: ThreadId,
    ) {
        let (Some(thread), Some(audience)) = (threads.get(id), self.audiences.get_mut(&id)) else {
            return;
        };
        let followers = &context.shards[thread.shard].route.followers;
        let has_failed = (audience.cache_source).poll_fallback(
            context.now_ms,
            context.admission.is_busy(),
            followers,
        );
        let indexes = &self.followers[thread.shard as usize].matched_indexes;
        let has_failed = has_failed || (audience.cache_source).poll_switch(context.now_ms, indexes);
        let has_follower = audience.cache_source.get_follower_address().is_some();
        let may_defer = has_follower && is_receiving_backlog(context, thread);
        for &connection in &thread.sessions {
            let Some(Download { source, .. }) = self.downloads.get_mut(&connection) else {
                continue;
            };
            let is_delegated = source.has_cache && source.delegated_stream.is_some();
            if has_failed && is_delegated {
                context.outbox.send_frame(connection, ServerFrame::Recall);
            }
            let ended_deferral =
                (source.deferral_end_ms).take_if(|end_ms| !may_defer || *end_ms <= context.now_ms);
            if source.deferral_end_ms.is_some() || (has_follower && is_delegated) {
                self.balancer.threads.insert(id);
            }
            if ended_deferral.is_some() {
                self.schedule_download(threads, connection);
            }
        }
    }

    pub(super) fn balance_downloads(&mut self, context: &mut Context, threads: &ThreadTable) {
        if context.now_ms < self.balancer.next_balance_ms {
            return;
        }
        self.balancer.next_balance_ms = context.now_ms + BALANCE_INTERVAL_MS;
        let is_saturated = self.scheduler.take_saturation();
        for thread in std::mem::take(&mut self.balancer.threads) {
            self.update_cached_downloads(context, threads, thread);
            for stream in [Stream::Entries, Stream::Transcripts] {
                let mut groups = self.group_downloads_by_source(context, threads, thread, stream);
                if stream == Stream::Entries {
                    let cached_count = self.count_cached_downloads(context, threads, thread);
                    let lagging_count = groups.iter().map(Vec::len).sum::<usize>()
                        + CACHED_CLIENT_WEIGHT * cached_count;
                    let is_saturated = is_saturated
                        && (groups.get(HOST_INDEX))
                            .is_some_and(|group| group.len() > BALANCE_TOLERANCE);
                    self.update_transcript_hold(
                        context,
                        threads,
                        thread,
                        lagging_count,
                        is_saturated,
                    );
                }
                if groups.iter().any(|group| !group.is_empty()) {
                    self.balancer.threads.insert(thread);
                    while self
                        .move_download(context, &threads[thread], &mut groups, stream)
                        .is_some()
                    {}
                }
                // A few slow clients must not keep the transcripts from being balanced.
                if groups.iter().any(|group| group.len() > BALANCE_TOLERANCE) {
                    break;
                }
            }
        }
    }

    /// `lagging_count` is the number of the thread's sessions that lack files.
    fn update_transcript_hold(
        &mut self,
        context: &Context,
        threads: &ThreadTable,
        id: ThreadId,
        lagging_count: usize,
        is_saturated: bool,
    ) {
        let (Some(thread), Some(audience)) = (threads.get(id), self.audiences.get_mut(&id)) else {
            return;
        };
        let hold = &mut audience.transcript_hold;
        let was_active = hold.is_active;
        hold.update(
            context.now_ms,
            thread.sessions.len(),
            lagging_count,
            is_receiving_backlog(context, thread),
            is_saturated,
        );
        if hold.is_active {
            self.balancer.threads.insert(id);
        } else if was_active {
            for &connection in &thread.sessions {
                self.schedule_download(threads, connection);
            }
        }
    }

    /// Counts the thread's clients that lack files and get them through a cache.
    fn count_cached_downloads(
        &self,
        context: &Context,
        threads: &ThreadTable,
        id: ThreadId,
    ) -> usize {
        let Some(thread) = threads.get(id) else {
            return 0;
        };
        (thread
            .sessions
            .iter()
            .filter_map(|connection| self.downloads.get(connection)))
        .filter(|download| {
            download.source.has_cache && is_lagging(context, thread, download, Stream::Entries)
        })
        .count()
    }

    /// Lists, for each source index, the thread's sessions that lag in `stream`.
    fn group_downloads_by_source(
        &self,
        context: &Context,
        threads: &ThreadTable,
        id: ThreadId,
        stream: Stream,
    ) -> Vec<Vec<ConnectionId>> {
        let Some(thread) = threads.get(id) else {
            return Vec::new();
        };
        let route = &context.shards[thread.shard].route;
        let source_count =
            list_sources(route, &self.balancer.members, thread.sessions.len()).len() + 1;
        let mut groups = vec![Vec::new(); source_count];
        for &connection in &thread.sessions {
            if let Some(download) = self.downloads.get(&connection)
                && is_lagging(context, thread, download, stream)
                && let Some(group) = download
                    .source
                    .index
                    .and_then(|index| groups.get_mut(index))
            {
                group.push(connection);
            }
        }
        groups
    }

    /// Moves one download from the largest of `groups` to the smallest, if they are uneven.
    fn move_download(
        &mut self,
        context: &mut Context,
        thread: &Thread,
        groups: &mut [Vec<ConnectionId>],
        stream: Stream,
    ) -> Option<ConnectionId> {
        let from = (0..groups.len()).max_by_key(|&index| groups[index].len())?;
        let to = list_assignable_indexes(groups.len()).min_by_key(|&index| groups[index].len())?;
        if groups[from].len() <= groups[to].len() * 3 / 2 + BALANCE_TOLERANCE {
            return None;
        }
        let now_ms = context.now_ms;
        // The download that is furthest behind gains the most.
        let get_movable_offset = |&connection: &ConnectionId| {
            let download = self.downloads.get(&connection)?;
            let is_movable = download.source.movable_ms <= now_ms;
            is_movable.then_some((
                download.get_missing_offsets(thread, stream).start,
                connection,
            ))
        };
        let (_, connection) = groups[from].iter().filter_map(get_movable_offset).min()?;
        groups[from].retain(|&other| other != connection);
        groups[to].push(connection);
        let download = self.downloads.get_mut(&connection)?;
        download.source.assign_index(to, now_ms);
        if download.source.delegated_stream.is_some() {
            context.outbox.send_frame(connection, ServerFrame::Recall);
        }
        Some(connection)
    }
}
