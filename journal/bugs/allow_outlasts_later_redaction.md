# `--allow` outlasts a later redaction by `--path` or offline
- Status: fixed
- Kind: security
- Scripts: `allow_outlasts_later_redaction`
- Finder: a model that tested the fixes of redaction, private files and working directories
- Symptom: offline: the sync uploads the redaction, and `git restore` then puts the secret in clear text in the cluster's file. The offline command did say that later uploads would not be searched, but X10 needs no cluster. path: the file stays masked, and a reply that quotes it is uploaded.
- Cause: 0fc1a272. `redact_project` calls `set_forms_allowed(false)` only for `--text`. The next `cdg sync` replaces that local state by the cluster's older answer (`save_allowed_hashes`).
- Fix: The repository remembers that it has redacted an allowed text again, whatever the cluster answers, until its next `--allow`. That covers `--text`, and a `--path` range that equals the text. A whole file is another text, whose parts are now masked in an agent's messages. Other repositories learn only of a `--text` that reaches the cluster.
- Test: the scenario
