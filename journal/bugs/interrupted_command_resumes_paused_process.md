# Interrupting a command leaves a paused process running
- Status: open
- Kind: other
- Known issue: If you interrupt a command while it lets a paused cdg process release a lock, that process keeps running
- Advice: End a process that must not continue, instead of pausing it
- Scripts: `interrupted_command_resumes_paused_process`
- Finder: a model that tested the hooks and paused processes
- Symptom: After Ctrl-C in `cdg diff`, a `cdg status` that SIGSTOP had stopped was running. Release 0.3.1 resumed no process.
- Cause: `resume_paused_holders` sends SIGCONT and, 20 ms later, SIGSTOP. A signal that ends the command between them breaks the invariant that a paused process is paused again.
- Fix: None yet. The command could defer SIGINT, SIGTERM and SIGHUP until the end of the time slice, or a separate process could send both signals.
- Test: the scenario of the same name, an expected failure
