# Sockets and threads around one node thread

## Problem

A node's state machine is single-threaded so that the simulator can run it. Three nodes must still
carry 50,000 connections, about 100,000 uploads/s and a 6 GB storm fan-out. So the node thread may
only decide: system calls, TLS, decompression and encoding run on tokio workers, and peers have their
own runtime.

## Measurements

One node on a shared 32-core VM, with a load average between 50 and 150, so wall times are noisy.
The load generator spoke the wire protocol and neither stored nor merged. The builds ran alternately,
three times each. The simple build copied every payload into the write buffer, and woke every
connection's task directly from the node thread. The first row exercises the copy; the other two have
no payload large enough to be shared, so they isolate the wake-up.

| Workload | Measure | Simple | Shipped |
| --- | --- | --- | --- |
| 300 subscribers, 5.9 GB | Worker CPU | 3.45, 3.24, 3.44 s | 3.16, 3.24, 3.19 s |
| | Peak memory | 104, 107, 120 MiB | 84, 82, 81 MiB |
| 200 writers, each with a subscriber | Uploads/s | 28k, 28k, 37k | 49k, 48k, 46k |
| | Node thread CPU for 200,000 | 2.57, 2.43, 2.34 s | 2.21, 2.08, 1.95 s |
| 8,000 writers, each with a subscriber | Uploads/s | 110k, 133k, 86k | 43k, 104k, 101k |
| | Node thread CPU for 240,000 | 1.89, 1.66, 2.19 s | 2.38, 2.03, 1.99 s |

- **Vectored writes of shared chunks.** The guess was a large CPU gain. It is about 5%; the gain that
  matters is memory, because a slow reader holds references instead of copies.
- **One wake-up task for each turn** saves about 15% of the node thread when the workers often sleep.
  With saturated workers it gains nothing and may cost a little. It stays, because a node normally runs
  below saturation.
- An idle connection costs 4.8 KiB of resident memory, and about 13 KiB with TLS.

## TLS handshakes

50,000 connections took over 15 s to open. The first guess was the certificate: rcgen generates P-384
keys by default. That was only a quarter of the removable cost. A profile still showed P-384 arithmetic,
because rustls also prefers it for the key exchange. Server CPU for each of 3,000 serial connections,
kernel included, three alternating runs at a load average near 240:

| Certificate | Key exchange | CPU for each connection |
| --- | --- | --- |
| P-384 | P-384 | 2.35, 2.32, 2.48 ms |
| P-256, and no session tickets | P-384 | 2.06, 1.98, 2.05 ms |
| P-256, and no session tickets | X25519 | 1.15, 1.11, 1.00 ms |

## Memory under partial frames

A budget that is charged after decoding does not bound anything: a thousand connections could each
hold 80 MiB of an unfinished frame. A frame over 16 KiB therefore reserves its whole length before it
is read. Reserving piece by piece would deadlock once every connection holds a part. Small frames
have their own budget, so live edits never wait behind bulk uploads.

## Failure detection

A closed peer connection is reported to replication at once, so a crash does not wait for the election
timeout. The longest `sync` of a client that uploads continuously, five runs each on loopback at a
load average near 60, with the token shard on the same host:

| Signal to the host | Longest `sync` |
| --- | --- |
| SIGTERM (handover) | 30, 92, 18, 87, 18 ms |
| SIGKILL | 111, 127, 89, 81, 99 ms |
| SIGSTOP | 3,030 to 3,053 ms |

On three machines, the cluster was healthy less than a second after a 12 s partition healed.
`TCP_USER_TIMEOUT` had replaced the silent connections, so no retransmission backoff was left to wait for.

A replica that only listens notices a silent cut after up to 17 s. Pinging every 4 s instead of 16 would make that 5 s, but with
50,000 idle TLS connections the three nodes then used 0.93, 0.61 and 1.13 cores instead of 0.38, 0.35 and 0.42 (alternating runs
on a shared machine). A replica that saves notices after 1.5 s either way, so the interval stays.
