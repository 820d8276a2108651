# Following a character through a thread's import

## Problem

Thread A adds a function and commits. Thread B imports that commit, changes one token, and commits. A git server squashes both.
B has the squashed line, but most of its characters are B's import. A has those characters, but in a line with another hash.
The commit between them is in no clone, and the index has no text. So a plain clone answered `not recorded`.

## Options

| Option | Result |
| --- | --- |
| Read B's first commit from git | Not built: the branch is usually deleted after a squash |
| Pair A's unmatched lines with B's by position and length | Not built: the deleted text is unknown, so no hash can confirm a pair, and a formatter leaves no equal neighbor |
| Store each import's origins when a thread starts | Not built: it costs a trace of every file, and misses a teammate's threads |
| Store, for each span from git in an indexed line, the line that had it when git wrote it | Chosen |

## Design

An `ImportedSpan` has the hash of the file as git wrote it, and the index and fingerprint of the line. If the commit's parent has that
line, blame continues in git as before. Otherwise it asks the index for the threads that had the line. A version with the file's hash
rules out the others. Without one, the line must have 16 characters, and occur once in that version of the same path. If that thread imported the character
too, the search repeats, with no limit of depth. Such a link is never `exact`.

A line that a later thread has changed into a committed one also counts as committed for the earlier thread. Otherwise a formatter would make
that thread look abandoned.

## Cost

Records and answers carry the spans at their end, where release 0.4 ignores them. A thread that 0.4 has indexed has none until it is indexed again.
The first version forced a rebuild at the upgrade. That was withdrawn, because [a large archived thread is slow to index](bugs/archived_thread_is_not_indexed.md), and would have left the search.
Indexing reads a file once more for each import or change by git whose text is near an edit. The time and size were not measured.
A node's viewer has no git history, and does not use the spans.
