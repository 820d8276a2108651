# A second merge of a fork deletes or shrinks comments on a function that both sides added
- Status: fixed
- Kind: wrong answers
- Scripts: `second_merge_detaches_comment`
- Finder: a model that tested merges
- Trigger: `main` and a fork add an equal function, and `main` merges the fork. The fork edits one line of it, and `main` merges again. No merge has a conflict.
- Symptom: It depends on which random actor's copy stayed. `same_line` and `new_line`: length 0. `whole_function`: a comment on three lines covers only the last.
- Expected: The comment covers its text, which no user has changed and the result has once.
- Cause: The second merge swaps one copy of the edited line for the other. A comment followed a copy only if all its lines were unchanged, stopped at the first copy with visible text, and tried only the first merge that had deleted text beside it.
- Fix: Each merge is tried in turn, and a later one may extend the range. If the merge descends from the comment, a diff of words finds the text in an edited copy.
- Test: the scenario
