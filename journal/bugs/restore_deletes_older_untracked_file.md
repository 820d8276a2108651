# An older untracked file counts as the agent's creation
- Status: fixed
- Scripts: `restore_deletes_older_untracked_file`, `untracked_file_credited_to_agent`
- Finder: a model that tested checkouts and links
- Symptom: Blame gave a person's text to the call that first touched the file, and undoing that prompt deleted the file.
- Cause: The file was admitted by the closing hook, and so recorded as created during the call.
- Fix: It is first recorded with the author `untracked`, with the call's edit reversed, and `cdg restore` returns to that text. An edit is not reversed if that is ambiguous or its old text is masked. Cost: such an edit, or a `Write`, of an older untracked file has no link and is not undone.
- Test: `unrelated_files::an_older_untracked_file_keeps_its_text_and_is_not_the_agents`
