# Capturing edits from agent hooks

## Problem

A hook runs inside the agent's loop, twice for each tool call, and has 30 ms at p99. It must still capture the files as they are
at that moment: without a watcher, the next call may edit the same line. A shell command names no files, so its hooks must
examine the whole tree.

## Design

A hook compares the disk with a file index and appends the changed contents and its event to a spool, in one SQLite transaction.
A later process turns the spool into deltas. Two other designs were rejected without being built:

- **Write deltas in the hook.** Its time would include opening the thread, merging the file and reading the transcript, and it would
  have to choose a cause before the closing hook exists. The recorder instead looks ahead in the spool.
- **Spool only the payload.** Two calls that edit one file could not be told apart, and shell edits would be lost.

## Measurements

`scripts/benchmark-worktree`, 5 KB files, 10 in each directory, on an idle 32-core EPYC VM. The two commits ran alternately, three
times each. Cells are the range of the three runs, as median / p99 in ms.

| Hook | Files | First version (cd809a5) | 9eea6b8 |
| --- | --- | --- | --- |
| `Edit` | 200 | 8-9 / 10-13 | 5-6 / 8-9 |
| `Bash` | 200 | 14-16 / 18-20 | 5-6 / 8-10 |
| `Bash` | 20,000 | 55-56 / 81-86 | 19-21 / 25-27 |
| `Write` of a new file | 20,000 | 21-22 / 85-90 | 10-12 / 16-17 |
| `Bash` | 100,000 | not run | 72-77 / 96-100 |

Three changes lie between them. They were not timed separately, but the rows isolate them approximately:

1. SQLite's checkpoint on close made each hook call `fsync` five times. Keeping a log under 1 MiB removes that checkpoint. This is
   the only change on the `Edit` path: about 3 ms.
2. The scan used rayon's global pool of 32 threads. It now uses one thread for each 1,500 files. The guess was that this would save
   only thread start-up on small trees; it also accounts for most of the 35 ms gained at 20,000 files.
3. A created file widened the scan to the whole tree, to find the other half of a move. A tool that names its files names both halves.

Two misses remain. At 100,000 files, a shell hook takes 100 ms; the profile at 20,000 files is mostly the kernel's `fstatat` path, so
the next step is to ask a running watcher which paths changed. A 13 MB payload takes 160 to 310 ms, mostly in page faults and copies.

## Mistakes that tests found

- A `git checkout` was sometimes recorded as typing. The first guess, that the scan ran before git moved `HEAD`, gave a delay that did
  not fix it. The cause was the reverse: git finished between the scan and the read of `HEAD`, so the move was consumed with no changed
  files. Git's state is now read before and after the scan.
- Random sessions over six paths showed that an empty directory blocked a remote file of the same name.
