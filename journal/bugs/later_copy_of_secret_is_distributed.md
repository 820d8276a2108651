# A later copy of a redacted secret is distributed
- Status: open
- Scripts: `later_copy_of_secret_is_distributed`
- Finder: a model that read the project's documents and test records
- Symptom: A later copy of a redacted secret reaches other replicas before it is erased, and stays after `--path` or `--thread-only`.
- Cause: The cluster searches uploads only after it has acknowledged them, and only a project-wide `--text` redaction sets a fingerprint. No fix has confirmed this.
- Fix: none yet. An untested design for `--thread-only`: a fingerprint under the thread's name, in the thread's shard. `--allow` from any thread, a restore and nodes of 0.3 would all have to respect that scope, or they erase allowed text. A scope inside the project's record is unsafe, because 0.3 would apply it to every thread. A fingerprint of a `--path` range would erase ordinary text for 90 days.
- Test: `tests/scenarios/secrets/later_copy_of_secret_is_distributed.py`, an expected failure
