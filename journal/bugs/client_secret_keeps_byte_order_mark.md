# A byte-order mark in `--client-secret-file` becomes part of the secret
- Status: open
- Kind: other
- Known issue: A byte-order mark in `--client-secret-file` becomes part of the secret
- Advice: Save the file without a byte-order mark
- Scripts: `client_secret_keeps_byte_order_mark`
- Finder: a model that tested the cluster
- Trigger: Save `secret.txt` as UTF-8 with a byte-order mark, as some Windows tools do, and run `cdg sign-on enable`. Plain use.
- Symptom: The command succeeds, and nodes send the provider a secret that starts with `%EF%BB%BF`. `cdg sign-on show` cannot reveal that.
- Expected: The mark is dropped, as the line end is, or the file is refused.
- Cause: crates/cdg/src/cluster/sign_on.rs:106: `trim` keeps U+FEFF (read).
- Elsewhere: Other credentials that are read from text.
- Fix: None yet.
- Test: the scenario, an expected failure
