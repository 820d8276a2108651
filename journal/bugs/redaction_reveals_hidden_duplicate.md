# A redaction reveals a hidden duplicate of a message
- Status: open
- Kind: security
- Known issue: An unsynced message with the `external_id` of a redacted one keeps its text and is listed, after `cdg redact --message`, or after `--text` if it ends inside the secret
- Advice: Redact that message too, after all replicas have synced
- Scripts: `redaction_reveals_hidden_duplicate`
- Finder: a model that tested the core
- Symptom: Two stores recorded one message with the same external ID. After a redaction, the list showed the other copy: with all but the secret's last character if its stream had stopped there, or whole if it was unsynced during `cdg redact --message`.
- Cause: A list hides a copy only while it is a prefix of another. `--text` matched only whole occurrences, and `--message` only the stored copies.
- Fix: Partial. `--text` erases the same ranges in each stored copy that is a prefix of a matching message, so it also stays hidden. Remaining: a copy that is uploaded later, as in [later_copy_of_secret_is_distributed](later_copy_of_secret_is_distributed.md). A redaction names deltas, and a fingerprint a whole text. Not tried, for lack of time: a fingerprint of the external ID. Hiding that copy would only conceal that the nodes store it.
- Test: `tests/scenarios/secrets/redaction_reveals_hidden_duplicate.py`, whose case `offline` is an expected failure
