# `cdg redact --path` takes its offsets from `main`
- Status: fixed
- Scripts: `redact_path_uses_other_branch`
- Finder: a model that tested secrets
- Symptom: On a feature branch, the command erased other text and kept the secret.
- Cause: `--branch` defaulted to `main`, and the head was read after a download that could move it.
- Fix: The offsets count in the version that the directory shows, or with `--store` and `--branch` in the head before the download. The command refuses if the file on disk differs from the recorded text up to the end of the range, as with converted line endings.
- Test: `crates/cdg/tests/worktree/secrets/extent.rs::a_range_counts_in_the_file_on_disk`, `a_range_after_converted_line_endings_is_refused`
