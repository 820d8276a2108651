# At the end of input, `cdg rpc` abandons an upload that is making progress
- Status: open
- Scripts: `rpc_exit_abandons_upload`
- Finder: a model that tested slow and failing links
- Symptom: At the end of input, `cdg rpc` abandons an upload that is progressing through a slow site node.
- Cause: Only acknowledged deltas and sent bytes count as progress, and the site node takes the whole window at once. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/transport/rpc_exit_abandons_upload.py`, an expected failure
