# One lost blob stops every checkout that lacks it
- Status: fixed
- Scripts: `lost_blob_blocks_other_files`
- Finder: a model that tested the documented promises on real processes
- Symptom: The store downloaded all deltas, but an edit of a text file reached neither an existing checkout nor a new clone. Repeating the sync did not help. Nor did an administrator's sync of the store whose copy had been refused; one of another store did.
- Cause: The download skips the lost blob, as documented, but the checkout read all contents before it wrote any, and failed as a whole.
- Fix: The invariant is that a file that cannot be written delays no other. A file whose blob the store lacks is now blocked like any other: it keeps its base, `cdg sync` and `cdg status` list it, and each later checkout tries it again.
- Test: the scenario
