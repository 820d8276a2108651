# The MCP tool `search` finds nothing for `src/`, `./src` or `.`
- Status: fixed
- Kind: wrong answers
- Scripts: `mcp_search_misses_directory`
- Finder: a model that tested the clients
- Trigger: An agent calls `search` with a `path` that ends with `/` or starts with `./`, or is `.`.
- Symptom: An empty list, and no error. The agent concludes that no prompt changed that directory.
- Expected: The prompts that `cdg search --path` lists for the same text.
- Cause: read only. `crates/cdg/src/worktree/mcp.rs:122` passes the path as it is. The command applies `normalize_path` (`crates/cdg/src/cluster/search.rs:69`).
- Fix: The tool and the command normalize the path with one function.
- Test: the scenario
