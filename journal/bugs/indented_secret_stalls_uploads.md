# After the redaction of an indented text, uploads with runs of spaces stall, and so do other projects
- Status: open
- Kind: crashes and hangs
- Known issue: After the redaction of an indented text, uploads with runs of spaces stall, and so do other projects
- Advice: Redact the text without its leading spaces
- Scripts: `indented_secret_stalls_uploads`
- Finder: a model that tested the cluster
- Trigger: Redact a 3.6 kB key as it appears in a YAML file, starting with 8 spaces. Within 90 days, threads of that project upload text with padded columns.
- Symptom: A 4 MB table takes 24 s instead of 0.03 s. With a 16 kB key, 8 MB fail with "sync made no progress for 30000 ms". Six uploads occupy all decoding workers, and a 100 kB upload of another project fails its 10 s timeout.
- Expected: The uploads take milliseconds, as they do if the first line is not indented.
- Cause: crates/cdg-host/src/fingerprints.rs:439,457 (read; the control confirms the prefix). The filter is the first 8 bytes. Each position that matches it costs a BLAKE3 hash of the secret's whole length.
- Elsewhere: The scans, blob uploads and the sweep use that matcher. Any common prefix, such as `========`, has this effect.
- Fix: None yet.
- Test: the scenario, an expected failure
