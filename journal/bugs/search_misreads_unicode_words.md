# Search misses or invents whole-word matches outside ASCII
- Status: open
- Scripts: `search_misreads_unicode_words`
- Finder: a model that tested git and operating system settings
- Symptom: Search misses or invents whole-word matches outside ASCII.
- Cause: Words are lowercased without case folding or normalization, and combining marks split them. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/environment/search_misreads_unicode_words.py`, an expected failure
