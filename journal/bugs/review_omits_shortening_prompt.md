# A review omits the prompt that shortened a line
- Status: open
- Kind: wrong answers
- Known issue: `cdg review` omits a prompt that deleted part of a line if another one then edited or shortened that line. It reports no gap
- Advice: Use `cdg log -L` in the thread
- Finder: a model that followed the guides as a user
- Symptom: One prompt deleted `verify=True`, and the next renamed a variable in that line. The review listed only the second. After a move it printed `not recorded`, although `cdg blame` named the first prompt.
- Cause: The review lists a deletion only if it was the line's last change.
- Fix: Partial. The prompt is listed after a move.
- Test: the scenario `review_omits_shortening_prompt`; `edit` and `shorten` are expected failures
