# A rollout from the installed packages

The features for a rollout had been tested one by one, in debug builds, mostly on one plaintext node. So a model followed their guides with the release archive (built without LTO),
the npm package and the Python package, each installed in an empty directory, against three TLS nodes on loopback that `cdg serve --cluster-dir` had started from empty volumes.

| Part | What ran |
| --- | --- |
| Sandboxes | `token delegate`, `clone`, `run --cause`, and both clients |
| Sign-on and audit | `login --oidc` against `oidc-provider`, with a script as the browser; `audit` after a node was killed and its volume deleted |
| Agents | The neutral format. The five real agents ran `login`, `enable` and `resume` against a three-node TLS cluster in their own network namespace. |
| Links | `review`, `log -L` and the five MCP tools, with a prompt of markup, mentions and escape sequences |
| Acting on them | `revert`, `resume` into an empty directory and a git clone, and `show --thread` |
| Deployment | `bootstrap`, a lost volume, `add-node`, both steps of `rotate-secret`, `backup` and `restore` |

Nine bad tokens went to the command line, RPC, both clients, the viewer's API, MCP and a download through a filled cache: expired, forged and out-of-scope ones, each ordinary and delegated,
the child of a revoked token, an empty one, and one with a wrong certificate pin. None got data, except that the viewer accepts the last, whose secret is valid: only clients use the pin.
An expired sign-on was tried on the command line and with the Python client.

It found [a resume without the work](bugs/resume_omits_work_on_git_branch.md), [a wrong sign-on URL](bugs/sign_on_url_lacks_tls_on_loopback.md),
[searches that looked empty](bugs/search_outside_scope_looks_empty.md), a link to the wrong viewer, an unclear refusal of a volume from before a restore, and a slow review.

Not run: the container image and the Kubernetes manifests, for lack of a container engine; HTTPS to the identity provider; and a real browser against the TLS cluster.

## The time of a review

The target is 1 s more than `git blame` of the changed lines. Ten prompts made 198 hunks in 50 files of this repository, which had 1,438 commits. `scripts/benchmark-review` makes such a change.
The machine had a load of 110 to 150 on 32 cores, so the commands got about half a core.

| Five runs | Wall, s | CPU of the command and of git, s |
| --- | --- | --- |
| `git blame`, one process for each file | 0.25 to 0.33 | 0.11 to 0.13 |
| `cdg review` before | 4.00 to 4.06 | 1.70 to 1.94 |
| `cdg review` after | 1.11 to 1.19 | 0.49 to 0.60 |

The differences of the pairs are 0.78 to 0.92 s. In three alternating runs, the old program took 4.02 to 4.25 s and the new one 1.15 to 1.24 s, with identical output.

The steady 4.0 s looked like a timeout, but was the scheduler's share. Three quarters of the samples were in git, which was started 388 times. A review followed shortened lines to commits before the base and
then discarded what it found, and read both versions of each file twice. The two changes were not measured separately.
