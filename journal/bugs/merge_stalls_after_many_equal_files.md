# The cost of a merge is quadratic in the earlier forks that created the same file
- Status: open
- Kind: crashes and hangs
- Known issue: The cost of a merge is quadratic in the earlier forks that created the same file
- Advice: Create shared files before you fork
- Scripts: `merge_stalls_after_many_equal_files`
- Finder: a model that tested merges
- Trigger: Plain use at the brief's scale. Subagents fork from one base. Each creates its own module and an equal `pkg/__init__.py`, and `main` merges each without a conflict.
- Symptom: 5 to 8 ms of CPU time at the 150th merge, and 89 to 94 ms at the 600th. By extrapolation, the 3,000th takes over 2 s, and all take over half an hour; that was not run.
- Expected: A few ms a merge, as when the paths differ.
- Cause: one profile, and reading. `cdg-core/src/query/merge_writes.rs:142,177` search vectors linearly for each replacement. `query/conflicts.rs:230` then tests the ancestry of every pair of a removal and a replacement.
- Elsewhere: forks that create one path with different texts grew alike, to 100 ms at about the 600th (one run). `list_conflicts` has the same loops.
- Fix: None yet.
- Test: the scenario, an expected failure
