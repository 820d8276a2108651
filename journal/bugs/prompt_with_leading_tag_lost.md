# A prompt that starts with a tag is dropped
- Status: fixed
- Scripts: `prompt_with_leading_tag_lost`
- Finder: a model that tested the links from edits to prompts
- Symptom: `<toast-notification> does not close` was taken for a notification, and not recorded.
- Cause: Any leading element with one of ten endings matched, without a closing tag.
- Fix: The element must have an agent's exact name, and be closed or end its line. An unknown name with such an ending matches only if the element is the whole prompt, so that output of other agent releases stays private.
- Test: `crates/cdg/tests/worktree/pending_events.rs::only_the_elements_of_agents_are_notifications`
