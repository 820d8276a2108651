//! A version, written as the tips of its causal history.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use smallvec::SmallVec;

use crate::DeltaId;

/// More changes than this are applied by sorting, because each moves the tips after it.
const MAX_IN_PLACE_CHANGE_COUNT: usize = 64;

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
    Many(Arc<Vec<DeltaId>>),
}

impl Frontier {
    fn from_sorted(ids: &[DeltaId]) -> Self {
        Self(match *ids {
            [] => Tips::None,
            [id] => Tips::One([id]),
            [first, second] => Tips::Two([first, second]),
            _ => Tips::Many(Arc::new(ids.to_vec())),
        })
    }

    /// Removes the IDs `removed` and adds the new IDs `added`. Unless a clone exists, a few changes
    /// to a wide frontier are made in place.
    pub fn replace_tips(&mut self, removed: &Self, added: &Self) {
        match &mut self.0 {
            Tips::Many(ids)
                if ids.len() > removed.len() + 2
                    && removed.len() + added.len() <= MAX_IN_PLACE_CHANGE_COUNT =>
            {
                let ids = Arc::make_mut(ids);
                for &id in added.iter() {
                    let index = ids.partition_point(|&tip| tip < id);
                    match ids[..index].last_mut() {
                        // An actor's next delta sorts directly after its previous one.
                        Some(previous) if removed.contains(previous) => *previous = id,
                        _ => ids.insert(index, id),
                    }
                }
                for id in removed.iter() {
                    if let Ok(index) = ids.binary_search(id) {
                        ids.remove(index);
                    }
                }
            }
            _ => {
                let kept = self.iter().filter(|id| removed.binary_search(id).is_err());
                *self = kept.chain(added.iter()).copied().collect();
            }
        }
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
    #[inline]
    fn from_iter<I: IntoIterator<Item = DeltaId>>(ids: I) -> Self {
        let mut remaining = ids.into_iter();
        let Some(first) = remaining.next() else {
            return Self::default();
        };
        let Some(second) = remaining.next() else {
            return first.into();
        };
        let mut ids = SmallVec::<[_; 32]>::new();
        ids.extend_from_slice(&[first, second]);
        ids.extend(remaining);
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
