# The MCP tool `search` finds nothing for `src/`, `./src` or `.`
- Status: open
- Kind: wrong answers
- Known issue: The MCP tool `search` finds nothing for `src/`, `./src` or `.`
- Advice: Pass `src`, without `./` or a final slash
- Scripts: `mcp_search_misses_directory`
- Finder: a model that tested the clients
- Trigger: An agent calls `search` with a `path` that ends with `/` or starts with `./`, or is `.`.
- Symptom: An empty list, and no error. The agent concludes that no prompt changed that directory.
- Expected: The prompts that `cdg search --path` lists for the same text.
- Cause: read only. `crates/cdg/src/worktree/mcp.rs:122` passes the path as it is. The command applies `normalize_path` (`crates/cdg/src/cluster/search.rs:69`).
- Elsewhere: an absolute path inside the repository finds nothing in both.
- Fix: None yet.
- Test: the scenario, an expected failure
