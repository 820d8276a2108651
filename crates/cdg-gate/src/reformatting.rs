//! Recognizes a save that changes only whitespace.
//!
//! Such a save can come from a stale buffer only if that buffer had the same words and punctuation as
//! the base. So it can undo a received change only if the file without that change, and without all
//! that was written after it, has them too. The caller passes every other change as local.

use cdg_diff::split_tokens;

/// Returns whether `old` and `new` have the same words and punctuation, in the same order.
pub fn is_reformatting(old: &str, new: &str) -> bool {
    let [old, new] = [old, new]
        .map(|text| (split_tokens(text).into_iter()).filter(|token| !token.trim().is_empty()));
    old.eq(new)
}
