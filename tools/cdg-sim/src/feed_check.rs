//! Checks that the change feed of a shard names every key that differs from an earlier copy.

use cdg_host::feed::{FEED_KEYS, FeedEntry, is_feed_key};
use cdg_node::ShardId;

use crate::Violation;
use crate::cluster::ShardContent;
use crate::violation::ensure;

/// `later` must come from the history of `earlier`, or lack the start of its newest epoch.
pub(crate) fn check_feed(
    shard: ShardId,
    earlier: &ShardContent,
    later: &ShardContent,
) -> Result<(), Violation> {
    let Some((key, nonce)) = earlier.range(FEED_KEYS.start.to_vec()..).next() else {
        return Ok(());
    };
    let Some(FeedEntry::Epoch(cursor)) =
        FeedEntry::parse(key, nonce).filter(|_| later.get(key) == Some(nonce))
    else {
        return Ok(());
    };
    let mut ranges = Vec::new();
    for (key, value) in later.range(FEED_KEYS.start.to_vec()..cursor.build_end_key()) {
        if let Some(FeedEntry::Mark(group)) = FeedEntry::parse(key, value) {
            ranges.extend(group.list_ranges());
        }
    }
    for key in earlier
        .keys()
        .chain(later.keys())
        .filter(|key| !is_feed_key(key))
    {
        ensure!(
            Durability,
            earlier.get(key) == later.get(key) || ranges.iter().any(|range| range.contains(key)),
            "the change feed of shard {shard} has no mark for the changed key {key:?}"
        );
    }
    Ok(())
}
