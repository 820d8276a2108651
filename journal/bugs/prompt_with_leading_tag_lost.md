# A person's prompt that starts with a tag such as `<toast-notification>` is dropped
- Status: open
- Scripts: `prompt_with_leading_tag_lost`
- Finder: a model that tested the links from edits to prompts
- Symptom: A person's prompt that starts with a tag such as `<toast-notification>` is dropped.
- Cause: A notification is recognized by the suffix of any leading element, without a closing tag or other structure. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/prompt_with_leading_tag_lost.py`, an expected failure
