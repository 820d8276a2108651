# A shell call's directory parameter hides its write of a private file, so the content is uploaded
- Status: fixed
- Kind: security
- Scripts: `shell_directory_parameter_uploads_secret`
- Finder: a model that tested secrets and access
- Trigger: OpenCode runs `echo SECRET > license` with `workdir` outside the checkout, or Gemini CLI does with `dir_path` in an included directory.
- Symptom: The whole command is uploaded, and a new replica reads the secret. OpenCode 1.19.6 and Gemini CLI 0.72.0 themselves record the same message.
- Expected: The input is omitted, as it is with `cd DIRECTORY && ...`.
- Cause: The adapters ignored `workdir` and `dir_path`, so the command's paths were resolved in the project.
- Fix: The neutral call has that directory, which counts like a leading `cd`. Making it the `cwd` of the event was tried first: the call was then recorded in a fork without its prompt.
- Test: the scenario, and `check_directory_parameter` with the real agents
