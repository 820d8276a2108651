# A redaction misses a secret in a message that two branches extended
- Status: fixed
- Scripts: `redaction_misses_forked_stream`, `redaction_misses_stream_of_earlier_merge`
- Finder: a model that tested the core
- Symptom: A secret spanned two chunks of a streamed message, and another branch had extended the message in between. `cdg redact --text` exited 0, and the fork still showed the whole secret.
- Cause: The search read only the concatenation of all branches' chunks, which no version need show.
- Fix: If a message has concurrent chunks, the search and the nodes' scan also read it at each fork, merge and branch head, and each run with the text that preceded it for its writer. That text is limited to the secret's length, so that the work does not grow with the square of the run count. A model that checked the first version found that it omitted the merges.
- Test: `crates/cdg-core/tests/behavior/redaction.rs::search_finds_text_whose_chunks_are_adjacent_only_on_a_fork`, `tests/scenarios/secrets/redaction_misses_stream_of_earlier_merge.py`
