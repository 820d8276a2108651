# A restore drill at a listed address refuses a newer token
- Status: fixed
- Scripts: `drill_refuses_newer_token`
- Finder: a model that checked the fixes
- Symptom: 2 of 20 syncs failed with "the token is unknown or has been revoked". Nothing was lost.
- Cause: A node refuses a token before it names its restore, and the client takes that refusal as final.
- Fix: `restore --drill` gives the cluster a new ID, and its nodes send every client that does not ask for a drill to its next server. Any other node names its restore before it refuses a token. A client whose store has not synced with that restore then tries each other server once. A test restore without `--drill` is a twin of [old nodes beside a real restore](known_store_stays_with_old_cluster.md), so while it runs every sync fails and names both clusters, instead of a random tenth with a false reason.
- Test: the scenario of the same name, in both forms
- Review: a model that did not write it accepted the change of `default`. In both twins the client sees its own cluster, and a running later restore that refuses its token. All 40 syncs must name both clusters, and the next one must succeed once the restore has stopped. The case `drill` is unchanged.
