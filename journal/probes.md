# Probes instead of timeouts

## Problem

A late pong closed a working connection, and the transfer started again. On a slow or deeply queued link a sync never finished.
After a 3 s pause of one node, clients timed out in each other's handshake queues for 29 to 47 s.

## Design

Silence only opens a second connection, and the one that the host answers first is kept. The same probe races servers at the
start, and moves a relayed session to its host.

## A congested uplink

Twenty syncs at once, with CUBIC and a 500 ms queue; one run each. Bytes are relative to raw TCP.

| Variant | 2 Mbit/s | 256 kbit/s |
| --- | --- | --- |
| Suspect after 1.1 s and two ping round trips | 1.01x, 73 connections | 2.23x, 214 connections, 66 s |
| Eight of the kernel's round trips; a transfer waits for TCP if the probes were slow too | 0.99x, 34 connections | 1.04x, 46 connections, 31 s |

Pings gave no estimate in time: the queue was empty when the connections opened. The two changes were measured only together.

The link simulation found one more stall. A download on 64 kbit/s whose connection was reset every 17 s never finished, because
each session's first piece had 128 KiB. Pieces now start at 16 KiB.

## A paused node

16,000 TLS connections, three nodes on one core, a 3 s pause, 35 s of traffic. A connection costs the nodes roughly 0.6 ms, of
which cryptography is under a third, so the profile offered nothing to tune. The count of connections is what matters.

| Variant | Dials | Acknowledgement p99 |
| --- | --- | --- |
| A probe every 1 to 3 s | 66,000 | 16 s |
| And pings answered outside the node thread | 95,000 | 28 s |
| And waiting handshakes delay further probes and survive a redirect; eight handshakes a round | 15,000; 26,000; 28,000 | 5; 11; 19 s |
| And a change of host keeps the connection | 10,500 | 11 s |
| The same, with the core not shared | 7,600 | 2.5 s |

Other builds shared the core in all rows but the last, with a load average of 110 to 190 on 32 cores. So only the dials compare
well. The first guess, that the backlog made healthy nodes look silent, was wrong: a log of causes showed that most probes came
from clients whose earlier handshakes were still queued.
