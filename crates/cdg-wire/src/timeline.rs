//! The order of timelines, which tells a restored cluster from the one that it replaced.
//!
//! ```text
//! timeline = marker:16 rank:29 random:19
//! ```
//!
//! Each restore takes a rank above those of its backup and its previous directory. The rank is also at
//! least the time, which orders restores that know nothing of each other. A forced recovery changes only
//! the random bits. Timelines without the marker, as from the restores of release 0.3, follow timeline 0
//! and precede all others.

const MARKER: u64 = 0xcd67;
const RANK_BITS: u32 = 29;
const RANDOM_BITS: u32 = 19;
const MAX_RANK: u64 = (1 << RANK_BITS) - 1;
const RANDOM_MASK: u64 = (1 << RANDOM_BITS) - 1;
/// The start of 2026, from which the ranks last for 34 years. Equal ranks have no order.
const EPOCH_UNIX_MS: u64 = 1_767_225_600_000;
const RANK_INTERVAL_MS: u64 = 2000;

fn get_rank(timeline: u64) -> Option<u64> {
    (timeline >> (RANK_BITS + RANDOM_BITS) == MARKER)
        .then_some((timeline >> RANDOM_BITS) & MAX_RANK)
}

/// Returns the timeline of a restore at `unix_ms` that replaces `previous_timelines`.
pub fn create_timeline(
    previous_timelines: impl IntoIterator<Item = u64>,
    unix_ms: u64,
    random: u64,
) -> u64 {
    let next_ranks = previous_timelines
        .into_iter()
        .filter_map(get_rank)
        .map(|rank| rank + 1);
    let rank = next_ranks.fold(
        unix_ms.saturating_sub(EPOCH_UNIX_MS) / RANK_INTERVAL_MS,
        u64::max,
    );
    (((MARKER << RANK_BITS) | rank.min(MAX_RANK)) << RANDOM_BITS) | (random & RANDOM_MASK)
}

/// Returns the bits of `timeline` that a forced recovery may change.
pub fn get_recovery_mask(timeline: u64) -> u64 {
    get_rank(timeline).map_or(u64::MAX, |_| RANDOM_MASK)
}

/// Returns whether `timeline` is known to precede `known_timeline` of the same cluster.
pub fn is_superseded(timeline: u64, known_timeline: u64) -> bool {
    (get_rank(timeline), timeline != 0) < (get_rank(known_timeline), known_timeline != 0)
}

/// Returns whether a restore is known to lie between the two timelines.
pub fn is_other_restore(timeline: u64, other_timeline: u64) -> bool {
    get_rank(timeline) != get_rank(other_timeline)
}

const REFUSAL_SEPARATOR: &str = " on timeline ";

/// Adds `timeline` to the `message` of a deleted thread's refusal, which has no other field. Release 0.4 adds none.
pub fn append_timeline(message: &str, timeline: u64) -> String {
    format!("{message}{REFUSAL_SEPARATOR}{timeline}")
}

/// Reverses [`append_timeline`].
pub fn find_timeline(message: &str) -> Option<u64> {
    message.rsplit_once(REFUSAL_SEPARATOR)?.1.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restores_are_ordered_by_ancestry_and_otherwise_by_time() {
        let first = create_timeline([7], EPOCH_UNIX_MS + 60_000, u64::MAX);
        let with_slow_clock = create_timeline([0, first], 0, 1);
        let unrelated = create_timeline([0], EPOCH_UNIX_MS + 70_000, 0);
        let timelines = [0, u64::MAX, first, with_slow_clock, unrelated];
        for (index, &timeline) in timelines.iter().enumerate() {
            for (other_index, &other) in timelines.iter().enumerate() {
                assert_eq!(is_superseded(timeline, other), index < other_index);
            }
        }
        let recovered = first ^ get_recovery_mask(first);
        assert!(!is_superseded(recovered, first) && is_superseded(recovered, with_slow_clock));
    }
}
