# A restore drill at a listed address refuses a newer token
- Status: open
- Kind: other
- Known issue: If `CDG_SERVER` lists a machine that runs a restore drill, some syncs with a token that is newer than its backup are refused
- Advice: Run drills at addresses that no client lists
- Scripts: `drill_refuses_newer_token`
- Finder: a model that checked the fixes
- Symptom: 2 of 20 syncs failed with "the token is unknown or has been revoked". Nothing was lost.
- Cause: A node refuses a token before it names its restore, and the client takes that refusal as final.
- Fix: none attempted.
- Test: the scenario of the same name, an expected failure
