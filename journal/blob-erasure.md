# Erasing a shared blob

## Problem

Redacting one phrase of a file that was imported from git showed two faults. The whole file, newlines
included, became `*` in every working directory, because a blob is erased only as a whole. And a second
thread on the same commit kept the text in its existing replicas, while the cluster no longer had it
for new ones.

## Decisions

These were made by reasoning; the alternatives were not built or timed.

- **The rest of the file is written again as edits**, in the redaction's transaction. A partly
  erased blob would no longer match its ID. The first version replaced each line at its start, and a
  fork's line that was inserted there merged one line too low. Inserting after the line's first
  character fixed that.
- **Other threads erase the blob locally, without a delta.** A replica with the `read` role cannot
  upload one, and the redacting client cannot reach threads that do not exist yet. Counting references
  for each thread would keep the secret on the cluster for as long as any old thread exists.
- **A sync waits for the project's list of redacted blobs.** Skipping it on a failure would make
  "erased at the next sync" untrue. The price is a second connection for each sync of a store that holds
  blobs, and a sync that times out, after its transfers, while the project's shard is unavailable.
- **Those threads' files stay on disk.** They do not know which part was secret, so a checkout could
  only destroy the file.
