# A redaction keeps the parts of a secret that an edit reused
- Status: limit
- Known issue: `cdg redact --text` keeps the part of a secret that a later value reused, or that was imported as a template; it exits 1 and names the file
- Advice: Erase that part with `--path` if it is secret too
- Scripts: `redaction_keeps_reused_text`
- Finder: a model that checked the fixes of redaction
- Symptom: After a passphrase's spaces became hyphens, or a committed URL with a password got a new host, those words stayed. Release 0.3 erased them, so this is a regression.
- Cause: The rules that protect a replacement and an imported template spare such characters. `find_reused_characters` does so even if the file has been removed.
- Fix: Partial. Five such inputs exited 0; they now exit 1 and name the file. The rules stay, because without them a redaction silently corrupts working code. An attempt ignored replacements in removed files, and erased a secret between new separators. It was reverted: a file that returned from a stash, another git branch or `cdg restore` had asterisks in its new key, and redacting `postgres-admin` corrupted `config.postgres.admin_password`. The two conditions are now combined: a value is erased if its file is removed on that branch, it has all the secret's letters and digits, and it is no part of a longer name. Its new separators must be spaces or hyphens: a model that checked the fix found the expression `postgres.admin` erased. Remaining: a part of the secret in another value. No fix exists for that. After `A-B` became `A-C`, the store holds `A` for as long as any version shows `A-C`, so either `A` stays or a text that is not the secret changes. The command takes the choice that can be revised, and reports it.
- Proof: After `A-B` became `A-C`, the store has one copy of `A`, which both versions show. Take a user who rotated the password `B`, and one who gave the password `A` a new suffix. Their stores, disks and commands are equal. The first needs `A` to stay and the second needs it erased, so no result is right for both.
- Safe outcome: Erasure cannot be undone, so the command keeps `A`, exits 1 and names the file. One `--path` erases it.
- Test: `crates/cdg/tests/worktree/secrets/extent.rs::a_removed_file_loses_a_reformatted_secret_but_keeps_a_replacement`, and the scenario, whose case `word` checks both twins
- Review: accepted by a model that did not write it: both users have the same store and run the same command, and erasure is irreversible. The scenario checks the first user's intact value with the report, and then the second user's erasure by one command.
