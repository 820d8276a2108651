# An export keeps both names after divergent renames
- Status: open
- Scripts: `export_keeps_both_renames`
- Finder: a model that worked on merges, from an earlier lead
- Symptom: The thread renamed `app.py` to `main.py`, and the export's branch renamed it to `other.py`. The export succeeded, and its commit had both files.
- Cause: By reading, `export/files.rs` merges each path alone and detects no renames, so it sees one equal removal and two additions.
- Fix: none attempted. It needs git's renames between the base and the branch, compared with the thread's.
- Test: `tests/scenarios/worktree/export_keeps_both_renames.py`, an expected failure
