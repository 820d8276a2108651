# A resumed subagent's edit in its git worktree led to the earlier prompt
- Status: fixed
- Scripts: `resumed_subagent_in_worktree_gets_old_prompt`
- Finder: a model that tested the clients and checkouts
- Symptom: Blame gave the first `Agent` call and its prompt, as `exact`.
- Cause: A nested worktree copied its parent's sessions only at its creation.
- Fix: A directory keeps the time of each call that resumes a subagent. A nested worktree first records such calls in its parent, and links each event to the last one before it. Cost: it reads the parent's spool at each recording, and the parent's state for each event of a subagent.
- Test: `crates/cdg/tests/worktree/nested_worktrees.rs::each_edit_of_a_resumed_subagent_leads_to_the_prompt_of_its_turn`
