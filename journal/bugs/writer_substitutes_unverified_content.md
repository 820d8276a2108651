# A writer can substitute content that has no digest
- Status: open
- Kind: security
- Known issue: A writer can substitute a blob that has a redacted range, or, after a restore, fill message text that has no digest
- Expected failure: `blobs::substituted_content_is_not_served`
- Scripts: none
- Finder: a model that read the project's documents and test records
- Symptom: A writer can substitute a blob that has a redacted range, or, after a restore, fill message text that has no digest. Its author or first uploader can also substitute text that is redacted or a part of an entry.
- Cause: Such content cannot be checked against its ID.
- Fix: An attempt served no blob that was unverified. It stopped the substitution, but lost honest files: `redacted_ranges_reach_every_thread_and_survive_a_restore` and `copies_with_different_redactions_do_not_conflict` failed, because after a restore, or a redaction before the first upload, every copy is redacted. It was undone. A node cannot do better with the data that exists. It gets an ID, ranges and content that does not hash to the ID, from an honest writer and from a dishonest one alike. Telling them apart needs the erased bytes, or a proof that was made from them; released clients have erased them and made none, and [BLAKE3 chaining values](../unverified-blobs.md) are no such proof. For message text without a digest, the restored cluster holds nothing at all to compare with. So a node either accepts both uploads or loses acknowledged data. It accepts them, compares later copies of a blob, and names the restorer of a message.
- Test: `blobs::substituted_content_is_not_served` in `cdg-protocol`, an expected failure. It covers blobs.
