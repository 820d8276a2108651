# `cdg sign-on enable` ends the suspension of sign-on after a restore
- Status: fixed
- Kind: security
- Scripts: `sign_on_change_ends_suspension`
- Finder: a model that tested the last fixes of storage, restores, rotation and sign-on
- Symptom: Step 5 of docs/guides/backup.md repeats the changes of sign-on before the deletions and redactions. After that command, and without `cdg token enable --all`, a user signs on and reads a secret that was redacted after the backup. That breaks the suspension in docs/guarantees.md. The build f474dcea fails too, but dfbc5656 added the change of sign-on to that step.
- Cause: crates/cdg/src/cluster/sign_on.rs writes settings with `is_suspended: false`. A `sign-on disable` deletes the flag too. On a cluster without stored tokens, `has_suspension` of a second restore then finds nothing (read, not run).
- Fix: `cdg sign-on enable` keeps the flag of the stored settings. After `cdg sign-on disable` there are none, so sign-on is then no longer suspended.
- Test: the scenario
