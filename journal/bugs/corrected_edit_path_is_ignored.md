# An edit whose path Gemini CLI corrects is blamed on the person, and its input is uploaded even for an ignored file
- Status: open
- Kind: security
- Known issue: An edit whose path Gemini CLI corrects is blamed on the person, and its input is uploaded even for an ignored file
- Scripts: `corrected_edit_path_is_ignored`
- Finder: a model that tested blame
- Trigger: Plain use, if the model writes an inexact path. `replace` gets `license.yaml` for `deploy/license.yaml`, or the path with a leading `@`. Gemini CLI edits the real file.
- Symptom: `link`: blame says "Changed on disk", with the user as author. `secret` and `at_sign`: the old and new values are uploaded. All three were confirmed with Gemini CLI 0.72.0.
- Expected: The edit is linked to the call. For an ignored file, the input is omitted.
- Cause: crates/cdg-worktree/src/agents/gemini.rs:99 trusts `file_path`. The real path is in `tool_response.returnDisplay.filePath`, which is dropped. Confirmed by the real payloads.
- Elsewhere: `write_file` with `@keys.txt` uploaded an ignored file's content too. It also decodes `%20` in a path.
- Fix: None yet.
- Test: the scenario, an expected failure
