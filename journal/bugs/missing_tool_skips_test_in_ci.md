# CI passes although a test lacks its tool
- Status: fixed
- Kind: other
- Scripts: none
- Finder: a model that read the journal for faults that the known issues omit
- Symptom: A scenario without root, a program or an old release, and a bucket test without SeaweedFS, were skipped with exit status 0.
- Cause: Nothing told CI from a workstation.
- Fix: With `CI=true`, each of them fails, and so does the test that needs `promtool`.
- Test: none in CI. `CI=true scripts/test-scenarios` with an empty `CARGO_TARGET_DIR` fails each case that needs an old release
