# Chunk codec and size

**Problem.** A storm sends each uploaded byte 300 times, so the encoded size sets the network's roofline.

**Measurement.** The mean of 30 `typing` backlogs of 50,000 deltas. Before compression one has 141 kB of text, 21 kB of operands,
17 kB of tags and 1.3 kB of headers and sizes. Times are from a loaded machine.

| Codec | Bytes | Encode | Decode |
| --- | --- | --- | --- |
| LZ4 | 71,213 | 0.4 ms | 0.10 ms |
| zstd 1 | 49,692 | 0.6 ms | 0.19 ms |
| **zstd 3** | 47,778 | 1.0 ms | 0.20 ms |
| zstd 9 | 44,720 | 4.2 ms | 0.19 ms |
| zstd 19 | 43,263 | 73 ms | 0.18 ms |
| zstd 3, columns cut in 4 (45 kB of input) | 65,605 | 1.1 ms | 0.26 ms |
| zstd 3, columns cut in 16 (11 kB of input) | 76,148 | 1.2 ms | 0.36 ms |

**Decision.** zstd 3, in chunks of 512 KiB of input. Chunk size matters more than the level. Higher levels save at most 9% and are
paid on the save path. Decoding is 6% of a replica's storm time, so LZ4 would save 3% of that for 49% more bytes. Larger chunks would
make reading one file decompress more of the others.

Once the merge no longer dominated rejoin time, level 9 became worthwhile for the text of long backlogs ([overlay.md](overlay.md)).

Larger chunks were measured later, as bytes and as the time to decode one chunk. `A1` is a real git history.

| Input for each chunk | 32 KiB | 128 KiB | **512 KiB** | 2 MiB | 8 MiB |
| --- | --- | --- | --- | --- | --- |
| Deep thread, MB | 7.67 | 5.47 | 2.92 | 1.25 | 0.77 |
| `A1`, kB | 259 | 222 | 212 | 208, in one chunk | |
| One chunk of the deep thread, ms | 0.04 | 0.09 | 0.20 | 0.54 | 1.26 |

On the real text, going beyond 512 KiB saves 2%. The generated workload repeats slices of two traces, which favours large chunks more than real text would.

**Immutable runs.** Joining keystrokes into longer runs after they are saved would shrink live histories, but then a duplicate could
overlap a known run partly, and neither a chunk's bytes nor a redaction's offsets would be stable. Runs stay as saved, and a repeated
header costs three to four bytes before compression.
