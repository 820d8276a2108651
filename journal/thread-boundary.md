# What a directory keeps when it enters or leaves a thread

In an enabled repository every conversation starts a thread, and conflicts, protections, warnings and handovers ended there. The options below were
compared by reading, not measured.

| State | Rejected | Chosen |
| --- | --- | --- |
| Conflicts | Writing markers: it changes files unasked, during a hook, and only text has them. Copying the conflict: the next thread has neither side. | A conversation stays in the thread, where `cdg resolve` works. `cdg init` leaves, with a warning. So does a conversation once git has the file: the first version stayed for all later work. |
| Received changes | Keeping each thread that a later one lists: the lists are transitive, so none would be pruned. Copying its text: no redaction would reach that. | Pruning waits while a listed file differs from `HEAD`. After that, git has the text. |
| A handover | Passing the messages on: edits would still leave the branch that the teammate merges. Staying forever: later tasks would go to the teammate's thread. | The checkout stays until `HEAD` moves. |
| Failed hooks | Copying the log: a hook may still write to the old one. | The log belongs to the directory. |
| A deleted thread | Leaving in the middle of a turn: the turn's prompt is in the deleted thread. | The next prompt leaves it, despite any of the above. |

`cdg resume` used to clone and then fork. It now checks the commit and the name, creates the branch, and joins it as its owner. No scan runs before
that, so no step has to undo one. An interrupted command continues with the branch that it had chosen.
