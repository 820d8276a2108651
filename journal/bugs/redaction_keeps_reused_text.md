# A redaction keeps the parts of a secret that an edit reused
- Status: open
- Scripts: `redaction_keeps_reused_text`
- Finder: a model that checked the fixes of redaction
- Symptom: After a passphrase's spaces became hyphens, or a committed URL with a password got a new host, those words stayed. Release 0.3 erased them, so this is a regression.
- Cause: The rules that protect a replacement and an imported template spare such characters. `find_reused_characters` did so even if the file had been removed.
- Fix: Partial. A file that a branch head lacks protects nothing there, and a text that differs from the secret only in its separators is erased as the secret. Remaining: the part that a different value at a branch head shares, and the imported part of a secret that an edit completed; if it is long, the command exits 1 and names the file. A password that is written into a committed URL and a host that is written next to a committed password have histories of the same form, so the search cannot tell which part is secret. Erasing both corrupts the template in every thread of the project.
- Test: `crates/cdg/tests/worktree/secrets/extent.rs::a_secret_that_stays_between_new_separators_is_erased`, `a_replacement_in_a_removed_file_keeps_no_part_of_the_secret`; `tests/scenarios/secrets/redaction_keeps_reused_text.py`, an expected failure
