# A redacted text under 8 bytes stays in a later upload
- Status: limit
- Known issue: A redacted text under 8 bytes stays in a later upload; the redaction exits 1
- Advice: Redact it again after all replicas have synced
- Scripts: `short_secret_returns`
- Finder: a model that tested the documented limits
- Symptom: `cdg redact --text` exited 0 for a text under 8 bytes, which then stayed in a later upload.
- Cause: Such a text gets no fingerprint, and the command printed only a notice.
- Fix: only of the exit status. The missing fingerprint is a failure like any other copy that the command cannot reach: it is in `failures`, with exit status 1. The same holds above 256 KiB, which the project search refuses too. That limit was 16 KiB. Only raising it stalled the scan: with 5,000 keystrokes in a file of 280 kB, a later copy of 100 kB that began with 8 spaces was not erased in 150 s, because every indentation was hashed. Above 16 KiB a rolling hash of the whole text now selects the candidates, and that copy was erased in 25 s. Cost: the scan reads the length of the longest text around each edit, so in that thread it took 2 s for 40 bytes, 5 s for 16 kB and 36 s for 240 kB (one run each, on a loaded machine). The later copy of a short text still stays until the command is repeated. Whatever lets a node recognize a text also lets anyone with its files test guesses, so a fingerprint of 4 digits is a copy of them, at the price of 10,000 hashes. It would also erase those digits in every unrelated number and binary file for 90 days. Cost: a script that redacts a short text with a server now sees status 1.
- Proof: A later upload of 7 equal bytes is the same delta whether it is the secret or an unrelated number or word, and erasing is irreversible. Longer texts are erased on the assumption that they do not recur by chance, which fails for short ones. Whatever lets a node recognize a text also lets anyone with its files test guesses, so for a short text the fingerprint is itself a copy.
- Safe outcome: The command erases the present copies, exits 1 and says that later ones stay. Repeating it erases those.
- Test: `crates/cdg/tests/rpc/redaction.rs::the_nodes_search_the_other_threads_of_the_project_within_the_role_of_the_token`, and the scenario, whose case `twins` checks both outcomes of that one upload
- Review: accepted by a model that did not write it: for texts under 8 bytes only. The later upload is the same delta in both histories, an irreversible erasure would destroy unrelated text, and the command exits 1. The upper bound has no proof, and is [a separate bug](long_secret_returns.md).
