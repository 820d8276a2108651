# Causes need proof, and inputs need a completed call

## Problem

Five open bugs had one cause. cdg guessed from the text of a call what it had done, although the opening hook precedes the permission
dialog and no hook says when a command starts.

- A denied call took a person's save. The fix for that made an interrupted command lose its edits. The two leave the same evidence.
- The input of a denied `sed -i` of an ignored file was uploaded whenever the search for its arguments missed a spelling.
- A script that wrote and removed an ignored file had its arguments uploaded whenever the inspection of scripts missed it.

The gate also needs to know which hunks are deliberate, and a match of lines by their hashes was too weak for that.

## Proofs

The edits of a call that has succeeded are applied to the file's previous text, as the tool applies them. A hunk is proven if the result
has it. A patch is now stored with its context, because its added and removed lines alone do not say where it applies.

| Option | Result |
| --- | --- |
| The replay must equal the whole file | Not built: a formatter hook, or a second call in one scan, would unprove every hunk. |
| Each hunk must be at the replay's position | 4 of the 62 link scenarios fell from `exact` to `inferred`: two by CRLF, one because the diff shifted an insertion, and one because a formatter moved an import. |
| The same, but added lines may be anywhere, and line endings are converted | Chosen. Added lines have no old text, and a surplus copy is still refused. |

An editor proves the changes that it made while the disk had its saved text. The server answers `willSaveWaitUntil`, so that an editor
does not write the file before its last change is handled.

## Incomplete calls

| Option | Result |
| --- | --- |
| Delay the recording until the call ends | Not built: a teammate would wait for every test run, and `cdg sync` cannot wait. |
| Store `unknown`, and let readers promote it | Not built: a reader that forgets this loses the link of nearly every command beside a watcher. |
| A message that marks the completion | Not built: one more visible message for each command. |
| Store `inferred` with the call as its own candidate; the engine shows `unknown` until the call's message is extended | Chosen. It needs no new format and no transcript text, and one function serves blame, the log, the viewer and the index. |

The input is that extension, so one rule also keeps the input of a denied call local. An earlier release reads such a link as `inferred`,
as it always did. The cost is one more delta for an edit call that a watcher records before its closing hook.

## A private file that is gone

A script that writes and removes a key, and creates a report, leaves the same directory as one that only creates the report.

| Option | Result |
| --- | --- |
| Inspect scripts and arguments | Deleted. It missed a script that calls another, and any binary. |
| Omit the input whenever a directory changes | Safe, but `python generate.py` would lose its input, and so would every command in Codex's sandbox, which changes the root. |
| Let the watcher report removals | Built. It is exact, but there may be no watcher, and a new directory has no watch at first. |
| Otherwise keep only the words that are already public | Built. Each list in it can only keep a word or a command, so an omission costs a word and reveals none. |

The first version took its words only from files that the command names. It reduced `echo 'LIMIT = 5' > limits.py` in a new worktree to
placeholders, so the paths in the spool and the recorded files of the thread's other directories count too.

What remains possible: `sed` can run a command with its `e` flag, and `git` can run a hook or an alias. Either would have to write an
argument to an ignored file and remove it.
