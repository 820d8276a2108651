# Election timing and the Raft library

## Problem

Failover must take under 1.5 s after a crash and under 3 s after a silent cut, a new cluster must be
writable in about a second, and a CPU-saturated machine must hold no elections. The library has one
randomized timeout, between T and 2T, for all of these cases. The first target needs T below 0.75 s,
which a stalled node thread can exceed. The timer also draws from `thread_rng`, which a simulator cannot
seed.

## Choice

Followers do not use the library's timer (`group/election.rs`). Silence costs 1.8 s. A closed
connection or a finished recovery starts a pre-vote within ticks, in placement order. Pre-vote makes a
false alarm harmless. The library's timer was ruled out by the arithmetic above and not measured.

Three processes with 256 shards, pinned to 4 cores of a shared 32-core EPYC VM at load average 85 to
240, and one client with one pending delta:

| Event | Runs | All shards led again | The client's `sync` returned |
| --- | --- | --- | --- |
| SIGKILL of the host | 10 | 0.03 to 0.13 s | 0.03 to 0.23 s |
| SIGKILL, with 40 busy loops on the same cores | 5 | 0.10 to 0.29 s | 0.12 to 0.48 s |
| SIGSTOP of the host | 10 | 1.83 to 1.99 s | 1.84 to 2.08 s |
| SIGTERM of the host | 5 | 0.02 to 0.04 s | 0.09 to 0.16 s |

With the 40 busy loops there were no leader changes in 30 s of continuous syncs. `cdg cluster up` was
ready after 0.31 and 0.71 s on a new directory, and after 0.19 and 0.27 s on an existing one.

## Wrong guesses

- **`check_quorum` covers a leader that can send but not receive.** It takes up to two election timeouts
  to resign, and then the followers wait a third. The scenario missed 3 s. A leader now resigns after
  1.8 s without packets from a majority, and followers treat its pre-vote as the resignation.
- **That fix was enough.** The resigned node kept pre-voting on every tick. The rule that avoids split
  votes (the later rank abandons its round) then made the other two abandon theirs, and the scenario
  still failed. A node that hears no majority no longer campaigns.
- **A leader with a stalled disk should hand over as soon as it stops accepting leadership.** When all
  disks stalled together, leaders handed over to nodes that were about to report the same. A node now
  stops accepting leadership after 1 s and hands over after 2 s.

## A failover that took 3 s longer

On 57375069, `cdg-bench everyday --failovers 2` took 4.87 to 4.89 s after a pause of the host in 2 of 6 samples, and 1.84 to 1.90 s in the rest.

A node had two copies of each shard's leader, on independent 10 ms timers: one to relay sessions, one to forward requests. After an election, a relayed
session could reach the new host while its first request went to the paused one. A forwarding connection that opens after its node has fallen silent
fails only after 3 s. **A request is now routed by the leaders that the node knows at its arrival**, which are never older than a session's route.

| Build, on a loaded machine | Pauses | Slow failovers |
| --- | --- | --- |
| Unmodified, e01c9c73 and a131beee | 146 | None |
| The requests' copy updated only every 100 ms | 48 | 4.87 to 4.91 s, in 4 of 6 runs |
| The same with the fix | 96 | None; at most 1.93 s |

Only the widened window reproduced the delay, so this cause is inferred from the equal times. The race also exists in 9bc32564. Head views, the second
peer connection and the handshake threads were suspected first; nothing pointed to them. A request for another shard, whose election has not ended, can still wait 3 s.

## Using the library

- The code drives `Raft` directly, not `RawNode`. `RawNode` holds every follower message until the
  pending fsync completes, heartbeat responses included, so a slow disk would look like a dead node.
- The library retransmits on every heartbeat response, and each ReadIndex round causes one. The leader
  allows one retransmission for each follower and tick.
- `patches/protobuf-build` replaces the build dependency that runs `protoc`.
  `cargo install --locked --git` was checked on a machine without `protoc`, with `PROTOC=/bin/false`.
