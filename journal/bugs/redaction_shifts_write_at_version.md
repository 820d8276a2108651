# A redaction shifts a write at a version that counts UTF-8 bytes
- Status: open
- Scripts: `redaction_shifts_write_at_version`
- Finder: a model that tested the core
- Symptom: A client read a file, and another process redacted text that was not ASCII. A write at the version of the read, in `utf8`, then changed other characters.
- Cause: Each character becomes one `*` in every version, and offsets are converted in the redacted text.
- Fix: Partial. `cdg rpc` remembers the last 1,024 lengths that it returned from `read_file` or a write, and refuses a write as `out_of_range` if the file's length at its version has changed. Cost: one more length query for each such write. Remaining: a version from another process or method, and the Rust library. The erased widths are unknown there. Refusing every version that lacks a redaction of the file was rejected: it would refuse ASCII text too, and forever on a branch that does not merge `main`. A full fix needs the widths in the redaction delta.
- Test: `crates/cdg/tests/rpc/redaction.rs::a_write_is_refused_if_a_redaction_has_changed_the_offsets_of_its_version`; the scenario, an expected failure, writes in a new process
