# A copied checkout misses a rename whose old path is reused
- Status: fixed
- Scripts: `copy_misses_rename_with_reused_path`
- Finder: the random workflow test, seed 1065
- Symptom: After `mv a m; echo x > a` in a fresh copy, `m` has a line that a teammate had deleted from `a`. Until the hold on `a` ends, the branch can have both files.
- Cause: Bases were selected by path. The new file at the old path lacked the line that the teammate had deleted, so it got the later base, and the two halves of the rename were recorded apart.
- Fix: The invariant is that a base belongs to a file, not to a path. Renames are paired on the stored base first, and the content at the new path selects one base for both paths.
- Test: the scenario of the same name
