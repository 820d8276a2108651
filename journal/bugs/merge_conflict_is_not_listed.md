# `merge_branch` reports an overlap that `list_conflicts` omits
- Status: fixed
- Scripts: none
- Finder: a model that tested the engine
- Symptom: Both branches typed one line, and one typed a line break beside it. The merge reported an overlap, which was not listed if the other branch's copy had been deleted.
- Cause: That side then had no edits, so the keystrokes of one branch looked like live typing.
- Fix: The last deleted edits stand for such a side. The stored overlaps have a new name, and are computed again once.
- Test: `crates/cdg-core/tests/behavior/merges.rs::typed_text_that_a_merge_deleted_as_a_duplicate_is_no_live_typing`
