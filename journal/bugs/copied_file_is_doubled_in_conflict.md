# A file that a checkout and its copy both record is doubled inside a conflict
- Status: open
- Kind: other
- Known issue: If a checkout is copied while it has an unrecorded new file, and both recordings are then edited at one position before they meet, the file can have both recordings, as one conflict
- Advice: Delete one of them, which also resolves the conflict. Run `cdg sync` before copying a checkout
- Scripts: `copied_file_is_doubled_in_conflict`
- Finder: the random workflow test, seed 24466, which **still fails** in some runs
- Symptom: A teammate replaced the first line of the copy's recording, and the original inserted a line before its own. The other lines were there twice. Nothing was lost, and the conflict was listed.
- Cause: By reading, and by both orders of the recordings in six runs: `select_copies` keeps the first copy of each line, which here is before the other side's new line. `keeps_order` then deletes no duplicate at that position. The last copy would keep the order, but directories that delete concurrently must select alike.
- Related: Without the teammate's edit, the inserted line can follow the others, also with a listed conflict. Seed 28203 was [another bug](fork_doubles_copied_file.md).
- Review: A model that did not find it confirmed the kind. Both edits are kept, the conflict is listed, and the invariant of duplicates prescribes that outcome.
- Fix: None yet.
- Test: the scenario, an expected failure
