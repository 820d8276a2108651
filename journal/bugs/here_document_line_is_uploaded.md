# A line of a here-document was uploaded as the name of a program
- Status: fixed
- Scripts: `here_document_line_is_uploaded`
- Finder: a model that tested the hooks and paused processes
- Symptom: A script copied its here-document to an ignored file and removed that. The first word of each line after an indented `EOF` was uploaded. Release 0.3.1 omitted the input.
- Cause: The parser ended a here-document at a delimiter with any whitespace around it, and took the later lines for commands. That broke the invariant that a word stays only on evidence that it is public.
- Fix: A here-document ends where the shell ends it: at the exact delimiter, which only `<<-` lets tabs precede.
- Test: the scenario of the same name, and `only_understood_commands_have_known_effects`
