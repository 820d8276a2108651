# Redacting an old secret corrupts the value that replaced it
- Status: open
- Kind: data loss
- Known issue: Redacting an old secret puts asterisks into a replacement that the search cannot see, such as an unsynced one, if they share 8 or more characters other than a key's label or the connection string around a password, the secret was typed, or no checkout wrote the replacement
- Advice: Sync the replacement first, and check the file after the redaction
- Scripts: `redaction_corrupts_replacement`
- Finder: a model that tested secrets
- Symptom: After a leaked value was replaced and then redacted, the new value had `*` in place of its punctuation, on disk and in every replica.
- Cause: A diff keeps the characters that the old and the new value share, and the search selected those of the old match by identity.
- Fix: A redaction omits the characters that a branch head shows outside the secret, also in blobs that threads share. If the repository has the text in an import, the nodes therefore search the project twice, first without erasing. Omitting them silently would leave all of `KEY` after `KEY-v1` became `KEY-v2`, so 8 such characters in a row are reported, with exit status 1. So are 8 letters and digits in total, because a key whose separators had changed otherwise stayed whole with exit status 0. Cost: past versions keep those characters. Applying the rule to every range failed the merge check, so `--store` with `--path`, and `locate_file_range`, still erase exactly their range. The search cannot see a replacement that is unsynced on another machine, or that is in another thread with the same imported blob. So the checkout that wrote it records the shared characters again, from its disk, before the redaction reaches the file. It does so only for fewer than 8 characters of one redacted range, which a search would have kept unreported too. Restoring more was rejected: after an unsynced change of `KEY-v1` to `KEY-v2` it would upload `KEY` again, although the command had exited 0. Lifting the limit for other threads, or only for [unreferenced blobs](password_of_deleted_thread_returns.md), uploaded a URL's password again after a change of its host. The deltas cannot decide this: `A-B` becomes `A-C` both when the key `B` is rotated and when the key `A` gets another suffix, and the two need opposite results. So more characters are restored only if the text shows which part is public: a label of plain words before a new random key that replaced 16 or more characters, or plain words around a position at which message masking finds the value's only credential. A model that checked the first version found it wrong in both directions: it restored a passphrase before a random suffix and a URL's `?key=`, and not `?retryWrites=true` or `Server=db;Password=`. A label now needs a word such as `live` or `sk`, and a long number or a parameter with a credential's name counts as secret. Remaining: an unseen replacement still gets asterisks if it shares 8 or more other characters, if the secret was typed, or if no checkout wrote it. So does a past version whose replacement has itself been replaced. Where `A`, `B` and `C` are all random, no rule can be right for both users; the scenario's case `identifier`, an expected failure, shows that.
- Test: `crates/cdg/tests/worktree/secrets/extent.rs::the_replacement_of_a_secret_keeps_its_punctuation`, `a_replacement_in_another_thread_of_the_same_commit_is_kept`, `a_replacement_in_a_thread_that_only_the_cluster_has_is_kept`, `a_long_part_that_the_replacement_shares_is_kept_and_reported`, `a_secret_that_stays_between_new_separators_is_reported`, `an_unsynced_replacement_keeps_its_punctuation`, `an_unsynced_replacement_is_recorded_again_only_if_its_credential_is_new`, `an_unsynced_edit_does_not_keep_most_of_a_secret`, `an_edit_in_another_thread_does_not_upload_most_of_a_redacted_range_again`, `the_redaction_of_an_unreferenced_blob_keeps_the_replacement_of_an_unsynced_thread`
