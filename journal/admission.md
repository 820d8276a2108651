# Admission: which new files are recorded

## Problem

A private file must stay private when it moves. Release 0.3.1 recorded every new path unless it could find the file's private source,
by name, inode, a MinHash sample of its text, or a change time shared with an ignored directory. Each search had a gap, and closing one
refused an ordinary file: seven bugs were open, three leaks and four refusals.

## Decision

Reverse the burden of proof. An unnamed file is recorded only if it has a recorded file's inode or content, or if it was born after
the previous full scan and no private file has disappeared since. Any other file is listed. The rule is one pure function.

| Question | Options | Choice |
| --- | --- | --- |
| Whose disappearance makes new files doubtful? | Only listed files; or ignored files too; or ignored directories too | Listed and ignored files. With the first, `mv secrets.ini a; sed -i … a` uploads a file that 0.3.1 kept. The third would list the output of every `rm -rf dist && generate`, and still miss a file that leaves the directory. A moved directory is followed by its inode instead. |
| Where is the scan time stored? | In the database; or in a file | In a file, without an fsync. It changes at every full scan, and a scan that finds nothing otherwise writes nothing. A lost write only makes the previous scan an earlier one. |
| Which clock? | The exact one with a tolerance; or the kernel's coarse one | The coarse one, from which file times come, so no tolerance is needed. |
| No birth times | List every new file; or use the modification time | The modification time. A file that leaves an ignored directory and is then written counts as a copy, as it does everywhere after an atomic save. |
| The first scan after an upgrade | Nothing is new; or the old database's last write is the previous scan | The latter, so that unscanned new files are uploaded. |
| A hidden file that one call edits and reveals | Keep a copy of it; or its line hashes | Hashes. A copy would put private text in the state, and would upload a line that the call removes before it clears the flag. |
| An ignored file of the branch in a clone without git | Record it because the branch has it; or list it; or have the owner say what git tracks | The owner says so, in a message. The first option uploads a password that is written after `git rm --cached`. |
| An older untracked file that equals a received one | Adopt it; or list it; or identify the checkout that started the thread | The last. Adopting it always uploads what a teammate later writes in a private copy of a template. |

## What failed

- Taking the reason of a private file from the list at the time of the decision. Naming had removed it there, so an edit call's file counted as formerly ignored.
- Treating a file whose index entry the recorder drops, as after the loss of the store, like any new file. It is older than the last scan, so it was listed, and the checkout could not adopt it.
- Keeping the scan time in a copied directory. Its files can be older than its state, so the birth of the root now bounds the time.
- Counting the watcher's scans from their exact start. Beside a generator that stages each of 300 files for 20 ms, 1 to 5 were listed: those that were staged during a scan. Such scans now count as 2 s earlier.
- Skipping an unmounted directory only in scans. A checkout wrote a new file under the mount point, and the next mount removed it everywhere.

## Cost

Two kinds of deliberate change now need `cdg add`: a file that is moved in after a scan has passed, and one that a shell command
or a person creates between the same two scans in which a private file disappears. Both leave the evidence of a leak.
