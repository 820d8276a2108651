# An owner's unlabelled git command changes the files of a guest that has just joined
- Status: fixed
- Scripts: `discard_reaches_new_follower`
- Finder: a model that reviewed the allowances of the random tests, from the allowance for seeds 11108 and 11465
- Cause: `has_other_follower` reads only the local replica, and a sync records before it downloads. The host has the guest's announcement before git runs, so this is no twin of a lone directory.
- Fix: The invariant is that a change which git may have made reaches no other directory without a decision. `cdg sync` keeps it in the spool until it has downloaded, so a guest that has announced itself causes a hold. If no follower is known even then, or another command records the change, it is written with a tagged actor, before which any follower stops ([decision](../discards.md)).
- Test: the scenario, whose case `recorded` runs `cdg status` before the sync
