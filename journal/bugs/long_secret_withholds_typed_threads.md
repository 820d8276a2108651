# After the redaction of a long text, a scan costs its length for each keystroke, and small threads wait too
- Status: open
- Kind: crashes and hangs
- Known issue: After the redaction of a long text, a scan costs its length for each keystroke, and small threads wait too
- Advice: Redact a long text by `--path`, or in short parts
- Scripts: `long_secret_withholds_typed_threads`
- Finder: a model that tested the cluster
- Trigger: Redact a text of 48 kB with `--no-wait`. Download four threads of that project with 100,000 keystrokes each, and then one with a single message. None contains the text.
- Symptom: All five fail their 20 s timeout. One such thread is withheld for 0.13 s after a text of 24 bytes, 3.7 s after 3.2 kB (a private key), and 52 s after 32 kB.
- Expected: All are served within a second, as after a text of 48 bytes.
- Cause: crates/cdg-core/src/query/redaction/traversal.rs:31 (read). For each splice, it copies and searches a window of twice the project's longest fingerprint. crates/cdg-server/src/redaction/on_demand.rs:17 has four workers and one FIFO queue for all projects.
- Elsewhere: Every later scan of the project pays this for 90 days, also after a short redaction (read).
- Fix: None yet.
- Test: the scenario, an expected failure
