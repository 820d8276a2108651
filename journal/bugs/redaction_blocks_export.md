# The removal of a redacted, committed secret could not be exported
- Status: fixed
- Scripts: `redaction_blocks_export`
- Finder: a model that tested redaction and access control
- Symptom: A conflict with the thread's own first commit.
- Cause: The base had placeholders and the target had the secret, so git seemed to have changed the line.
- Fix: The lines that the imported or exported commit has in place of redacted ones are masked in the target before the merge, and restored in its result.
- Test: `crates/cdg/tests/worktree/exports.rs::a_redaction_is_neither_a_conflict_nor_a_change`
