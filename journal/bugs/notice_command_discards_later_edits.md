# The command of a notice discards later edits, and notices vanish
- Status: fixed
- Scripts: `notice_command_discards_later_edits`
- Finder: a model that reviewed [the notices of replaced content](rewritten_discard_is_shared.md)
- Symptom: The printed command also removed every later edit of the file, in all directories and without a notice. After a concurrent rename it failed, and after a later one it left two files. 200 newer notices removed an older one.
- Cause: The command was a `cdg restore` of the whole file, at the path that the writer had used. The list had a limit.
- Fix: A notice names a command that undoes its save and no later edit, and only the user removes it. That is `cdg revert --save`, which changes nothing if a later edit conflicts. The notice still has the restore command, and says what that discards. Both use the file's path after the checkout. The list has no limit, and is read only by `cdg status`, those commands and a checkout that adds to it.
- Test: the scenario
