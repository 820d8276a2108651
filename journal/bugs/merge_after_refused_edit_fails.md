# A merge failed after a refused edit in its transaction
- Status: fixed
- Scripts: none
- Finder: a model that ran the engine's model test beyond its default seeds
- Symptom: In the Rust library, a merge by path failed with "offset is past the end of the text", after it had added its marker.
- Cause: An earlier edit without deltas had cached the file's length in the target, and the merge's splices were checked against that.
- Fix: A merge clears those lengths.
- Test: `crates/cdg-core/tests/properties/main.rs::a_merge_after_an_edit_without_deltas_uses_the_merged_length`
