# `cdg status` lists a file as not written after git has discarded its update
- Status: fixed
- Scripts: none
- Finder: the random workflow test, seed 18039
- Symptom: A guest's file was open during a sync. After `git reset --hard`, the guest had left the branch, and every `cdg status` still listed that file.
- Cause: The list was that of the last checkout that had any file to write.
- Fix: A file is blocked only while it has a base of its own.
- Test: `reductions::a_file_is_no_longer_blocked_after_a_reset_discards_its_update`
