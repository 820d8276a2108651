# After a redaction of non-ASCII text, `cdg sync` of an unrelated large binary file fails for minutes
- Status: open
- Kind: crashes and hangs
- Known issue: After a redaction of non-ASCII text, `cdg sync` of an unrelated large binary file fails for minutes
- Advice: Redact an ASCII part of the secret
- Scripts: `non_ascii_redaction_fails_binary_uploads`
- Finder: a model that tested secrets and access
- Trigger: Redact `Müller-Qm7xT2pL`, and then add a binary file of 200 MiB. After a redacted list of 95 KB (`long_text`), 20 MiB suffice.
- Symptom: Two syncs in a row fail with "no progress for 30000 ms". The node needs 87 s of CPU time for 200 MiB, and a later sync succeeds. With the long text, 50 MiB had not finished after 162 s of CPU time.
- Expected: The sync succeeds. After an ASCII text, 200 MiB took 3.5 s.
- Cause: crates/cdg-host/src/blobs/storage/secrets.rs:61 searches the whole blob in one silent step. secret_search.rs:42 decodes each piece in 35 ways, and repeats up to 768 KiB of overlap. Read.
- Elsewhere: `withhold_piece` does the same for downloads during a sweep; not tested.
- Fix: None yet.
- Test: the scenario, an expected failure
