# A restore drill at a listed address refuses a newer token
- Status: open
- Kind: other
- Known issue: If `CDG_SERVER` lists a node of a test restore that was made without `--drill`, some syncs with a token that is newer than its backup are refused
- Advice: Pass `--drill`
- Scripts: `drill_refuses_newer_token`
- Finder: a model that checked the fixes
- Symptom: 2 of 20 syncs failed with "the token is unknown or has been revoked". Nothing was lost.
- Cause: A node refuses a token before it names its restore, and the client takes that refusal as final.
- Fix: `restore --drill` gives the cluster a new ID, and its nodes send every client that does not ask for a drill to its next server. A restore without that option still refuses the token first: naming its timeline earlier needs a negotiated frame.
- Test: the scenario of the same name: `drill` passes, and the default case is an expected failure
