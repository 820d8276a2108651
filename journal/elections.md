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

## Using the library

- The code drives `Raft` directly, not `RawNode`. `RawNode` holds every follower message until the
  pending fsync completes, heartbeat responses included, so a slow disk would look like a dead node.
- The library retransmits on every heartbeat response, and each ReadIndex round causes one. The leader
  allows one retransmission for each follower and tick.
- `patches/protobuf-build` replaces the build dependency that runs `protoc`.
  `cargo install --locked --git` was checked on a machine without `protoc`, with `PROTOC=/bin/false`.
