# A redacted text under 8 bytes stays in a later upload
- Status: open
- Scripts: `short_secret_returns`
- Finder: a model that tested the documented limits
- Symptom: `cdg redact --text` exited 0 for a text under 8 bytes, which then stayed in a later upload.
- Cause: Such a text gets no fingerprint, and the command printed only a notice.
- Fix: only of the exit status. The missing fingerprint is a failure like any other copy that the command cannot reach: it is in `failures`, with exit status 1. The same holds above 16 KiB. The later copy itself still stays until the command is repeated. Whatever lets a node recognize a text also lets anyone with its files test guesses, so a fingerprint of 4 digits is a copy of them, at the price of 10,000 hashes. It would also erase those digits in every unrelated number and binary file for 90 days. Cost: a script that redacts a short text with a server now sees status 1.
- Test: `crates/cdg/tests/rpc/redaction.rs::the_nodes_search_the_other_threads_of_the_project_within_the_role_of_the_token`, and the scenario. Its variant `any_status` is an expected failure.
