# Interrupting a command left a paused process running
- Status: fixed
- Scripts: `interrupted_command_resumes_paused_process`
- Finder: a model that tested the hooks and paused processes
- Symptom: After Ctrl-C in `cdg diff`, a `cdg status` that SIGSTOP had stopped was running. Release 0.3.1 resumed no process.
- Cause: `resume_paused_holders` sends SIGCONT and, 20 ms later, SIGSTOP. A signal that ends the command between them breaks the invariant that a paused process is paused again.
- Fix: During each time slice, a shell in its own process group waits for the end of the command, and then stops the holder. Ctrl-Z in the command still leaves the holder running until the command continues or ends.
- Test: the scenario of the same name
