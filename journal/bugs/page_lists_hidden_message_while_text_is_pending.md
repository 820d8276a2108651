# A page lists a hidden message while its longer copy is pending
- Status: fixed
- Scripts: `page_lists_hidden_message_while_text_is_pending`
- Finder: a model that tested the core
- Symptom: After a files-first sync, `list_messages` with `limit` returned a truncated message that a complete replica hides.
- Cause: The list looked for messages with the same external ID only in stored text.
- Fix: It also searches the hashes in the files parts, and fetches the copies that it finds. Cost: a page with an external ID needs all pending text that 0.2 or 0.3 encoded, which has no hashes.
- Test: the scenario `page_lists_hidden_message_while_text_is_pending`
