# When an agent splits a module into more than four files, the moved code gets the wrong prompt, as `exact`
- Status: fixed
- Kind: wrong answers
- Scripts: `split_into_many_files_loses_prompt`
- Finder: a model that tested blame
- Trigger: One prompt writes a module. Another splits it: the agent writes 8 new files, and then empties the original. `join`: one command moves the functions of 45 files into one.
- Symptom: Only the last four files keep it. The other four name "Split the module", with the certainty `exact`. In `join`, 13 of 45 functions name the later prompt. No warning appears, and no document names either limit.
- Expected: Blame of each function leads to the prompt that wrote it, as with 4 files, or when the cut comes first.
- Cause: The search for origins stopped after 4 pastes and 32 sources, and said nothing.
- Fix: Every paste, and every version that shares enough text for a move, is examined. The limit of 32 counts only versions that share less and explain nothing. See [the bounds that remain](../origin-search-bounds.md).
- Test: the scenario
