# A writer can substitute content that has no digest
- Status: limit
- Known issue: The cluster takes a writer's word for a redacted blob of which it has no verified copy or recorded result, as after a redaction before the first upload. After a restore it does so for message text that has no digest
- Scripts: none
- Finder: a model that read the project's documents and test records
- Symptom: A writer can substitute a blob that has a redacted range, or, after a restore, fill message text that has no digest. Its author or first uploader can also substitute text that is redacted or a part of an entry.
- Cause: Such content cannot be checked against its ID.
- Fix: A node that redacts a verified blob records a keyed hash of the result in every shard and store. A lost blob then returns only with such a result or from an administrator, and a verified copy is never replaced. See [the design](../unverified-blobs.md). Serving no unverified blob was tried and undone, because it lost the honest files of every redaction before a first upload.
- Advice: Sync before redacting; uploading the original replaces any other copy
- Proof: A node gets an ID, ranges and content that does not hash to the ID, from an honest writer and from a dishonest one alike. Telling them apart needs the erased bytes, or a record made from them. If no node has seen them, or the cluster has lost that record or its key, any record comes from the same writer. For message text without a digest, the restored cluster holds nothing to compare with. So a node accepts both uploads, or loses the honest one.
- Safe outcome: Such a copy stays marked as unverified. Each later uploader's copy is compared with it, and after a difference none is served. An original replaces it, also in the replicas. A message names its restorer.
- Test: `substituted_content_is_not_served`, `a_copy_that_matches_no_recorded_result_needs_an_administrator` and, for both twins, `a_blob_that_was_never_verified_is_served_only_while_all_its_copies_agree` in `crates/cdg-host/tests/protocol/blobs.rs`
- Review: accepted by a model that did not write it: only for content of which no node has ever made a record, or whose record nobody has kept. The honest and the forged upload are then equally unverifiable, and the test runs both orders. A record that exists but is not used is [a separate bug](restore_ignores_recorded_blob_result.md). No test named here covers message text.
