# A moved line whose deletion is held can lose its prompt
- Status: fixed
- Scripts: none
- Finder: the random workflow test, seeds 18 and 1035
- Symptom: The line has the cause "Changed on disk", and no origin. In seed 18 it is cut from one file and pasted into another, which is then renamed. In seed 1035 a stale save brings it back at a path that its file has left.
- Cause: The index of origins got the line numbers of the text between a save's published and held part, with the version from before both. The pastes that the held part explained were also overwritten by those of the published part. In seed 1035 the text had left the disk by a received change, which was not indexed at all.
- Fix: The invariant is that the index numbers the lines of the version that it names. Held updates are restated against the base. A hold that inserts lines also indexes the versions from before the deletions and renames that it undoes.
- Test: `reductions::a_moved_line_keeps_its_prompt_if_its_held_deletion_follows_a_published_edit`, `reductions::a_line_that_a_stale_save_brings_back_keeps_its_prompt`, and seed 18 in `reductions::seeds_that_found_bugs_pass`
- Review: by a model that did not write it: seed 18 also passes without the ledger's allowance for unlinked copies, and without that for stashed renames.
