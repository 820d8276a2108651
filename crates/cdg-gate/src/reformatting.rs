//! Recognizes a save that changes only whitespace.
//!
//! Such a save can come from a stale buffer only if that buffer had the same words and punctuation as
//! the base. So the caller finds the earlier versions that had them, and passes the received changes that
//! precede all of those as local.

use cdg_diff::split_tokens;

/// Returns whether `old` and `new` have the same words and punctuation, in the same order.
pub fn is_reformatting(old: &str, new: &str) -> bool {
    let [old, new] = [old, new]
        .map(|text| (split_tokens(text).into_iter()).filter(|token| !token.trim().is_empty()));
    old.eq(new)
}
