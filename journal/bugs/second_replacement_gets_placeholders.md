# A redaction overwrites one of two replacements of an imported secret
- Status: fixed
- Kind: data loss
- Scripts: `second_replacement_gets_placeholders`
- Finder: a model that fixed [the same loss on the redacting disk](other_threads_replacement_corrupts_rotated_value.md)
- Symptom: The redacting thread changed the host of a URL, and another rotated its password. The other's file has placeholders for the host.
- Cause: The blob cannot keep the whole text. The erased part is intact in the other file, so its checkout finds no remnant to quarantine.
- Fix: A copy that the replacements cover together is erased entirely, across threads and across branches. Each author's checkout then finds a remnant, and quarantines its file. The redacting directory records its own characters again at once, as it kept them before. Other branches have placeholders until their author runs `cdg add`, and that now includes `main` if another directory redacts. Recording the characters in the other threads first was rejected: it would serve the old password wherever only the host has changed.
- Test: the scenario, with four cases. `other_threads_replacement_corrupts_rotated_value` is its twin with the two edits exchanged, and required the overwrite on the other author's disk. It now requires the quarantine, and that no thread serves the old password.
