# The viewer lists a comment on deleted text at equal text in an unrelated file
- Status: fixed
- Kind: wrong answers
- Scripts: `viewer_moves_comment_to_unrelated_file`
- Finder: a model that tested the fixes of the viewer
- Symptom: "Charge the card before the release" on `raise NotImplementedError()` in `billing.py` was listed in `search.py` after `billing.py` was implemented, also if `search.py` was written before the deletion.
- Cause: `follow_pasted_comments` (6d72bd3c) took any equal substring of 20 letters and digits that the comment's parents lack. Common lines are that long, and the copy need not descend from the deletion. The result has no mark that it is a guess.
- Fix: A copy counts only if the text has two lines, occurs once in the searched files, and descends from the deletion with no file change of a third cause between them. A comment on a single line that is pasted without an origin is therefore listed as deleted.
- Test: the scenario
