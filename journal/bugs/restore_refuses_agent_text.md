# After a restore, a user could not return the messages of that user's agent
- Status: fixed
- Scripts: `restore_refuses_agent_text`
- Finder: a model that tested the documented limits
- Symptom: 16 of 30 acknowledged messages stayed unavailable after their holder had synced.
- Cause: Text that its digest cannot verify was accepted only from its author, and an agent's name is no user.
- Fix: The recorded uploader may fill it too, and is named as its restorer. An earlier change had removed that, because the uploader is a claim of the replica that restored the entry. But so is the author, and a replica that forges either could upload forged text directly. Cost: a user who relayed another author's message can return other text for it, which 0.3 accepted only if that user synced first. The message is shown as relayed and restored by that user. Text that its author uploaded is not affected.
- Test: `crates/cdg-host/tests/protocol/files_first.rs::only_its_author_uploader_or_administrator_fills_text_that_was_redacted_after_its_digest`
