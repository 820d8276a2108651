# A search may silently omit results between damage to the index and its verification
- Status: unconfirmed
- Kind: wrong answers
- Scripts: none
- Finder: a model that read the journal for faults that the known issues omit
- Symptom: [An earlier fix](damaged_index_omits_prompts.md) admits that window.
- Reproduction: It did not reproduce in six runs of that scenario without its wait: the first incomplete answer listed the missing shards each time. A large index, whose verification takes longer, was not tried.
- Fix: None yet.
- Test: none
