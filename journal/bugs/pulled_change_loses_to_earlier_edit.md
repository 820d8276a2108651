# After a squash, a clone's blame names a thread's earlier edit instead of a change that it pulled
- Status: fixed
- Kind: wrong answers
- Scripts: `pulled_change_loses_to_earlier_edit`
- Finder: a model that tested the fixes of revert, removals, redaction and ignored files
- Symptom: The line's blame gives "Add the retry" instead of "Rename the function", although the clocks agree. The build from before 768a5c33 passes.
- Cause: 768a5c33 orders links by `import_count` first, as if each import preceded the edits of its line. A pull is an import that follows them.
- Fix: A link lists the imports through which it was found, each with its thread and depth. Two characters that have passed through one thread are ordered by their depths there, and others by time. All characters of one write by git have the depth of its last delta. `ImportedLine`, which no release stores, gained that depth.
- Limits: Two edits that no import connects are still ordered by their clocks.
- Test: the scenario, `squashed_line_is_ordered_by_clocks`, and `a_clone_blames_a_line_on_a_deletion_but_not_on_whitespace`
