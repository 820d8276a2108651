# A writer can substitute content that has no digest
- Status: open
- Scripts: none
- Finder: a model that read the project's documents and test records
- Symptom: A writer can substitute a blob that has a redacted range, or, after a restore, fill message text that has no digest. Its author or first uploader can also substitute text that is redacted or a part of an entry.
- Cause: Such content cannot be checked against its ID. No fix has confirmed this.
- Fix: none yet.
- Test: `blobs::substituted_content_is_not_served` in `cdg-protocol`, an expected failure. It covers blobs.
