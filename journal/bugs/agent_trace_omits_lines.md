# `cdg export agent-trace` omits an agent's lines, and differs between replicas
- Status: fixed
- Scripts: `agent_trace_omits_lines`
- Finder: a model that tested the links from edits to prompts
- Symptom: `cdg export agent-trace` omits an agent's lines from earlier threads, and differs between replicas.
- Cause: Unedited files were dropped before tracing, and an origin whose thread was not on this disk gave `unknown`.
- Fix: Unedited files are traced if the origin index knows their path. Messages of other threads come from the project index, with a warning if it lacks them. Cost: that export may wait up to 15 s for an unreachable cluster.
- Test: `tests/scenarios/links/agent_trace_omits_lines.py`
- Scenario: keep
