# A review omits the prompt that shortened a line
- Status: fixed
- Finder: a model that followed the guides as a user
- Symptom: One prompt deleted `verify=True`, and the next renamed a variable in that line. The review listed only the second. After a move it printed `not recorded`, although `cdg blame` named the first prompt.
- Cause: The review lists a deletion only if it was the line's last change.
- Fix: A deletion belongs to the line that has the nearest character which it left, by that character's origin. The index stores every such deletion, with the fingerprints that its line has had since, and a review omits one only if the base has one of those lines. A comparison of times was rejected: after a rebase, the base is newer than the deletion.
- Test: the scenario `review_omits_shortening_prompt`, and `a_review_lists_every_deletion_from_a_line_since_its_base`
