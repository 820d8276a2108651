# After a squash, a clone's blame names a thread's earlier edit instead of a change that it pulled
- Status: open
- Kind: wrong answers
- Summary: After a squash, a clone's blame of a line names the prompt that added it, if that thread has pulled another thread's later change of it
- Known issue: If a thread adds a line, pulls another thread's change of it, and is squashed, a clone's blame of the line names the earlier prompt
- Advice: Blame the line in the thread that changed it
- Scripts: `pulled_change_loses_to_earlier_edit`
- Finder: a model that tested the fixes of revert, removals, redaction and ignored files
- Symptom: The line's blame gives "Add the retry" instead of "Rename the function", although the clocks agree. The build from before 768a5c33 passes.
- Cause: 768a5c33 orders links by `import_count` first, as if each import preceded the edits of its line. A pull is an import that follows them. From reading.
- Fix: None yet. Order an import and an edit by their depths in the importing thread. The change was not undone: [the earlier bug](squashed_line_is_ordered_by_clocks.md) gives the same wrong answer without a pull, and made a test fail intermittently.
- Test: the scenario, an expected failure
