# Blame in a plain clone names a wrong prompt
- Status: open
- Scripts: `plain_clone_blames_other_prompt`
- Finder: a model that read the project's documents and test records
- Symptom: Blame in a plain git clone can name a wrong prompt, or none, for text that was retyped, moved or committed in part.
- Cause: A plain clone has no character identities, so the index aligns commits with threads by their text. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/plain_clone_blames_other_prompt.py`, an expected failure
