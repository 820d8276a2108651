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

## Shell hooks on 100,000 files

One scan used about 450 ms of CPU, four fifths of it in the kernel, so no tuning of it can reach 30 ms on a laptop. Each cell is one run
of 100 hooks, as median / p99 in ms, with small files, on the same VM at a load average of 53 to 109.

| Design | Runs |
| --- | --- |
| Full scan, no watcher | 62 / 132, 113 / 255, 59 / 96, 67 / 143 |
| The same, with the descriptor table grown before the threads start | 66 / 134, 75 / 321, 56 / 114, 54 / 102 |
| Full scan beside a watcher | 85 / 252, 91 / 295, 77 / 265 |
| Ask the watcher, with the `notify` crate (9a84207) | 11 / 37, 82 / 184, 74 / 163, 9 / 30, 75 / 150, 74 / 146 |
| Ask the watcher, with write events only (892e124) | 8 / 13, 8 / 14, 13 / 38 |

`strace` showed threads waiting 8 ms for descriptor 64, which the second row removes; the gain is within the noise.

The first run of the query looked like a success, and most later ones fell back to the full scan. `notify` subscribes to `open` events,
so one scan of 10,000 directories raises about 20,000, and the kernel's queue holds 16,384. An overflow was inferred, not observed: the
fallbacks ended once only writes were subscribed to.

Skipping the scan in the opening hook was rejected without being built, because the command would then claim earlier typing.

## Payloads of 13 MB

The profile had 21% in one substring search for each credential prefix, and 12,000 `pwrite` calls, because SQLite writes a value to its
log and again at the checkpoint. Now one search finds all prefixes, and a value over 1 MiB is a file. The two changes were timed only
together. Cells are the medians of three alternating runs, in ms, at a load average of 65.

| Payload | Before | After |
| --- | --- | --- |
| Prompt | 187-219 | 64-71 |
| `Write`, whose closing hook also spools the file | 262-291 | 95-108 |

Piping the same bytes to `dd conv=fsync` took 32 to 45 ms, so no hook that saves the payload durably reached 30 ms in this setup.

## The first hooks in a subagent's git worktree

The first hook read every blob of the commit from git and stored it again, to build a file index equal to the one that `cdg init` had
built. The second hook then read every file, because the index had no timestamps yet. Now `cdg init` keeps a copy of that index for new
worktrees to start from, and a worktree whose `HEAD` is the imported commit gets no initial scan.

Each cell has three alternating runs, in ms, on 100,000 files and 24 cores, at a load average of 35 to 65.

| Hook | Before | After |
| --- | --- | --- |
| The first, `SubagentStart` | 2,710, 2,210, 1,340 | 144, 55, 66 |
| The second, before an `Edit` | 759, 628, 479 | 59, 10, 19 |
| The first before a shell command | 131, 137, 49 | 716, 417, 601 |

So the second change only moves the reading of all files to the first shell hook, which a subagent that only edits never runs.

## Blame on 100,000 files

The profile had two parts: the scan for changed files, and building the thread's file tree. Commands now run them on separate threads.
In 40 alternating runs at a load average of 145, the median fell from 293 to 246 ms, and the minimum from 199 to 174 ms. Nine earlier
runs of each had shown no difference. It was not measured on an idle machine.

## Mistakes that tests found

- A `git checkout` was sometimes recorded as typing. The first guess, that the scan ran before git moved `HEAD`, gave a delay that did
  not fix it. The cause was the reverse: git finished between the scan and the read of `HEAD`, so the move was consumed with no changed
  files. Git's state is now read before and after the scan.
- Random sessions over six paths showed that an empty directory blocked a remote file of the same name.

## Three smaller costs

On 10,000 small files, with an optimized debug build at a load of about 90; three alternating runs, in ms.

| Change | Before | After |
| --- | --- | --- |
| A worktree's first hook runs its git queries in parallel: wall time | 276, 266, 275 | 228, 174, 74 |
| `export agent-trace` opens the origin index once: CPU | 183, 226, 142 | 93, 93, 139 |
| A later `init` reuses fingerprints, and lists untracked files once: CPU | 717, 678, 477 | 646, 506, 616 (within the noise) |
| The hook reserves its input buffer, for a 13 MB prompt: CPU (removed again) | 102, 121, 121 | 105, 105, 108 |

In that hook, 59% of the samples are the kernel zeroing new pages.

## A hook's time grew with the spool

A trace of one closing `Edit` hook had shown 1,140 system calls, but it was taken with an empty spool. Each hook opened and locked the file of every unrecorded event,
three times, to find those whose hooks had died. It now tests only the files that have no row.

| Closing `Edit` hook after 700 events, 5,000 files; optimized builds, alternating, at a load of about 110 | Before | After |
| --- | --- | --- |
| System calls | 7,446; 7,514 | 1,196; 1,229 |
| CPU in ms, medians of nine | 19.1, 18.1, 17.3 | 10.8, 8.6, 10.7 |

Both columns' fsyncs are the same seven or eight, but the second build also overlapped them with the scan and each other, in two more threads (c0164cd3). **That was removed again**, in the
commit "Sync a hook's files without other threads". With a short spool it raised the median of an opening hook from 17–26 ms to 47–52 ms (three alternating series of 80, at a load of 100 to 124).
The first lease grows the descriptor table, which waits for the kernel's RCU grace period once the process has a second thread: 38 ms in one trace. Growing it first was not tried.
The remaining change was not timed on an idle machine, so the target of 8 ms is not shown to be met.

With a short spool, the CPU profile is flat: 14% zeroes the allocator's huge pages, and about half of the system calls discover the layout, ten times over.

The first `cdg blame` after 300 calls was profiled again, and not changed. It records 1,000 entries: 17% is their commits and 7% seals, 15% the origin index, 8% the deletion of
event files and 6% reads of the databases' generations. One transaction of that index for the whole spool was rejected, because a killed command would then lose the origins of
edits that it has committed.
