# The audit log lists a series of `--allow` commands as one event, for any duration
- Status: open
- Kind: security
- Summary: A user who ends the protection of one secret after another has one audit event, if the commands are under a minute apart
- Known issue: `cdg audit` lists only the first of a user's `--allow` commands, as long as each follows the previous one within a minute
- Advice: Take one `redact off` event to stand for any number of texts, also later ones
- Scripts: `audit_hides_repeated_allow`
- Finder: a model that tested the last fixes of storage, restores, rotation and sign-on
- Symptom: Bob allows four different secrets in 2 minutes, and the log has one event. docs/guides/audit.md merges only equal changes within a minute. That breaks S17. Before 28a06f08 these commands had no event.
- Cause: `read_audit_log` compares each event with the previous stored one, also if that one is not listed, so the window slides. The events of different texts are equal.
- Fix: None yet. Compare with the last listed event. Within one shard, two events are always two changes.
- Test: the scenario, an expected failure
