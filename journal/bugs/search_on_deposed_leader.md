# A deposed leader answers searches from its stale index, with complete coverage
- Status: open
- Scripts: `search_on_deposed_leader`
- Finder: a model that tested the links from edits to prompts
- Symptom: A deposed leader answers searches from its stale index, with complete coverage.
- Cause: `query_cluster` and `query_worker` do not confirm leadership with a quorum. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/search_on_deposed_leader.py`, an expected failure
