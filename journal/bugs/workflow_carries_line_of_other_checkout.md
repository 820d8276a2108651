# A random workflow carries another checkout's git change
- Status: open
- Scripts: none
- Finder: a model that ran new workflow seeds
- Symptom: In seed 1700252, a copy that had edited a file received an upstream line, after the original took that file from `origin/main` and renamed it. The seed fails at 7e03cc13 too.
- Cause: Not diagnosed.
- Fix: None attempted.
- Test: `random_workflows::the_seed_of_an_open_bug_still_fails`, an expected failure
