//! A version, written as the tips of its causal history.

use smallvec::SmallVec;

use crate::DeltaId;

/// A sorted set of delta IDs. The empty frontier is the version before every delta.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Frontier(SmallVec<[DeltaId; 2]>);

impl std::ops::Deref for Frontier {
    type Target = [DeltaId];

    fn deref(&self) -> &[DeltaId] {
        &self.0
    }
}

impl From<DeltaId> for Frontier {
    fn from(id: DeltaId) -> Self {
        Self(smallvec::smallvec![id])
    }
}

impl FromIterator<DeltaId> for Frontier {
    fn from_iter<I: IntoIterator<Item = DeltaId>>(ids: I) -> Self {
        let mut ids: SmallVec<_> = ids.into_iter().collect();
        ids.sort_unstable();
        ids.dedup();
        Self(ids)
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
