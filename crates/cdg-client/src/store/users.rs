//! Who uploaded each delta according to the host, and who uploaded it again after a restore.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use cdg_graph::{ActorId, DeltaId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Store;
use super::error::Result;
use super::ranges::SequenceRange;

/// Consecutive deltas, and the authenticated user who uploaded them according to the host.
#[derive(Clone, Debug)]
pub struct Upload {
    pub actor: ActorId,
    pub sequences: Range<u32>,
    pub uploader: Arc<str>,
    /// The user who uploaded the deltas again after a restore, and claimed `uploader`.
    pub restorer: Option<Arc<str>>,
}

impl Upload {
    fn get_range(&self) -> SequenceRange {
        SequenceRange {
            actor: self.actor,
            start: self.sequences.start,
            end: self.sequences.end,
        }
    }
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Users {
    pub uploader: Arc<str>,
    pub restorer: Option<Arc<str>>,
}

impl Store {
    /// Returns the authenticated user who uploaded the delta, if the host has reported one.
    pub fn get_uploader(&self, id: DeltaId) -> Result<Option<String>> {
        Ok(self.find_users(id)?.map(|users| users.uploader.to_string()))
    }

    /// Returns the user who uploaded the delta again after a restore of the cluster.
    pub fn get_restorer(&self, id: DeltaId) -> Result<Option<String>> {
        Ok((self.find_users(id)?).and_then(|users| Some(users.restorer?.to_string())))
    }

    /// Lists the reported uploads of `delta_count` deltas from `first_id` on, in order.
    pub(crate) fn list_uploads(&self, first_id: DeltaId, delta_count: u32) -> Result<Vec<Upload>> {
        let (state, end) = (self.lock_state()?, first_id.sequence + delta_count);
        let spans = state.users.list_spans(SequenceRange {
            end,
            ..first_id.into()
        });
        Ok(Vec::from_iter(spans.map(|(range, users)| Upload {
            actor: range.actor,
            sequences: range.start..range.end,
            uploader: users.uploader.clone(),
            restorer: users.restorer.clone(),
        })))
    }

    fn find_users(&self, id: DeltaId) -> Result<Option<Users>> {
        let state = self.lock_state()?;
        let span = state.users.list_spans(id.into()).next();
        Ok(span.map(|(_, users)| users.clone()))
    }
}

/// Sorted, disjoint ranges of one actor, with their users.
type UserSpans = SmallVec<[(SequenceRange, Arc<Users>); 1]>;

/// The users that were last reported for each delta.
#[derive(Default)]
pub(super) struct UserMap {
    spans: FxHashMap<ActorId, UserSpans>,
    /// The total length of `spans`.
    delta_count: u64,
}

fn sum_span_lengths(spans: &UserSpans) -> u64 {
    spans.iter().map(|(span, _)| span.get_delta_count()).sum()
}

impl UserMap {
    /// Lists, in order, the parts of `range` that have users.
    pub fn list_spans(
        &self,
        range: SequenceRange,
    ) -> impl Iterator<Item = (SequenceRange, &Users)> {
        let spans = self.spans.get(&range.actor).into_iter().flatten();
        spans.filter_map(move |(span, users)| {
            Some((span.intersect(range.start, range.end)?, &**users))
        })
    }

    pub fn count_deltas(&self) -> u64 {
        self.delta_count
    }

    pub fn set_users(&mut self, users: &Arc<Users>, ranges: &[SequenceRange]) {
        for &range in ranges {
            let spans = self.spans.entry(range.actor).or_default();
            self.delta_count -= sum_span_lengths(spans);
            let list_parts = |start, end| {
                (spans.iter()).filter_map(move |(span, users)| {
                    Some((span.intersect(start, end)?, users.clone()))
                })
            };
            *spans = (list_parts(0, range.start))
                .chain([(range, users.clone())])
                .chain(list_parts(range.end, u32::MAX))
                .collect();
            spans.dedup_by(|(next, next_users), (span, users)| {
                users == next_users && span.try_extend(*next)
            });
            self.delta_count += sum_span_lengths(spans);
        }
    }

    pub fn list_ranges(&self) -> impl Iterator<Item = UserRanges> {
        let spans = self.spans.values().flatten();
        group_by_users(spans.map(|(range, users)| (*range, Users::clone(users))))
    }

    /// Lists the ranges whose users `uploads` change.
    pub fn list_changed_ranges(&self, uploads: &[Upload]) -> impl Iterator<Item = UserRanges> {
        let spans = uploads.iter().map(|upload| {
            let (uploader, restorer) = (upload.uploader.clone(), upload.restorer.clone());
            (upload.get_range(), Users { uploader, restorer })
        });
        group_by_users(
            spans.filter(|(range, users)| !self.list_spans(*range).eq([(*range, users)])),
        )
    }
}

type UserRanges = (Arc<Users>, Vec<SequenceRange>);

fn group_by_users(
    spans: impl Iterator<Item = (SequenceRange, Users)>,
) -> impl Iterator<Item = UserRanges> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (range, users) in spans {
        groups.entry(users).or_default().push(range);
    }
    groups.into_iter().map(|(users, mut ranges)| {
        ranges.sort_unstable();
        ranges.dedup_by(|next, range| range.try_extend(*next));
        (users.into(), ranges)
    })
}
