# A node that is cut off from its peers stays ready, and makes `cdg cluster status` report a total outage
- Status: open
- Scripts: `cut_off_node_misreports`
- Finder: a model that tested the operator's tools
- Symptom: A node that is cut off from its peers stays ready, and makes `cdg cluster status` report a total outage.
- Cause: The command prints the first server's own view, and readiness counts only replicas that the node knows to be recovering. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/operations/cut_off_node_misreports.py`, an expected failure
