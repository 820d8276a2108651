# A redaction reveals a hidden duplicate of a message
- Status: fixed
- Scripts: `redaction_reveals_hidden_duplicate`
- Finder: a model that tested the core
- Symptom: Two stores recorded one message with the same external ID. After a redaction, the list showed the other copy: with all but the secret's last character if its stream had stopped there, or whole if it was unsynced during `cdg redact --message`.
- Cause: A list hides a copy only while it is a prefix of another. `--text` matched only whole occurrences, and `--message` only the stored copies.
- Fix: `--text` erases the same ranges in each stored copy that is a prefix of a matching message. For a copy that is uploaded later, the nodes' scan does so, and `--message` sets a fingerprint of the external ID, by which the scan erases such copies whole. Like any [later copy](later_copy_of_secret_is_distributed.md), it can be delivered before that scan, and a redaction without a server sets no fingerprint. Redacting in the uploading store was rejected on paper: it learns of the redaction only by a download, so every upload would wait for one, and old clients would not do it.
- Test: `tests/scenarios/secrets/redaction_reveals_hidden_duplicate.py`
