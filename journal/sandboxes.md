# Sandboxes: delegated tokens and launched commands

A launcher needed the cluster's administrator token to give a sandbox a token of its own. That token reached a whole project, and could
redact there. A file that a shell wrote in the sandbox had no cause. None of the options below was timed.

## Tokens

| Option | Why it was or was not chosen |
| --- | --- |
| A stored record, like other tokens | Each write makes every node list all tokens. A storm of 270 subagents would write 270 records, and expired ones need a sweep. |
| The holder derives it offline, as a macaroon | Nodes know only the parent's hash, which `cdg token list` and backups show. A code keyed by that hash could be forged. |
| **A node signs the claims with a key from the cluster secret** | One round trip and no write. Each use checks the root token, so revocation needs nothing new. One token cannot be revoked alone. |

The scope is a key `/THREAD` in the existing role map. No project starts with `/`, so every check of a project's role refuses the token, and
only four places accept it: sessions, blobs, the thread list and the viewer. The first idea, the bare thread name as the key, was wrong:
a thread without `/` is its own project, so the token would have had that project's role.

The host refuses an upload with a redaction. That also blocks the store's later deltas, so `cdg redact` refuses before it saves one.

## Commands

`cdg run` records an ordinary shell call, which reuses the scans, the spool and the crash handling of hooks. Three things differ:

- It is known to run, so its links do not wait for its end.
- Its input is only the program's name. A shell call's input is written at its end, after a search for private writes, and readers take
  that for the proof that it has run.
- Any other candidate hides it. Otherwise each shell call of an agent inside it would have been ambiguous.

A file with the ambient cause, which the recorder would read at each scan, was rejected: it has no position in the spool, so a late recorder
could not tell which changes preceded the command.

The first version had three faults that an independent test found. A killed `cdg run` stayed the `inferred` cause of later edits, so it now
holds a lock, and its call is abandoned without one. A nested run was ambiguous with the outer one, so it names that. A quoted command
line in place of a program was recorded with its arguments, so the program must exist first.
