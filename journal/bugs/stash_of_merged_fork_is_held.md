# An engineer who works alone gets needless holds after merging a fork
- Status: open
- Kind: other
- Known issue: After `cdg merge` of your own fork, a `git stash`, `git restore` or `rm` that removes the fork's text is held, although no other directory follows the branch
- Advice: `git stash pop` ends the hold; otherwise run `cdg resolve PATH`
- Scripts: `stash_of_merged_fork_is_held`
- Finder: a model that replayed psf/requests with `cdg-bench commit-links --forks`
- Symptom: 100 commits gave 23 holds in 434 edits (5.3%) at `HEAD~550`, and 13 in 303 (4.3%) at `HEAD~700`. The target is 0.5%. Without forks there was none. No link was wrong.
- Cause: A merged change is received, and the gate cannot read git's labels. 28 of the 36 holds are in threads where the agent stashes or restores the merged task with a scan after each git command. The other 8 are in two threads without that; three of them were seen to be an agent's `rm`. The replay stashes or restores three of every seven tasks, which is probably more than people do.
- Fix: None was tried. Exempting labelled changes would let a wrong label delete received text. A stash whose blob equals the file before it might count as a proof, because git keeps that text.
- Test: the scenario of the same name, an expected failure
