# A merge into an unchanged branch restores a file that the source has replaced
- Status: open
- Kind: wrong answers
- Known issue: A merge into an unchanged branch restores a file that the source has replaced
- Scripts: `merge_restores_replaced_file`
- Finder: a model that tested merges
- Trigger: A fork inserts text into an existing line. It later removes that file and creates it again (`remove_file` and `create_file`, or an agent's `rm` and `Write`). The unchanged `main` merges the fork.
- Symptom: `path_collision` and `edit_remove`, and `cdg merge` exits 1. The removed file returns. In about half of the RPC runs it takes the path, and the fork's final text is at `a.py~ID`.
- Expected: The fork's file, and no conflict.
- Cause: read only. `cdg-core/src/query/path_merge/doubts.rs:237,256` compares the target's lines with the removed file's last text. The original line lacks the insertion, so it counts as `undeleted`. `is_undecided` then keeps both files (`path_merge/writes.rs:166`), although the target equals the base.
- Elsewhere: `add_single_file` (`writes.rs:320`) also never tests whether one side is unchanged.
- Fix: None yet.
- Test: the scenario, an expected failure
