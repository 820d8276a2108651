# Changes that a program has yet to finish

Four bugs had one cause: a timeout turned "git is running", "the call is open" or "the file is being written" into its opposite. Hooks and
commands also had other rules than the watcher. The options below were compared by reading, not measured.

## Git

| Option | Result |
| --- | --- |
| A longer timeout | Moves the bug. A suspend exceeds any timeout. |
| Wait while `index.lock` exists | A crashed git, or `git commit` in an editor, stops all recording. |
| Look for a git process in `/proc` | Misses one in another PID namespace, and cannot tell which repository it writes. |
| **Ask whether the lock is open for writing** | Git keeps it open while it changes files. A read lease answers that across namespaces, and `lsof` where there are no leases. Without an answer, git counts as running. |

Discarding the whole scan meanwhile would stop an agent's edits from being linked during a long download. So a scan postpones only what git can have
made: removals, and files that were replaced since the lock was created. A snapshot that is taken meanwhile has the time of the lock, because labels
accept only files that are newer than the previous snapshot.

## `rm -rf`

A hook cannot wait for removals to pause, as the watcher does, but it can see who has a directory open. Every scan now does that when it has a removal.
Agents and editors may keep their own directory open, and would weaken the link of every removal, so a process that works inside the root counts only if it is
`rm` or `find`. The watcher still waits for the others too. A remover that keeps no directory open, beside a hook, is not noticed.

## The cause of a deferred change

The first version treated a deferred change like a file that is being written. Its call had closed when it was recorded, so it lost its prompt,
and commands other than `sync` and `merge` omitted it silently.

| Option | Result |
| --- | --- |
| Defer less often | `find -exec` can run anything, and `git add` takes the same lock as `git switch`. Only cdg's own processes are safe to exclude. |
| Save a cause when the change is first seen | Loses the proofs of edit calls, which need the recorded text. |
| **Keep the call open for those paths only** | Both hooks list the deferred changes with their modification times. The call claims the difference. If a file changes again, a shell call is only a candidate. |

A change that is still deferred when the directory starts another thread loses its call.

Commands that need the disk wait up to 6 s, and then name what they omit. They do not wait for open files, because the output of `cdg run` may be one.

## Open calls

The 15 minutes protected a person's edits from a killed agent's call. Links to a call have since become unknown until it completes, which does that without a timeout.

## Regenerated files

An emptied file that is still open waits without a limit. A log is not empty for long, and other open files keep the 5 s. A removal cannot wait
for a later creation, so the gate lets a directory extend a file in place up to git's version, or create it again. Neither removes text.

The first version accepted every creation while git's index was unchanged. `discard_reaches_new_follower removal` then failed: `git checkout-index -af`
leaves the same evidence as `make`. A creation now counts only beside a watcher, which publishes a removal that nobody has decided to share.
There, that plumbing command brings the file back for teammates too.

## Removals that git leaves no record of

A checkout that fails after its removals changes neither the index nor the reflog. Its only trace is the time of the git directory, which `git status` changes too.

| Option | Result |
| --- | --- |
| Hold every removal that precedes a git command | With `git status` in a shell prompt, every `rm` in a shared branch is held. |
| Hold the removals that a scan saw while git was running | Needs a watcher. |
| **Ask whether a commit explains them** | A removal that commits outside `HEAD` make is rarely a coincidence, and gets a label. Other targets, such as an ancestor, must explain a complete set: git removes all files that its target lacks before it writes any. That, and an absent file with a filter, can be a coincidence, so it is only held, and only beside a follower. |

The first version compared the targets with `HEAD` of the previous scan, and so held a committed `git rm` of a file that `origin/main` lacks. Two existing
tests caught that. A removal now counts only while git's index has the file.

A failed checkout of a commit that none of the 20 latest references names, and that removes nothing since its merge base, still looks like `rm`.
