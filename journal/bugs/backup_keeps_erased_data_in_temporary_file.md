# An interrupted backup leaves a page file that no pruning ever deletes, so erased text stays
- Status: open
- Scripts: `backup_keeps_erased_data_in_temporary_file`
- Finder: a model that tested the operator's tools
- Symptom: An interrupted backup leaves a page file that no pruning ever deletes, so erased text stays.
- Cause: Pages are written through temporary files, and pruning deletes only names that parse as a digest. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/operations/backup_keeps_erased_data_in_temporary_file.py`, an expected failure
