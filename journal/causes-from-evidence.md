# Causes from evidence

## Problem

A whole file got one cause, chosen by which calls were open. With the real Claude Code and Codex against a scripted model, 13 of
27 scenarios gave a wrong or incomplete link. The adapters had been written from documented payloads. The real ones differ:

| Observation | Effect before | Now |
| --- | --- | --- |
| Codex's default model calls tools from a script, and the hook's call ID appears only in a later completion record | No assistant text | The record's start time selects the script |
| A Codex subagent starts during the *next* spawning call | Linked to the prompt only. "The only open call" would have been wrong. | The caller's transcript names the call |
| A Codex command that is never polled has no closing hook | Its edit was the user's | It stays a candidate, and wins by holding the text |
| Claude Code submits a task's output as a prompt | Ignored content became a person's message | A notification without text |
| Claude Code finishes one call while the same response streams the next | Later calls lost the text | Text belongs to a response ID |

## Decisions

**Evidence for each line.** A call's stated lines are located in the new text, without their whitespace. Applying the edit and
comparing the result was rejected without being built: it fails as soon as a second call or a formatter changes the file before
the scan. All 27 scenarios pass, with and without a watcher.

**No waiting for shell calls or transcripts.** A change waited up to two minutes for a closing hook, and held up the spool behind
it. Now only an edit call is waited for, for 5 s, and parents are added later. The cost: beside a watcher, typing during a
permission prompt that is then denied is linked to that command, as inferred. Calling it unknown would have lost the link of
every command that edits and then runs tests.

**Events as files too.** SQLite drops the rest of a damaged write-ahead log silently, and a paused writer blocks all others. Moving
the whole spool to files would separate it from the file index, with which it must commit. Files can be scanned again and events
cannot, so only events have a second copy. It is not fsynced unless it is the only one.

CPU time of one hook in ms, by `perf stat`, one series each, at a load average near 100. The new side is an optimized build with
debug assertions and includes the new scanner, so this is an upper bound on the cost.

| Hook | Release 0.1 | New |
| --- | --- | --- |
| Before an `Edit` (30 runs) | 8.3 | 10.1 |
| After a shell call (30 runs) | 8.7 | 8.8 |
| 13 MB prompt (3 runs) | 36 | 101 |
| 13 MB `Write` (3 runs) | 49 | 117 |

Half of the time in the last two rows was the kernel clearing pages for copies. One copy was removed afterwards, without a new measurement.

**Withholding by changed files.** Taken literally, "wrote an ignored file" withholds every build, and walking `node_modules` does
not fit in a hook. So scans note the ignored names that they meet, and the closing hook inspects those, with a budget for
directories. Start times come from the event file's timestamp: the file system's clock lags the system's, and a margin would
withhold the next call too.

The first version passed over binary files, open files and entries beyond the budget, and recorded a running command's input early,
to redact it later if necessary. Each of those leaked a secret in a test, and the early input was uploaded before the redaction. Now
every changed ignored file counts, at the price of withholding builds. An exemption for `CACHEDIR.TAG` leaked writes under it, and was removed. The recorder finishes the walk that
the hook's budget cuts short, once for all the calls in the spool, and local commands read a running call's input from the spool.

**Own masking rules.** No rule set was measured as a dependency. The values to mask include `x`, so only their context can identify
them, and each hook is a new process that can afford to compile only the few patterns whose keywords occur.
