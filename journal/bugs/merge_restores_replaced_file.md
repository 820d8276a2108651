# A merge into an unchanged branch restores a file that the source has replaced
- Status: fixed
- Kind: wrong answers
- Scripts: `merge_restores_replaced_file`
- Finder: a model that tested merges
- Trigger: A fork inserts text into an existing line. It later removes that file and creates it again (`remove_file` and `create_file`, or an agent's `rm` and `Write`). The unchanged `main` merges the fork.
- Symptom: `path_collision` and `edit_remove`, and `cdg merge` exits 1. The removed file returns. In about half of the RPC runs it takes the path, and the fork's final text is at `a.py~ID`.
- Expected: The fork's file, and no conflict.
- Cause: A line counted as unseen by the user who removed the file unless its text was in that file. An insertion into the line changes its text. No rule tested whether the target had changed the file at all.
- Fix: Files that only one side has changed are not merged by path, unless the base follows git. A line also counts as seen if the removed file had its characters.
- Test: the scenario, and `DiffersFromOnlyChangedSide` of the merge fuzzer, which 26 of 8,000 histories violated
