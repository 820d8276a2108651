# Quarantine instead of guessing which text is secret

## Problem

A redaction names characters by identity. An edit that it did not see may have kept some of them in a new value. `A-B` becomes `A-C` both
when the password `B` is rotated, and when the password `A` gets a new host. The first user needs `A` back, and the second needs it erased.
The deltas and the disks are equal in both histories.

## What was tried

| Option | Result |
| --- | --- |
| Erase on disk too | Destroys the only copy of a working value |
| Record the kept characters again | Uploads a password after a redaction that exited 0 |
| Decide by syntax (`rotation.rs`, 345 lines) | Rewritten three times, and each version leaked or corrupted new inputs. The last one corrupted 3 of the 17 templates in `rotated_credential_still_corrupted`. Prose has no right rule. |
| Keep them on disk, and placeholders in the thread | Chosen. No disk is corrupted and nothing is uploaded in all 17. It costs one command, also for 9 templates that the syntax rules repaired. |

## Decisions

- **The state has only paths and versions.** The quarantined ranges are derived from the redactions each time, and their characters are read
  from the disk. Saving the characters would keep a secret in the store, and a digest of a short range can be guessed.
- **One erased text is found by causality.** Two erased characters belong together if they were adjacent in the first version that had
  both. The earlier code took one range for one text, so it missed typed secrets. Counting all characters of a redaction would
  quarantine an intact secret because its second copy was deleted.
- **A directory protects the edits of its user, and all that it has written.** An agent's name is the same for every user, so the
  actor's tag and the list of recorded deltas decide. Comparing only authors [overwrote agents' values](bugs/redaction_overwrites_agents_replacement.md).
- **A deletion that the search saw does not count.** If the redaction names a visible character that was inserted after the deletion, the
  search has judged that version.
- **A save is masked only while its quarantined lines are intact.** The older alignment in `redactions/file.rs` looks for tokens, so it
  would pass an edited phrase. A change with an edited line is therefore dropped, and no checkout overwrites the file.
- **A checkout writes the other changes of the file,** and copies the quarantined characters from the disk. Blocking the whole file is
  simpler, but would keep a second redacted secret in it.
- **An edit that is unrecorded when the redaction arrives** has no remnant in the thread. The temporary digests of an erased text
  therefore cover each 8 adjacent bytes of it, and a new line with one of them quarantines the file. Those digests are weaker than that
  of the whole text, so they exist only while some directory still has the text itself.
- **Only a command ends a quarantine.** The first version ended it when the file equalled its recorded content. In 100 random histories
  of four commands each, 18 then uploaded the kept characters, mostly by `git stash`, a scan and `git stash pop`.
- **Moves are found before changes are grouped by their bases,** and without similarity. Both earlier versions uploaded a renamed file in
  a few later random histories. After those fixes, 163 histories, 160 of them new, had no upload and no loss; those in which
  `git stash pop` failed were not checked.
- **An ended hold is no replacement.** A search keeps the characters that a branch head has reused. The head of a superseded or dropped
  held branch stays forever, so it would keep most of a secret that no directory shows.
- **A binary file that git writes is not quarantined.** Git has the original, so erasing the copy loses nothing.

## Finding copies

The first version found a copy by its line in one version of the thread, and omitted the input of calls that named the file. Prompts,
replies and the next thread still uploaded the characters. The options were compared on paper:

| Option | Problem |
| --- | --- |
| Read the characters from the quarantined file each time | They leave the disk with a stash or an edit, while an agent still quotes them |
| Omit all messages during a quarantine | Loses the conversation for as long as the user has not decided |
| Keep the store's digests of the erased text | They have no fragments above 256 bytes, are not durable, and cover redactions that quarantined nothing |
| Durable digests of each 8 adjacent bytes, for the repository (chosen) | Overlapping fragments give the text away to a search of 8 bytes, and a public part such as `postgres` matches unrelated text |

So fragments exist only until `cdg add` or `cdg restore`, and those that a recorded file has are dropped. That reads every recorded file
once for each quarantine. This revises the first decision above: the state still has no characters, but the repository has their digests.
