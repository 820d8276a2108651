# An export keeps both names after divergent renames
- Status: fixed
- Scripts: `export_keeps_both_renames`
- Finder: a model that worked on merges, from an earlier lead
- Symptom: The thread renamed `app.py` to `main.py`, and the export's branch renamed it to `other.py`. The export succeeded, and its commit had both files.
- Cause: By reading, `export/files.rs` merges each path alone and detects no renames, so it sees one equal removal and two additions.
- Fix: The thread's renames since the base are compared with those that git detects between the base commit and the branch. Two different new names are a conflict.
- Test: the scenario `export_keeps_both_renames`
