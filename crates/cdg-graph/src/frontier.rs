//! A version, written as the tips of its causal history.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use smallvec::SmallVec;

use crate::DeltaId;

/// A sorted set of delta IDs. The empty frontier is the version before every delta. A clone takes
/// constant time, whatever the number of tips.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Frontier(Tips);

#[derive(Clone, Default, PartialEq, Eq)]
enum Tips {
    #[default]
    None,
    One([DeltaId; 1]),
    Two([DeltaId; 2]),
    Many(Arc<[DeltaId]>),
}

impl Frontier {
    fn from_sorted(ids: &[DeltaId]) -> Self {
        Self(match *ids {
            [] => Tips::None,
            [id] => Tips::One([id]),
            [first, second] => Tips::Two([first, second]),
            _ => Tips::Many(ids.into()),
        })
    }

    /// Returns this set without `removed` and with `added`. It compares only `log n` IDs for each.
    #[must_use]
    pub fn replace_tips(&self, removed: &[DeltaId], added: &[DeltaId]) -> Self {
        let removals = removed.iter().map(|&id| (id, false));
        let mut changes: SmallVec<[_; 4]> =
            removals.chain(added.iter().map(|&id| (id, true))).collect();
        changes.sort_unstable();
        changes.dedup();
        let (mut ids, mut remaining) = (Vec::with_capacity(self.len() + added.len()), &self[..]);
        for (id, is_added) in changes {
            let (before, after) = remaining.split_at(remaining.partition_point(|&tip| tip < id));
            ids.extend_from_slice(before);
            ids.extend(is_added.then_some(id));
            remaining = after.strip_prefix(&[id]).unwrap_or(after);
        }
        ids.extend_from_slice(remaining);
        Self::from_sorted(&ids)
    }
}

impl std::ops::Deref for Frontier {
    type Target = [DeltaId];

    #[inline]
    fn deref(&self) -> &[DeltaId] {
        match &self.0 {
            Tips::None => &[],
            Tips::One(ids) => ids,
            Tips::Two(ids) => ids,
            Tips::Many(ids) => ids,
        }
    }
}

impl Ord for Frontier {
    fn cmp(&self, other: &Self) -> Ordering {
        self[..].cmp(other)
    }
}

impl PartialOrd for Frontier {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for Frontier {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self[..].hash(hasher);
    }
}

impl std::fmt::Debug for Frontier {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Frontier").field(&&self[..]).finish()
    }
}

impl From<DeltaId> for Frontier {
    #[inline]
    fn from(id: DeltaId) -> Self {
        Self(Tips::One([id]))
    }
}

impl FromIterator<DeltaId> for Frontier {
    fn from_iter<I: IntoIterator<Item = DeltaId>>(ids: I) -> Self {
        let mut ids: SmallVec<[_; 32]> = ids.into_iter().collect();
        if !ids.is_sorted_by(|left, right| left < right) {
            ids.sort_unstable();
            ids.dedup();
        }
        Self::from_sorted(&ids)
    }
}

impl serde::Serialize for Frontier {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de> serde::Deserialize<'de> for Frontier {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::<DeltaId>::deserialize(deserializer).map(Self::from_iter)
    }
}
