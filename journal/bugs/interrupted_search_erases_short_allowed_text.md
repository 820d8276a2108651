# An interrupted search erases a short text that is uploaded after `--allow`
- Status: open
- Kind: data loss
- Summary: `--allow` does not end a running search for a text of under 8 bytes, which then erases later uploads
- Known issue: After an interrupted `cdg redact --text` of under 8 bytes, `--allow` succeeds, but the nodes go on erasing the text, also in new uploads
- Advice: Check a short text with `--dry-run` first. After an interruption, do not upload it until the search has ended
- Scripts: `interrupted_search_erases_short_allowed_text`
- Finder: a model that tested the last fixes of storage, restores, rotation and sign-on
- Symptom: `--allow` exits 0 with "Later uploads may contain the text". A prompt that a teammate uploads afterwards becomes `Use *******`. The window is the rest of the search. A word of 8 bytes stays.
- Cause: f331dd66 ends a search only if a fingerprint of its text is removed. A text of under 8 bytes has none, so `remove_fingerprints` sends no request, and still reports success.
- Fix: None yet. Make `--allow` cancel the searches for its text directly, or fail for a text that can have no fingerprint.
- Test: the scenario, an expected failure
