# A long write at the old path splits a move
- Status: open
- Kind: wrong answers
- Known issue: If you move a file, and a new file at its old path stays open and changes during more than four scans, the moved file is recorded as a new one. Its blame then names you or a move by an edit
- Advice: Run `cdg status` after the move, before you create the new file
- Scripts: `long_write_splits_move`
- Finder: a model that fixed [the same split by a single command](command_splits_move_beside_open_file.md)
- Symptom: `mv tax.py moved.py`, and then eight rounds of appending to an open `tax.py` and `cdg status`. The first line of `moved.py` is no longer git's unmoved text.
- Cause: A file that is being written delays other paths by at most four scans, so that a log blocks nothing. The scan after those records only the move's target.
- Fix: None yet. That scan could record the move alone, and leave the new file at the old path to a later scan. That was not built: if the unfinished file
  is the same text again, as from a slow `mv a a.bak; format a.bak > a`, teammates' concurrent edits would follow the backup.
- Test: the scenario, an expected failure
