# An owner's unlabelled git command changes the files of a guest that has just joined
- Status: open
- Kind: data loss
- Known issue: If a directory joins a branch after the owner's last sync, the owner's next `git clean`, `git apply -R` or `git checkout-index` removes its shared work from that directory too, or brings back a removed file, without a hold. The history keeps the text
- Advice: Run `cdg sync` in the owner after a teammate joins. `cdg restore --source REVISION PATH` brings the text back
- Scripts: `discard_reaches_new_follower`
- Finder: a model that reviewed the allowances of the random tests, from the allowance for seeds 11108 and 11465
- Cause: `has_other_follower` reads only the local replica, and a sync records before it downloads. The host has the guest's announcement before git runs, so this is no twin of a lone directory.
- Fix: None yet. The recorder could keep such a change unpublished until a download has shown no follower. `Workflow::announcement_route` of the random workflows allows the loss, and must go with this bug.
- Test: the scenario, three expected failures
