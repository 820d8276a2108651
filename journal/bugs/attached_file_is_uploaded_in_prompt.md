# A private file that a Gemini CLI prompt names with `@` is uploaded in that prompt
- Status: fixed
- Kind: security
- Scripts: `attached_file_is_uploaded_in_prompt`
- Finder: a model that tested secrets and access
- Trigger: Type `Why is @deploy.yaml invalid?`. The file is encrypted by git-crypt, or is in the user's global git ignore file.
- Symptom: Gemini CLI appends the file's content to the `prompt` of `BeforeAgent`, after a marker line. cdg uploads it in clear text. Both cases were confirmed with Gemini CLI 0.72.0. In those runs it attached neither `.env` nor a file in the repository's `.gitignore`.
- Expected: The recorded prompt has only what the user typed.
- Cause: The adapter took the `prompt` of the hook whole.
- Fix: It ends the prompt at the header of the attached files, or at that of the context which an editor attaches.
- Test: the scenario, and `check_gemini_attachment` with the real agent
