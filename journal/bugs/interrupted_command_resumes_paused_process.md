# Interrupting a command left a paused process running
- Status: fixed
- Scripts: `interrupted_command_resumes_paused_process`
- Finder: a model that tested the hooks and paused processes
- Symptom: After Ctrl-C in `cdg diff`, a `cdg status` that SIGSTOP had stopped was running. Release 0.3.1 resumed no process.
- Cause: `resume_paused_holders` sent SIGCONT and, 20 ms later, SIGSTOP. A signal that ends the command between them breaks the invariant that a paused process is paused again.
- Fix: No process is resumed any more. Others [take its locks over](../paused-processes.md).
- Test: the scenario of the same name
