# An upgraded repository uploads its thread and source files to an unrelated cluster, without `--adopt-cluster`
- Status: open
- Scripts: `upgrade_uploads_to_unrelated_cluster`
- Finder: a model that tested the operator's tools
- Symptom: An upgraded repository uploads its thread and source files to an unrelated cluster, without `--adopt-cluster`.
- Cause: Nothing derives `sync/initial_state` from the stores of 0.2, and any cluster that was ever restored accepts a store of 0.1. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/operations/upgrade_uploads_to_unrelated_cluster.py`, an expected failure
