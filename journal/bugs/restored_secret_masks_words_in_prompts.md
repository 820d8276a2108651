# After `git stash` or `git restore` of a redacted file, ordinary words in new prompts are replaced by `*` for good
- Status: fixed
- Kind: data loss
- Scripts: `restored_secret_masks_words_in_prompts`
- Finder: a model that tested secrets and access
- Trigger: Redact a committed URL such as `postgres://orders_service:PASSWORD@database.internal.example.com/customers`. Git now lists its file as modified; restore or stash it. Send a prompt.
- Symptom: "Move the ********* table of ************** to the ******** ******** ********", on every replica. The recorded README has all those words. No file is quarantined, and nothing warns.
- Expected: "Move the customers table of orders_service to the internal postgres database".
- Cause: While a redacted file differed from the recorded one, messages got placeholders for every 8 bytes of its secret, even if a recorded file had them.
- Fix: A restored file that has the whole secret, and no other part of it, masks only the whole secret in a person's prompts. Its parts are masked there only while the file may yet be quarantined, and nowhere if a recorded file has them. That check reads every file, so it runs only for a message with a match. The same check now covers the fragments of a redaction that no checkout has applied yet. Subtracting the recorded files alone would still have masked each word of the secret that no file has. The first version exempted agents' messages too, which [leaked a password](restored_password_is_uploaded_in_message.md).
- Test: the scenario; `unrecorded_words` has no file with the words, and `edited` has a quarantine
