# Redacting an old secret corrupts the value that replaced it
- Status: open
- Scripts: `redaction_corrupts_replacement`
- Finder: a model that tested secrets
- Symptom: After a leaked value was replaced and then redacted, the new value had `*` in place of its punctuation, on disk and in every replica.
- Cause: A diff keeps the characters that the old and the new value share, and the search selected those of the old match by identity.
- Fix: A redaction omits the characters that a branch head shows outside the secret, also in blobs that threads share. If the repository has the text in an import, the nodes therefore search the project twice, first without erasing. Omitting them silently would leave all of `KEY` after `KEY-v1` became `KEY-v2`, so 8 such characters in a row are reported, with exit status 1. So are 8 letters and digits in total, because a key whose separators had changed otherwise stayed whole with exit status 0. Cost: past versions keep those characters. Applying the rule to every range failed the merge check, so `--store` with `--path`, and `locate_file_range`, still erase exactly their range. Remaining: the shared characters are still erased in a replacement that the search cannot see at a head, because it is unsynced on another machine, has itself been replaced, or shares an imported blob with a thread that is redacted first: by `--path`, by `--thread-only`, or by the nodes when no local thread has that text in an import. The scenario, an expected failure, shows the unsynced replacement.
- Test: `crates/cdg/tests/worktree/secrets/extent.rs::the_replacement_of_a_secret_keeps_its_punctuation`, `a_replacement_in_another_thread_of_the_same_commit_is_kept`, `a_replacement_in_a_thread_that_only_the_cluster_has_is_kept`, `a_long_part_that_the_replacement_shares_is_kept_and_reported`, `a_secret_that_stays_between_new_separators_is_reported`
