//! Temporary switches and a timeline for comparisons on many machines.

use std::sync::LazyLock;

use cdg_wire::Stream;

use super::Distributor;
use crate::context::Context;
use crate::shard_host::{SessionKind, ThreadTable};

fn read_variable(name: &str, default: u64) -> u64 {
    (std::env::var(format!("CDG_EXPERIMENT_{name}")).ok())
        .and_then(|value| value.parse().ok())
        .unwrap_or(default)
}

pub static TIMELINE: LazyLock<u64> = LazyLock::new(|| read_variable("TIMELINE", 0));
pub static FOLLOWER_SOURCE: LazyLock<u64> = LazyLock::new(|| read_variable("FOLLOWER_SOURCE", 1));
pub static EARLY_TRANSCRIPTS: LazyLock<u64> =
    LazyLock::new(|| read_variable("EARLY_TRANSCRIPTS", 2));
pub static DEFERRAL_MS: LazyLock<u64> = LazyLock::new(|| read_variable("DEFERRAL_MS", 100));
pub static FOLLOWER_FACTOR: LazyLock<u64> = LazyLock::new(|| read_variable("FOLLOWER_FACTOR", 8));
pub static WINDOW_FACTOR: LazyLock<u64> = LazyLock::new(|| read_variable("WINDOW_FACTOR", 3));
pub static EARLY_PARENTS: LazyLock<u64> = LazyLock::new(|| read_variable("EARLY_PARENTS", 1));

#[derive(Default)]
pub(super) struct Timeline {
    next_ms: u64,
    totals: [u64; 3],
    /// Indexed by priority.
    pub sent_bytes: [usize; 3],
}

impl Distributor {
    pub(super) fn log_timeline(&mut self, context: &Context, threads: &ThreadTable) {
        if *TIMELINE == 0 || context.now_ms < self.timeline.next_ms {
            return;
        }
        self.timeline.next_ms = context.now_ms + 100;
        let metrics = &context.outbox.metrics;
        let totals = [
            metrics.uploaded_bytes,
            metrics.referenced_bytes,
            metrics.delegation_count,
        ];
        let previous = std::mem::replace(&mut self.timeline.totals, totals);
        let sent = std::mem::take(&mut self.timeline.sent_bytes).map(|bytes| bytes / 1000);
        let audiences = self.audiences.iter();
        let Some((&id, audience)) = audiences.max_by_key(|(_, audience)| audience.download_count)
        else {
            return;
        };
        let Some(thread) = threads.get(id).filter(|_| audience.download_count >= 8) else {
            return;
        };
        // Sessions by stream: sending, without credit, delegated.
        let (mut counts, mut transit_bytes) = ([[0; 3]; 2], 0);
        let (mut first_offsets, mut fetch_count) = ([Vec::new(), Vec::new()], 0);
        for download in self.downloads.values().filter(|other| other.thread == id) {
            fetch_count += usize::from(download.kind == SessionKind::Fetch);
            transit_bytes += download.credit.get_transit_bytes();
            if let Some((stream, offset)) = download.select_stream(thread) {
                let index = usize::from(stream == Stream::Transcripts);
                counts[index][usize::from(!self.credits.has_credit(&download.credit))] += 1;
                first_offsets[index].push(offset / 1000);
            }
            if let Some(stream) = download.source.delegated_stream {
                counts[usize::from(stream == Stream::Transcripts)][2] += 1;
            }
        }
        let offsets = first_offsets
            .map(|offsets| [offsets.iter().min(), offsets.iter().max()].map(|o| *o.unwrap_or(&0)));
        let unix_ms = context
            .config
            .get_unix_ms
            .map_or(context.now_ms, |get| get());
        eprintln!(
            "TL {unix_ms} busy={} limited={} up_kb={} small/files/transcripts_kb={sent:?} ref_kb={} delegations={} downloads={} fetches={fetch_count} files={:?} transcripts={:?} koffsets={offsets:?} committed={} transit_kb={} read_waiters={} stalled={} hold={} source={:?}",
            u8::from(context.admission.is_busy()),
            u8::from(context.admission.get_download_budget() != usize::MAX),
            (totals[0] - previous[0]) / 1000,
            (totals[1] - previous[1]) / 1000,
            totals[2] - previous[2],
            audience.download_count,
            counts[0],
            counts[1],
            thread.index.committed.offset / 1000,
            transit_bytes / 1000,
            audience.reads.values().map(Vec::len).sum::<usize>(),
            self.followers[thread.shard as usize].stalled_fetches.len(),
            u8::from(audience.transcript_hold.is_active),
            audience.cache_source.get_follower_address(),
        );
    }
}
