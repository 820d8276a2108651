# A list with an external ID needs all pending text of 0.2 or 0.3
- Status: open
- Kind: other
- Known issue: While text that 0.2 or 0.3 wrote is pending, listing a message that has an `external_id` needs that text, and fails offline
- Advice: Complete the sync first
- Scripts: `own_message_unlisted_while_old_text_is_pending`
- Finder: a model that checked recent fixes
- Symptom: While such text is pending, `list_messages` for one stored message with an external ID is `unavailable` offline.
- Cause: Since [page_lists_hidden_message_while_text_is_pending](page_lists_hidden_message_while_text_is_pending.md), a list must rule out a longer copy, and those chunks have external IDs only in their text.
- Fix: None. Without that text a list can only fail or risk a wrong page, and failing is safer. See [offline_external_id_duplicated](offline_external_id_duplicated.md).
- Test: the scenario `own_message_unlisted_while_old_text_is_pending`, an expected failure
