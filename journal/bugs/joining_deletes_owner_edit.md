# Joining with one equal edit deletes the owner's other edit
- Status: fixed
- Scripts: `joining_deletes_owner_edit`
- Finder: a model that tested checkouts
- Symptom: `cdg clone THREAD .` with an uncommitted edit that the owner had also made deleted the owner's other line everywhere.
- Cause: The closest later version became the file's base, so all that the file lacked was recorded as deleted.
- Fix: A later version is a base only if the file has all of its insertions, deletions and moves (`undoes_change`). Cost: a line that was deliberately deleted while the state was lost returns.
- Test: `guessed_bases::joining_with_one_of_the_owners_edits_keeps_the_others`
