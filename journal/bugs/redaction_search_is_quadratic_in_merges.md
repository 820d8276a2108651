# A redaction's search is quadratic in concurrently extended messages
- Status: fixed
- Scripts: `redaction_search_is_quadratic_in_merges`
- Finder: a model that checked fixes
- Symptom: The search of `redact --text` is quadratic in the messages that two merged branches have both extended: 12 s for 4,000.
- Cause: For each such message, `message_search.rs` visits the version of every marker and head. That is a cost of the fix of [redaction_misses_forked_stream](redaction_misses_forked_stream.md), which ended a leak.
- Fix: The search divides those versions once into chains, in which each version includes the previous one. A message's visible chunks only grow along a chain, so a binary search finds the versions at which they change. Chains alone left the search quadratic, because versions were compared by their counts of each writer's deltas, which differ in all versions before the message. They are now compared by their counts of its chunks. The search reads the same texts as before. Each unmerged branch can still add a chain, and so one clock lookup for each writer of each such message.
- Test: `tests/scenarios/secrets/redaction_search_is_quadratic_in_merges.py`
