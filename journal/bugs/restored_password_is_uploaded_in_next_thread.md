# The password of a restored URL is uploaded in a message of the next thread
- Status: open
- Kind: security
- Summary: If git has restored a redacted URL and the directory starts another thread, an agent's quote of its password is uploaded.
- Known issue: After git restores a redacted secret, a part of it that an agent quotes in a new thread is uploaded, until that thread's first sync writes placeholders into the file
- Advice: Rotate the secret, and commit the new value. Run `cdg redact --text` for the part
- Scripts: `restored_password_is_uploaded_in_next_thread`
- Finder: a model that tested the fixes of deferred changes, ignored files and revert
- Symptom: A new replica reads the password in the reply. That contradicts docs/reference/secrets.md ("While such a file is on disk"). It also occurred with `cdg enable` and a new conversation, where the watcher's sync ends it soon.
- Cause: From reading: `add_restored_texts` covers only the redacted paths of the current thread, and a new thread has none before its first sync. The fix of 6d98beea therefore does not apply.
- Fix: None yet. Carry the restored files' fragments into the next thread.
- Test: the scenario, an expected failure
