//! Compares the free disk space with the reserve.

/// A level is left only this fraction of the reserve above its threshold.
const HYSTERESIS_DIVISOR: u64 = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum SpaceLevel {
    #[default]
    Sufficient,
    /// Only the reserve is left. The caller should accept only writes that can free space.
    Low,
    /// Less than half of the reserve is left, or a write has failed.
    Full,
}

impl SpaceLevel {
    pub(crate) fn compute_next(self, available_bytes: u64, reserve_bytes: u64) -> Self {
        let is_reached = |&(level, threshold_bytes): &(Self, u64)| {
            let margin_bytes = u64::from(self >= level) * (reserve_bytes / HYSTERESIS_DIVISOR);
            available_bytes < threshold_bytes + margin_bytes
        };
        let thresholds = [(Self::Full, reserve_bytes / 2), (Self::Low, reserve_bytes)];
        thresholds
            .into_iter()
            .find(is_reached)
            .map_or(Self::Sufficient, |(level, _)| level)
    }
}
