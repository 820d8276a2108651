# Blame in a plain clone names a wrong prompt
- Status: open
- Kind: wrong answers
- Known issue: Blame in a plain git clone can name a wrong prompt, or none, for text that was retyped, moved or committed in part
- Scripts: `plain_clone_blames_other_prompt`
- Finder: a model that read the project's documents and test records
- Symptom: Blame in a plain git clone can name a wrong prompt, or none, for text that was retyped, moved or committed in part.
- Cause: A plain clone has no character identities, so the index aligns commits with threads by their text. No fix has confirmed this.
- Fix: none is possible for the scenario with today's records. A squash of the thread's change by that person gives the same commit as retyping it, and a thread has no record of `git commit`, so both cases have equal inputs and need opposite answers. Linking only commits that name their thread would end the links after squashes.
- Test: `tests/scenarios/links/plain_clone_blames_other_prompt.py`, an expected failure
