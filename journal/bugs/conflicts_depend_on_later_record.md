# The conflicts of a version depended on a later delta
- Status: fixed
- Scripts: none
- Finder: the model test, with more seeds than CI runs
- Symptom: A version between the splices of a merge and its conflict record listed an `edit_remove` conflict that the model did not.
- Cause: A splice counted as a merge's if the replica had that record, even outside the version.
- Fix: Only the records in the version count.
- Test: `crates/cdg-core/tests/properties/main.rs::a_version_inside_a_merge_ignores_its_later_record`
