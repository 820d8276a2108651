//! Sorts the resolved edits of many forks into document order.

/// Distributes `items` over about as many ranges of points, then sorts each range. `get_key`
/// orders the items of one point.
pub fn sort_by_point<T: Clone, K: Ord>(
    items: &mut Vec<T>,
    get_point: impl Fn(&T) -> u64,
    get_key: impl Fn(&T) -> K,
) {
    let Some(max_point) = items.iter().map(&get_point).max() else {
        return;
    };
    let shift = (max_point / items.len() as u64 + 1).ilog2();
    let get_bucket = |item: &T| (get_point(item) >> shift) as usize;
    let mut bucket_ends = vec![0u32; (max_point >> shift) as usize + 2];
    items
        .iter()
        .for_each(|item| bucket_ends[get_bucket(item) + 1] += 1);
    (1..bucket_ends.len()).for_each(|bucket| bucket_ends[bucket] += bucket_ends[bucket - 1]);
    let mut sorted = vec![items[0].clone(); items.len()];
    for item in std::mem::take(items) {
        let end = &mut bucket_ends[get_bucket(&item)];
        sorted[*end as usize] = item;
        *end += 1;
    }
    let compare_items = |left: &T, right: &T| {
        let order = get_point(left).cmp(&get_point(right));
        order.then_with(|| get_key(left).cmp(&get_key(right)))
    };
    let mut start = 0;
    for end in bucket_ends {
        sorted[start..end as usize].sort_unstable_by(compare_items);
        start = end as usize;
    }
    *items = sorted;
}
