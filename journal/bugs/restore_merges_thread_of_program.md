# After a restore, a checkout merges with a program's unrelated thread
- Status: open
- Kind: wrong answers
- Known issue: If a restore loses a checkout's thread, and an unrelated one that only a program writes takes its name, the two are merged
- Advice: Run `cdg sync` in existing checkouts before creating threads
- Scripts: `restore_merges_thread_of_program`
- Finder: a model that checked fixes
- Symptom: If a restore loses a checkout's thread, and an unrelated one that only a program writes takes its name, the two are merged.
- Cause: The fix of [restore_merges_unchecked_threads](restore_merges_unchecked_threads.md) counts the host's thread as unrelated only if a checkout recorded it. A program may also have meant to write to the lost thread.
- Fix: None is possible with today's requests. A program that adds a file to the lost thread and one that starts an unrelated thread send the same name, `create_file` and `sync`, and need opposite answers.
- Test: `tests/scenarios/operations/restore_merges_thread_of_program.py`, an expected failure
