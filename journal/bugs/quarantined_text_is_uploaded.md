# The erased characters of a quarantined file are uploaded elsewhere
- Status: open
- Kind: security
- Known issue: The redacted characters of a quarantined file are uploaded if a prompt, a reply or a call that does not name the file quotes them, or if their line is copied to another file in the directory's next thread
- Advice: Run `cdg add` or `cdg restore` before an agent works on that file, and rotate the secret
- Scripts: `quarantined_text_is_uploaded`
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: An Edit call's message had the quarantined line. In the next thread, `grep KEY keys >> app.py` uploaded it. After `cdg restore`, so did a save of an outdated buffer.
- Cause: The quarantine masked only changes of files. It finds copies by the masked line in a version of its thread, which the next thread lacks and `cdg restore` discarded. No fingerprint matches a part of a secret.
- Fix: Partial. That version now outlasts `cdg restore`, so the unchanged line is quarantined again when it returns. Cost: a new value of the same length in place of the placeholders needs `cdg add` too. A call that names a quarantined file, at its start or end, records no input. Other messages remain: the characters are only on disk, and a call that edits their line removes the means to find them.
- Test: the scenario, whose case `next_thread` is an expected failure, and `crates/cdg/tests/worktree/secrets/quarantine.rs::a_line_that_restore_has_erased_is_quarantined_when_it_returns_but_a_new_value_is_not`
