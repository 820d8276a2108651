# `cdg redact --allow` ignores the saved login
- Status: fixed
- Scripts: `allow_ignores_login`
- Finder: a model that tested secrets
- Symptom: The command exited with status 2 and asked for `--server`.
- Cause: The argument parser required `--server`.
- Fix: It requires only `--text`.
- Test: `crates/cdg/tests/worktree/secrets/erasure.rs::allow_uses_the_saved_login`
