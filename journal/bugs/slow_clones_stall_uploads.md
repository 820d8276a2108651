# 14 slow or paused clones stall the blob uploads of every other client of their node
- Status: open
- Scripts: `slow_clones_stall_uploads`
- Finder: a model that tested slow and failing links
- Symptom: 14 slow or paused clones stall the blob uploads of every other client of their node.
- Cause: Each pipelined request holds a part of the node's request budget until its response is written, and about 11 clones hold all of it. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/transport/slow_clones_stall_uploads.py`, an expected failure
