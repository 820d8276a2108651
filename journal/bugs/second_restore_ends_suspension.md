# A second restore ends the suspension of the first, and serves revoked tokens and redacted text
- Status: fixed
- Kind: security
- Scripts: `second_restore_ends_suspension`
- Finder: a model that tested the storage fixes
- Symptom: The operator inspects a restore, and tries an earlier `--generation` with `--previous-dir restored`. Nobody has run `cdg token enable`. A revoked token works, and users read a redacted secret. That breaks the suspension in docs/guarantees.md.
- Cause: `LaterErasures::read` finds a majority of disks without later erasures. It ignores that those disks hold suspended tokens, which show that the earlier erasures were never repeated.
- Fix: The restore suspends if a disk has a suspended token or suspended sign-on.
- Test: the scenario
