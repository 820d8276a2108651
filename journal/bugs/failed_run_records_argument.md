# A `cdg run` that cannot start its command records a secret
- Status: fixed
- Finder: a model that followed the guides as a user
- Symptom: `cdg log` showed `program: API_KEY=` and the value, which the next sync uploads.
- Cause: The call was recorded although the program did not exist.
- Fix: `cdg run` records nothing if there is no such program.
- Test: the scenario `failed_run_records_argument`
