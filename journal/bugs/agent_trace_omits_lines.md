# `cdg export agent-trace` omits an agent's lines, and differs between replicas
- Status: open
- Scripts: `agent_trace_omits_lines`
- Finder: a model that tested the links from edits to prompts
- Symptom: `cdg export agent-trace` omits an agent's lines from earlier threads, and differs between replicas.
- Cause: Unedited files are dropped before tracing, and an origin whose thread is not on this disk gives `unknown`. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/agent_trace_omits_lines.py`, an expected failure
