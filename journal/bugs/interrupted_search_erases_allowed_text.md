# An interrupted search erases a text that is uploaded after `--allow`
- Status: open
- Kind: data loss
- Summary: After Ctrl-C of a mistaken `cdg redact --text` and a successful `--allow`, the nodes' search continues, and erases the text for good in new uploads
- Known issue: The search of an interrupted `cdg redact --text` continues after `--allow`, and also erases uploads that follow it
- Advice: Wait for the search to end before the text is used again, or restart the nodes in turn
- Scripts: `interrupted_search_erases_allowed_text`
- Finder: a model that tested the fixes of access, sign-on and partial redactions
- Symptom: A teammate's prompt that is uploaded after `--allow` has returned becomes `Use *******************`. The window is the rest of the search, which follows the size of the project. Without signals it showed once with 300 threads; runs with 500 and 700 threads, which read the thread after 12 to 20 s, did not show it.
- Cause: 538c885c checks only the texts from `task.fingerprints` against the current ones. `search_document` erases the text of `task.search` without a check, and `Searches` keeps a search without its client, also after `--allow`.
- Fix: None yet. End a requested search when the fingerprint of its text is removed, and check it after the download.
- Test: the scenario, an expected failure
