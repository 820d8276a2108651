# The password of a redacted URL is uploaded in a message after git restores the file
- Status: fixed
- Kind: security
- Scripts: `restored_password_is_uploaded_in_message`
- Finder: a model that tested the fixes of redaction, private files and working directories
- Symptom: A new replica reads the password in the agent's reply. The cluster's fingerprint covers only the whole URL. docs/reference/secrets.md describes the narrower masking since 0fc1a272.
- Cause: 0fc1a272, `add_restored_texts` in record/redactions/restored_text.rs adds no fragments if `has_only_whole_texts`. The case `unrecorded_words` of `restored_secret_masks_words_in_prompts` requires that words of the URL stay, so the two must be reconciled.
- Fix: An agent reads the restored file, so its messages get placeholders for the parts that no recorded file has. Only a person's prompts keep them. Exempting plain words was rejected, because a passphrase consists of those.
- Test: the scenario
