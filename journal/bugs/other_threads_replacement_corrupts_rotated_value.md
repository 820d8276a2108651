# A redaction overwrites its author's new value if another thread has edited the same imported secret
- Status: fixed
- Kind: data loss
- Scripts: `other_threads_replacement_corrupts_rotated_value`
- Finder: a model that tested the core
- Symptom: One thread rotated the password of a committed URL, and another changed its host. After the first redacted the old URL, its own file had placeholders for the host, and the password was not erased.
- Cause: The two replacements together had every character, so the command erased nothing in the blob. A node's scan of the second thread then found the whole text, and kept only what that thread had reused.
- Fix: No imported copy stays whole. If it would, only the replacements of the current thread keep their characters, and the command says so. The other thread gets placeholders. I expected its checkout to quarantine them, but it did so only after [a later fix](second_replacement_gets_placeholders.md). Erasing nothing was rejected: the fingerprint would withhold that blob for 90 days.
- Test: the scenario, which also checks that the old password is erased
