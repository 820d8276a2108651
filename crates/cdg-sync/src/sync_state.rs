//! What a store records about its cluster and its thread's log.
//!
//! ```text
//! state = version varint(generation) expected_cluster varint(timeline) downloaded acknowledged
//!         varint(transcript_offset) varint(redaction_offset) varint(blob_loss_count) varint(blob_recovery_count)
//!         [varint(restoration_hash) varint(log_timeline) [varint(has_unoffered_content)]]
//! ```
//!
//! Omitted fields are 0, `timeline` and 0.

use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_varint};
use cdg_graph::ActorId;
use cdg_wire::timeline::{is_other_restore, is_superseded};
use cdg_wire::{ClusterId, ClusterIdentity, Cursor, DeltaRange, ExpectedCluster};

const FORMAT_VERSION: u8 = 2;

/// The default is the state of a store that has never synced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SyncState {
    /// Counts resets, so that progress from before a reset is not recorded after it.
    generation: u64,
    pub(super) cluster: ExpectedCluster,
    /// The timeline on which the cluster is known to hold the store's blobs, unless `has_unoffered_content`.
    pub(super) timeline: u64,
    /// Whether only sessions without the write role have followed a change of the timeline.
    pub(super) has_unoffered_content: bool,
    /// The timeline of the log that the cursors belong to.
    log_timeline: u64,
    /// The timeline and the cursors that the host of `log_timeline` has confirmed. It is not stored.
    confirmed_log: Option<(u64, [Cursor; 2])>,
    /// The store holds this prefix of the log, possibly without some transcripts.
    pub(super) downloaded: Cursor,
    /// This prefix of the log holds every delta that the store counts as acknowledged.
    pub(super) acknowledged: Cursor,
    /// The transcripts of the entries before this offset were delivered, if the host had them.
    pub(super) transcript_offset: u64,
    /// The store holds the redactions before this offset, which may be beyond `downloaded`.
    pub(super) redaction_offset: u64,
    /// How often the cluster has lacked a blob that the store needs.
    pub(super) blob_loss_count: u64,
    /// The value of that count when the store last had all its blobs.
    pub(super) blob_recovery_count: u64,
    /// Identifies the restorers that the store has recorded; 0 for none.
    pub(super) restoration_hash: u64,
}

impl SyncState {
    /// Returns the state of a migrated store, given the acknowledged length of every actor. If those
    /// deltas are no prefix of the log, the next sync negotiates again.
    pub fn from_format_1(acknowledged_lengths: impl IntoIterator<Item = (ActorId, u32)>) -> Self {
        let ranges: Vec<_> = acknowledged_lengths
            .into_iter()
            .filter(|&(_, end)| end > 0)
            .map(|(actor, end)| DeltaRange {
                actor,
                start: 0,
                end,
            })
            .collect();
        let cursor = Cursor::default().add_ranges(ranges.iter().copied());
        Self {
            cluster: ranges.first().map_or(ExpectedCluster::Any, |range| {
                ExpectedCluster::HolderOf(range.get_first_id())
            }),
            downloaded: cursor,
            acknowledged: cursor,
            transcript_offset: cursor.offset,
            ..Self::default()
        }
    }

    /// Makes the next sync download the log from its start. The progress of running sessions becomes stale.
    pub fn clear_downloads(&mut self) {
        self.generation += 1;
        // The host must still confirm the whole prefix that the store has seen.
        self.acknowledged.advance_to(self.downloaded);
        (self.downloaded, self.transcript_offset) = (Cursor::default(), 0);
    }

    pub fn get_downloaded_count(&self) -> u64 {
        self.downloaded.offset
    }

    /// Returns whether the store has synced in format 1, and not since.
    pub fn is_from_format_1(&self) -> bool {
        matches!(self.cluster, ExpectedCluster::HolderOf(_))
    }

    /// Returns whether the cluster may have lost blobs or message text of acknowledged deltas, which
    /// only a sync with the write role uploads.
    pub fn has_unoffered_content(&self) -> bool {
        self.has_unoffered_content
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut output = vec![FORMAT_VERSION];
        write_varint(&mut output, self.generation);
        self.cluster.encode(&mut output);
        write_varint(&mut output, self.timeline);
        self.downloaded.encode(&mut output);
        self.acknowledged.encode(&mut output);
        write_varint(&mut output, self.transcript_offset);
        write_varint(&mut output, self.redaction_offset);
        write_varint(&mut output, self.blob_loss_count);
        write_varint(&mut output, self.blob_recovery_count);
        if (self.restoration_hash, self.log_timeline) != (0, self.timeline)
            || self.has_unoffered_content
        {
            write_varint(&mut output, self.restoration_hash);
            write_varint(&mut output, self.log_timeline);
        }
        if self.has_unoffered_content {
            write_varint(&mut output, 1);
        }
        output
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(bytes);
        reader.expect_version(FORMAT_VERSION)?;
        let mut state = Self {
            generation: reader.read_varint()?,
            cluster: ExpectedCluster::decode(reader)?,
            timeline: reader.read_varint()?,
            downloaded: Cursor::decode(reader)?,
            acknowledged: Cursor::decode(reader)?,
            transcript_offset: reader.read_varint()?,
            redaction_offset: reader.read_varint()?,
            blob_loss_count: reader.read_varint()?,
            blob_recovery_count: reader.read_varint()?,
            ..Self::default()
        };
        (state.restoration_hash, state.log_timeline) = match reader.is_empty() {
            true => (0, state.timeline),
            false => (reader.read_varint()?, reader.read_varint()?),
        };
        state.has_unoffered_content = !reader.is_empty() && reader.read_varint()? != 0;
        reader.expect_end().map(|()| state)
    }

    /// Takes the cluster and the further cursors of `other`. Returns false, and changes nothing, if
    /// a reset lies between the two states or they name different clusters or logs.
    #[must_use]
    pub fn merge(&mut self, other: &Self) -> bool {
        use ExpectedCluster::Id;
        if self.generation != other.generation
            || (self.log_timeline != other.log_timeline
                && other.confirmed_log != Some(self.get_log()))
            || matches!((self.cluster, other.cluster), (Id(id), Id(other_id)) if id != other_id)
        {
            return false;
        }
        if self.cluster == ExpectedCluster::Any || matches!(other.cluster, Id(_)) {
            (self.cluster, self.timeline) = (other.cluster, other.timeline);
            self.has_unoffered_content = other.has_unoffered_content;
        }
        (self.log_timeline, self.confirmed_log) = (other.log_timeline, other.confirmed_log);
        self.downloaded.advance_to(other.downloaded);
        self.acknowledged.advance_to(other.acknowledged);
        self.transcript_offset = self.transcript_offset.max(other.transcript_offset);
        self.redaction_offset = self.redaction_offset.max(other.redaction_offset);
        self.blob_loss_count = self.blob_loss_count.max(other.blob_loss_count);
        self.blob_recovery_count = self.blob_recovery_count.max(other.blob_recovery_count);
        // An outdated hash only makes the host send the restorations again.
        if other.restoration_hash != 0 {
            self.restoration_hash = other.restoration_hash;
        }
        true
    }

    pub(super) fn has_restorers_from_before(&self, timeline: u64) -> bool {
        self.restoration_hash != 0 && self.log_timeline != timeline
    }

    /// Returns whether the store has log entries from before the restore that began `timeline`.
    pub(super) fn has_downloads_from_before(&self, timeline: u64) -> bool {
        self.downloaded.offset > 0 && is_other_restore(timeline, self.log_timeline)
    }

    /// Returns whether the store has synced with a later restore of `cluster`.
    pub(super) fn knows_successor_of(&self, cluster: ClusterIdentity) -> bool {
        self.cluster == ExpectedCluster::Id(cluster.id)
            && [self.timeline, self.log_timeline]
                .into_iter()
                .any(|known| is_superseded(cluster.timeline, known))
    }

    /// Returns the store's timeline, if `cluster` is a later restore that it has not met.
    pub(super) fn find_predecessor_of(&self, cluster: ClusterIdentity) -> Option<u64> {
        let is_later = |known| {
            is_other_restore(known, cluster.timeline) && is_superseded(known, cluster.timeline)
        };
        (self.cluster == ExpectedCluster::Id(cluster.id)
            && is_later(self.timeline)
            && is_later(self.log_timeline))
        .then_some(self.timeline)
    }

    /// Makes the next sync download every blob that the store needs and lacks. Returns false if it
    /// would already do so.
    pub fn request_missing_blobs(&mut self) -> bool {
        let is_changed = self.blob_loss_count == self.blob_recovery_count;
        self.blob_loss_count += u64::from(is_changed);
        is_changed
    }

    pub fn get_log_timeline(&self) -> u64 {
        self.log_timeline
    }

    /// Records that the log of `timeline` has both cursors. Once that is stored, another process cannot
    /// add the acknowledgements that it got on the previous timeline.
    pub(super) fn confirm_log(&mut self, timeline: u64) {
        if self.log_timeline != timeline {
            (self.confirmed_log, self.log_timeline) = (Some(self.get_log()), timeline);
        }
    }

    fn get_log(&self) -> (u64, [Cursor; 2]) {
        (self.log_timeline, [self.downloaded, self.acknowledged])
    }

    /// Returns the state of a new store of the same cluster, if that cluster holds any delta of this one.
    pub fn create_initial_state(&self) -> Option<Self> {
        let has_deltas = self.downloaded.offset > 0 || self.acknowledged.offset > 0;
        (has_deltas && matches!(self.cluster, ExpectedCluster::Id(_))).then(|| Self {
            cluster: self.cluster,
            timeline: self.timeline,
            ..Self::default()
        })
    }

    /// Forgets the log, and makes `cluster` the store's cluster.
    pub fn reset(&mut self, cluster: ClusterId) {
        *self = Self {
            generation: self.generation + 1,
            cluster: ExpectedCluster::Id(cluster),
            timeline: self.timeline,
            has_unoffered_content: self.has_unoffered_content,
            ..Self::default()
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn store_never_merges_the_progress_of_two_timelines() {
        let earlier = SyncState::from_format_1([(ActorId(1), 1)]);
        let mut later = SyncState::default();
        later.confirm_log(7);
        for [first, second] in [[earlier, later], [later, earlier]] {
            let mut stored = SyncState::default();
            assert!(stored.merge(&first));
            let mut stored = SyncState::from_bytes(&stored.to_bytes()).unwrap();
            assert!(!stored.merge(&second));
            assert!(stored.merge(&first));
        }
    }
}
