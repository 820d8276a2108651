# A file that a checkout and its copy both record is doubled inside a conflict
- Status: open
- Kind: other
- Known issue: If a checkout is copied while it has an unrecorded new file, and both recordings are then edited at one position before they meet, the file can have both recordings, as one conflict
- Advice: Delete one of them, which also resolves the conflict. Run `cdg sync` before copying a checkout
- Scripts: `copied_file_is_doubled_in_conflict`
- Finder: the random workflow test, seed 24466, which **still fails** in some runs
- Symptom: A teammate replaced the first line of the copy's recording, and the original inserted a line before its own. The other lines were there twice. Nothing was lost, and the conflict was listed.
- Cause: Not confirmed. Probably `keeps_order`, which deletes no duplicate at a position if deleting all of them would reorder one directory's lines.
- Related: Seed 28203 leaves both recordings as a path collision, after the copy has removed its own. The scenario does not cover that.
- Fix: None yet.
- Test: the scenario, an expected failure
