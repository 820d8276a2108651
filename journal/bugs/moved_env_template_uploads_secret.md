# A moved template keeps its exemption from ignore rules
- Status: fixed
- Scripts: `moved_env_template_uploads_secret`
- Finder: a model that checked fixes
- Symptom: After `mv examples/.env .env`, a password that was typed there was uploaded.
- Cause: A regression of the fix for `directory_move_deletes_tracked_ignored_file`: the exemption lasted until git's index changed.
- Fix: The exemption lasts for the scan that records the move.
- Test: the scenario `moved_env_template_uploads_secret`
