# An interrupted search erases a text that is uploaded after `--allow`
- Status: fixed
- Kind: data loss
- Scripts: `interrupted_search_erases_allowed_text`
- Finder: a model that tested the fixes of access, sign-on and partial redactions
- Symptom: A teammate's prompt that is uploaded after `--allow` has returned becomes `Use *******************`. The window is the rest of the search, which follows the size of the project. Without signals it showed once with 300 threads; runs with 500 and 700 threads, which read the thread after 12 to 20 s, did not show it.
- Cause: 538c885c checks only the texts from `task.fingerprints` against the current ones. `search_document` erases the text of `task.search` without a check, and `Searches` keeps a search without its client, also after `--allow`.
- Fix: After its download, a worker that has a match reads the text's fingerprint. If that was removed since the search started in the shard, it keeps the text and reports the thread as not searched. An earlier removal does not count, so a search whose fingerprint could not be set still erases.
- Test: the scenario
