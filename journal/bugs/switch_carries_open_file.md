# A switch carries an open file to the new branch
- Status: fixed
- Scripts: `switch_carries_open_file`
- Finder: a model that followed up leads
- Symptom: A later write put the old branch's whole file on the new branch.
- Cause: The file kept a base that is not on that branch.
- Fix: `cdg switch` fails, and changes nothing, while such a file is being written.
- Test: `unrelated_files::a_switch_is_refused_while_a_file_of_the_old_branch_is_open`
