# An engineer who works alone gets needless holds after merging a fork
- Status: fixed
- Scripts: `stash_of_merged_fork_is_held`
- Finder: a model that replayed psf/requests with `cdg-bench commit-links --forks`
- Symptom: 100 commits gave 23 holds in 434 edits (5.3%) at `HEAD~550`, and 13 in 303 (4.3%) at `HEAD~700`. The target is 0.5%. Without forks there was none. No link was wrong.
- Cause: A merged change is received, and the gate cannot read git's labels. 28 of the 36 holds are in threads where the agent stashes or restores the merged task with a scan after each git command. The other 8 are in two threads without that; three of them were seen to be an agent's `rm`. The replay stashes or restores three of every seven tasks, which is probably more than people do.
- Fix: What a directory's own command has written is protected only against what may be a stale save. A removal passes, and so does a labelled change whose replaced file a commit or stash has. Both replays now have no hold. Discarding an uncommitted merged change by `git restore` or `git reset --hard` is still held, like its stale twin ([decision](../hold-scope.md)).
- Test: the scenario, and in `stale_saves` `a_merged_change_is_removed_without_a_hold_by_what_cannot_be_a_lossy_save` and `a_discard_of_an_uncommitted_merged_change_is_held_like_its_stale_twin`
- Review: by a model that did not write it: the test is unchanged. `git restore` of uncommitted merged text is still held, like its stale twin, which loses nothing and takes one command.
