# Beside a watcher, a successful `Edit` whose closing hook is over 5 s late is `inferred`, and held
- Status: open
- Kind: other
- Known issue: Beside a watcher, a successful `Edit` of a teammate's line whose closing hook is over 5 s late is `inferred`, and held
- Advice: Share it with `cdg resolve`
- Scripts: `late_closing_hook_holds_proven_edit`
- Finder: a model that tested links
- Cause: `Timeouts::SETTLED` records the change as unproven after 5 s, and the late hook corrects neither the link nor the hold.
- Fix: None yet. The spool is ordered, so waiting without a limit would stop the watcher's uploads whenever an agent is killed in a call. A fix needs the agent's process ID, or a hook that ends the hold.
- Test: the scenario, an expected failure
