# Recording keystrokes from an editor

**Problem.** A person's save was one diff with an unknown cause, and during an agent's shell command its author was unknown too.

| Option | Outcome |
| --- | --- |
| Write each change to the store as it arrives | Not built. Unsaved text, such as a pasted and deleted password, would be uploaded, and a second writer would have to repeat the recorder's ignore rules, filters and bases. |
| Log all changes, and replay them at the save | Not built, for the first of those reasons. |
| Keep only ranges and hashes, which the recorder uses instead of its diff | Chosen. It loses the order and the times of keystrokes between two saves. |

The ranges are written after every change, because a watcher or a hook can see the save before the editor reports it.

Editors report a reload as an ordinary change, which would credit an agent's edit to the person. So a change that makes the buffer equal to
the disk counts only if a save is reported within a second.
