# Checking the migration from format 1

## Problem

Format 2 changed nearly every stored format. Each migration had a test on a small fixture, but none had met a running 0.1 binary, or
data that crosses several of them.

## Method

The binary of c05614e filled a three-node TLS cluster, a backup, nine stores and five working directories. They held single saves,
merges, a 30 MB message, redacted text and blobs, a deleted thread, hot write-ahead logs and pending hooks. That binary's files, blame,
messages and state hashes, at every branch head and at sampled old versions, were the expected values.

| Fault | Injection |
| --- | --- |
| Kill of a client | `strace -e inject=CALL:signal=KILL:when=N`, over the renames, unlinks and fsyncs |
| Kill of all nodes | 14 times in a row, 10 ms to 2.8 s after the start, under downloading clients |
| Full disk; read-only store | A tmpfs, remounted with a smaller size or read-only |
| A 0.1 process | A writer that races the migration; a watcher; a client; two of three nodes |

Stores, nodes and backups matched in every case. Comments on replaced text and duplicate external IDs differ by design.

## Faults, all in working directories

| Fault | Options | Choice |
| --- | --- | --- |
| The migration removed `config.json`. So 0.1 dropped hooks silently and suggested `cdg init`, whose second state then made every migration fail. | Migrate that second state too; or leave a file that 0.1 cannot parse. | The file is a JSON string, which 0.1 quotes in its error. No second state can arise. |
| Only the stores name the forks. After an interruption between the repository and its forks, nothing resumed, and `cdg merge` missed a fork's pending edits. | Keep the repository's old configuration until the forks are done; or a marker. | A marker, which commands check. With the first option, one damaged store would keep a whole repository unmigrated. The first hook also no longer opens every store. |
| A filtered file stayed in clear text at the head, because its bytes on disk had not changed, and `cdg export git` committed that. | Read every file again; or only those with a filter. | Only those. The first version of this credited git with the change, which moved each checkout off its branch. |

## Not covered

A read-only working directory of format 1 fails with an error until it has been opened once with write access. Power loss during a
migration was not injected.
