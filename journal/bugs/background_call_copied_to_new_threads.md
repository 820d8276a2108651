# A running background call loses its command, and its prompt is copied into every later thread
- Status: open
- Scripts: `background_call_copied_to_new_threads`
- Finder: a model that tested the links from edits to prompts
- Symptom: A running background call loses its command, and its prompt is copied into every later thread.
- Cause: `continue_conversations` clears open calls without writing their input, and copies their prompts, which the index takes for new prompts. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/background_call_copied_to_new_threads.py`, an expected failure
