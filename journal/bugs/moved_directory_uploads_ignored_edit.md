# A removed directory counts as moved
- Status: fixed
- Scripts: `moved_directory_uploads_ignored_edit`
- Finder: a model that checked fixes
- Symptom: After `mv lib/.env .env; rm -r lib`, a clone without git uploaded a password that was written to `.env`.
- Cause: The fix for `moved_ignored_file_variants` took any absent directory for a moved one.
- Fix: An ignored file follows if an unignored one moved between the same directories, or if its directory is gone and the new one has no recorded file.
- Test: the scenario `moved_directory_uploads_ignored_edit`
