# A list with an external ID needs all pending text of 0.2 or 0.3
- Status: open
- Kind: other
- Summary: Offline, listing a message with an `external_id` fails while text of release 0.2 or 0.3 is pending
- Known issue: While text that 0.2 or 0.3 wrote is pending, listing a message that has an `external_id` needs that text, and fails offline
- Advice: Complete the sync first
- Scripts: `own_message_unlisted_while_old_text_is_pending`
- Finder: a model that checked recent fixes
- Symptom: While such text is pending, `list_messages` for one stored message with an external ID is `unavailable` offline.
- Cause: Since [page_lists_hidden_message_while_text_is_pending](page_lists_hidden_message_while_text_is_pending.md), a list must rule out a longer copy, and those chunks have external IDs only in their text.
- Fix: None. Without that text a list can only fail or risk a wrong page, and failing is safer. See [offline_external_id_duplicated](offline_external_id_duplicated.md).
- Proof: The replica has the same bytes whether or not a pending message has that external ID and a longer text. The right page omits the message in one case and has it in the other.
- Safe outcome: The list is `unavailable` in both cases, and exact after a sync. `get_message` needs no pending text.
- Test: the scenario, whose two cases are the twins
- Review: accepted by a model that did not write it: the pending text alone decides the page. Both twins run, get an error instead of a wrong page, and get the exact page after one sync.
- Reopened: This was a limit, but its proof assumes the present design. A host could deliver old chunks whole, or rewrite them with tables of their IDs. That has not been tried. The case `offline` is the expected failure, and the others still check the safe outcome.
