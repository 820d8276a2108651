# An edit whose path Gemini CLI corrects is blamed on the person, and its input is uploaded even for an ignored file
- Status: fixed
- Kind: security
- Scripts: `corrected_edit_path_is_ignored`
- Finder: a model that tested blame
- Trigger: Plain use, if the model writes an inexact path. `replace` gets `license.yaml` for `deploy/license.yaml`, or the path with a leading `@`. Gemini CLI edits the real file.
- Symptom: `link`: blame says "Changed on disk", with the user as author. `secret` and `at_sign`: the old and new values are uploaded. All three were confirmed with Gemini CLI 0.72.0.
- Expected: The edit is linked to the call. For an ignored file, the input is omitted.
- Cause: The adapter trusted `file_path`, and dropped the real path in the response.
- Fix: The closing hook names the file of the response. That alone lost the link beside a watcher, as the real agent showed, so until then such a call may write any file. Without one, as after a failure, the input is omitted unless the stated path is a file.
- Test: the scenario, and `check_gemini_corrected_paths` with the real agent
