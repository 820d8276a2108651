# `edit_file` and `create_file` refused text within the documented 64 MiB
- Status: fixed
- Scripts: `edit_at_documented_limit`
- Finder: a model that tested the transport
- Symptom: `limit_exceeded` for one splice of 64 MiB, or for 60 MiB in small splices.
- Cause: The check counted the encoded run, with its offsets and lengths.
- Fix: The limit counts only text, and a larger run is divided. Nodes of earlier releases enforce the run limit, so it stays, and a splice within 64 bytes of it is saved as two deltas.
- Test: `crates/cdg/tests/rpc/large_saves.rs::the_limit_of_an_edit_counts_only_its_text`
