# A second merge of a fork deletes or shrinks comments on a function that both sides added
- Status: open
- Kind: wrong answers
- Known issue: A second merge of a fork deletes or shrinks comments on a function that both sides added
- Advice: Add the comment again
- Scripts: `second_merge_detaches_comment`
- Finder: a model that tested merges
- Trigger: `main` and a fork add an equal function, and `main` merges the fork. The fork edits one line of it, and `main` merges again. No merge has a conflict.
- Symptom: It depends on which random actor's copy stayed. `same_line` and `new_line`: length 0. `whole_function`: a comment on three lines covers only the last.
- Expected: The comment covers its text, which no user has changed and the result has once.
- Cause: read only. The second merge swaps one copy of the edited line for the other. `cdg-core/src/query/comment_copies.rs:22,160` follows a copy only if a line diff leaves all the comment's lines unchanged. `new_line` is not diagnosed.
- Elsewhere: seen once with two equal new files, if the fork then indents the line.
- Fix: None yet.
- Test: the scenario, an expected failure
