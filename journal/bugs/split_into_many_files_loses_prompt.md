# When an agent splits a module into more than four files, the moved code gets the wrong prompt, as `exact`
- Status: open
- Kind: wrong answers
- Known issue: When an agent splits a module into more than four files, the moved code gets the wrong prompt, as `exact`
- Scripts: `split_into_many_files_loses_prompt`
- Finder: a model that tested blame
- Trigger: One prompt writes a module. Another splits it: the agent writes 8 new files, and then empties the original. `join`: one command moves the functions of 45 files into one.
- Symptom: Only the last four files keep it. The other four name "Split the module", with the certainty `exact`. In `join`, 13 of 45 functions name the later prompt. No warning appears, and no document names either limit.
- Expected: Blame of each function leads to the prompt that wrote it, as with 4 files, or when the cut comes first.
- Cause: crates/cdg-worktree/src/origins/search.rs:31 (`MAX_PASTE_COUNT = 4`) and :30 (`MAX_SOURCE_COUNT = 32`) drop the remaining matches. The counts confirm both.
- Elsewhere: `long_thread_chain_loses_prompt` is another silent bound on origins.
- Fix: None yet.
- Test: the scenario, an expected failure
