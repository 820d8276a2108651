# A later copy of a redacted secret is distributed
- Status: limit
- Known issue: A later copy of a redacted secret that is typed or assembled from several edits can reach other replicas before the scan erases it everywhere
- Advice: Rotate the secret, and redact it in the whole project
- Scripts: `later_copy_of_secret_is_distributed`
- Finder: a model that read the project's documents and test records
- Symptom: A later copy of a redacted secret reaches other replicas before it is erased, and stays after `--path` or `--thread-only`.
- Cause: The cluster searches uploads only after it has acknowledged them, and only a project-wide `--text` redaction set a fingerprint.
- Fix: Partial. `--thread-only` sets a fingerprint in the thread's shard, under a key with the thread's name. A scope inside the project's record would be unsafe, because 0.3 would apply it to every thread. `--allow` from any thread removes it, with a removal ID against a restore. Cost: two request tags and a key form, which 0.3 refuses and ignores. Its scan leaves blobs as they are, so a later binary file [keeps the text](thread_only_redaction_keeps_later_blob.md). Erasing those put asterisks into another thread's committed file, as a model that checked the fix found. `--path` gets none: it names a range, and a fingerprint would also erase the equal text outside it. Remaining: the copy is delivered before the scan. No complete fix exists. Each keystroke of a typed copy is delivered before the next one exists, and a node can recognize only the whole text, because fingerprints of prefixes [reveal it](../redaction-scan.md). A replica also completes a copy by merging a download with its own unsynced edit, before any node has both. The search on the upload path that the scan replaced missed blobs and assembled text. Delaying every delivery until a scan would add up to 10 minutes to each save of the project for 90 days.
- Proof: Take one user who types the secret, and one who types a harmless text that differs only in its last character. Until that keystroke their uploads are equal, and `sync` must deliver the second user's. So all but one character reaches the replicas in both cases. Two offline users can also each write a half, which a replica joins before any node has both. No check at upload therefore keeps a secret from the replicas. One could only catch a copy that a single run holds whole, and the scan replaced such a check because it missed blobs, encodings and assembled text.
- Safe outcome: The copy is erased on the nodes by the scan that follows its upload, and in each replica at its next sync. The harmless text stays.
- Test: `crates/cdg/tests/rpc/redaction.rs::thread_only_erases_later_copies_in_its_thread_until_any_thread_allows_them`, `crates/cdg-host/tests/protocol/erasure.rs::a_removal_ends_the_fingerprint_of_a_thread_despite_a_delayed_request_or_a_backup`, and the scenario, whose case `typed` runs both twins
- Review: accepted by a model that did not write it: for typed and assembled copies only. Their uploads are equal until the last character, and the case `typed` runs both. A copy that one upload holds whole has no twin, and is [a separate bug](whole_copy_of_secret_is_distributed.md).
