# An interrupted search erases a short text that is uploaded after `--allow`
- Status: fixed
- Kind: data loss
- Scripts: `interrupted_search_erases_short_allowed_text`
- Finder: a model that tested the last fixes of storage, restores, rotation and sign-on
- Symptom: `--allow` exits 0 with "Later uploads may contain the text". A prompt that a teammate uploads afterwards becomes `Use *******`. The window is the rest of the search. A word of 8 bytes stays.
- Cause: f331dd66 ends a search only if a fingerprint of its text is removed. A text of under 8 bytes has none, so `remove_fingerprints` sends no request, and still reports success.
- Fix: `--allow` stores the record of a removal for a short text too. A search notes the revision of that record when it starts, and ends at any later removal. The earlier rule, that the text was not yet allowed at the start, missed a second `--allow`, because a redaction of a short text writes no record. Clients do not receive the hashes of short texts, since a later redaction could not revoke them. With a server set, `--allow` of a short text now needs the cluster and the write role, like that of a long one.
- Test: the scenario
