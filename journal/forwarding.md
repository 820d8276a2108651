# Any node as an entry point

## Problem

Clients had to follow redirects. Through one load balancer address a sync worked by chance, and `threads`, `backup` and `token
create` failed. Through an HTTP ingress nothing worked, and the ingress logged the token. A storm from an office crossed its link
once for each client.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Relaying | A TLS connection to the host for each session; streams on a shared link | Streams. A relayed session costs one handshake in all, where a redirect cost two. |
| Multiplexer | `yamux`; `h2` | `h2`. From its source, `yamux` counts all streams at each open and flushes after each frame. |
| Credential | The node's; the client's token | The client's. The host authorizes as usual, and a site node needs no secret. |
| Cache | Log blocks, labelled with their redactions; references to earlier payloads on the link | References. The host still chooses every byte, so there is no label to get wrong, and blobs are covered too. It costs the host one BLAKE3 hash for each relayed byte. |
| Cache misses | The receiver asks by hash; the sender tracks what the receiver holds | The sender tracks it, which needs no round trip and no retained payloads. |

The alternatives were not built. Eight stores behind one node download 50 MB with at most 1.3 copies entering it.

## What was wrong at first

Links and their streams counted under `max_connections`. With a limit of 10, the fault harness stalled for good. They now have
their own limits, which a link earns with its first valid token. Likewise, the frame rate limit closed a connection before its
pipelined requests were answered, so a clone never finished; requests now wait instead.
