# A byte-order mark in `--client-secret-file` becomes part of the secret
- Status: fixed
- Kind: other
- Scripts: `client_secret_keeps_byte_order_mark`
- Finder: a model that tested the cluster
- Trigger: Save `secret.txt` as UTF-8 with a byte-order mark, as some Windows tools do, and run `cdg sign-on enable`. Plain use.
- Symptom: The command succeeds, and nodes send the provider a secret that starts with `%EF%BB%BF`. `cdg sign-on show` cannot reveal that.
- Expected: The mark is dropped, as the line end is, or the file is refused.
- Cause: crates/cdg/src/cluster/sign_on.rs:106: `trim` keeps U+FEFF (read).
- Elsewhere: Other credentials that are read from text.
- Fix: The mark is dropped from that file, from tokens, and from the files of cluster and node directories.
- Test: the scenario
