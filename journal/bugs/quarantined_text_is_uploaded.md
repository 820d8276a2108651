# The erased characters of a quarantined file are uploaded elsewhere
- Status: fixed
- Scripts: `quarantined_text_is_uploaded`
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: An Edit call's message had the quarantined line. In the next thread, `grep KEY keys >> app.py` uploaded it. After `cdg restore`, so did a save of an outdated buffer.
- Cause: The quarantine masked only changes of files. It finds copies by the masked line in a version of its thread, which the next thread lacks and `cdg restore` discarded. No fingerprint matches a part of a secret.
- Fix: Invariant: no file change, message or import of the repository records 8 adjacent quarantined bytes until `cdg add` has recorded them. The repository keeps digests of those bytes, for all its threads and directories. They replace the search for the line in one version, and the omission of calls that name the file. See [the design](../quarantine.md#finding-copies).
- Test: the scenario, and `crates/cdg/tests/worktree/secrets/quarantine.rs::a_part_of_the_kept_characters_is_masked_in_every_thread_until_add_records_them`
