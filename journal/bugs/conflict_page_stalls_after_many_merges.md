# One page of conflicts takes seconds to minutes after many subagents have changed one file
- Status: open
- Kind: crashes and hangs
- Known issue: One page of conflicts takes seconds to minutes after many subagents have changed one file
- Scripts: `conflict_page_stalls_after_many_merges`
- Finder: a model that tested merges
- Trigger: Plain use at the brief's scale. 3,000 subagents fork from one base and are merged. Each appends a function (`appended`), or adds the same import without any conflict (`equal_line`). A new process calls `list_conflicts` with `limit` 10.
- Symptom: 4.4 to 5.2 s and 3.1 to 4.7 s. In one run outside the script, 1,426 forks of 1,000 keystrokes in one file took 77 s, and 12 s at a third of that history. Later requests of the process wait.
- Expected: Under 0.4 s of CPU time. It is 0.08 s when they edit different lines.
- Cause: one profile each. `cdg-core/src/query/copies.rs:420-437` compares each deleted duplicate with all others at its position. `text_conflicts/overlap_finder.rs:777` computes the effects of all edits of a region again for each record.
- Elsewhere: `read_file` with `conflict_markers` took 6 to 13 s.
- Fix: None yet.
- Test: the scenario, an expected failure
