# A harmless call loses words of its input
- Status: open
- Kind: other
- Known issue: Without a watcher on Linux, if a shell command or an MCP call creates, removes or renames a file, each argument whose words no recorded file has is `[omitted]` in its message. Its edits, their link and the prompt are recorded
- Advice: Run `cdg watch`, which `cdg enable` starts by itself
- Scripts: `harmless_call_loses_words`
- Finder: a model that tested the hooks
- Symptom: `sh generate.sh TITLE report.txt` is recorded as `sh generate.sh [omitted] report.txt`.
- Cause: The call may have written that argument to an ignored file, and removed the file again.
- Fix: None is possible without an observer.
- Proof: A script that only creates `report.txt`, and one that first writes its argument to `.env` and removes that, give equal hook payloads and equal files, and both leave only a new change time on the directory. The second call's argument is the content of a private file, which must not be uploaded.
- Safe outcome: Both messages keep the public words, and say that the others are omitted. The agent's own transcript has the whole input.
- Test: the scenario: `twins` runs both, and `shell` and `mcp` are expected failures
