# Node memory during large uploads

Twenty concurrent uploads of 60 MiB aborted nodes that had a data limit (`RLIMIT_DATA`) of 1 GiB.

A counting allocator in a debug build showed that live buffers of 16 KiB or more peaked at 397 to
414 MiB, while the mappings reached about 970 MiB. mimalloc never unmaps an arena, and pieces of
256 KiB, log records and buffers of 45 to 60 MiB fragment its arenas. Concurrent validation was a
wrong guess: only one large job runs at a time.

Release builds, three nodes on one loaded machine:

| Option | Result | Peak RSS | Peak mappings |
| --- | --- | --- | --- |
| No change | Nodes abort | 784 MiB | 1,005 MiB |
| mimalloc objects over 8 MiB outside arenas | Two nodes abort | 682 MiB on the third | 997 MiB |
| The same over 2 MiB | No abort | 779 MiB | 1,007 MiB |
| A budget for large buffers | No abort | 543 MiB | 716 MiB |
| A budget for large buffers, and a follower limit | No abort | 569 MiB | 665 MiB |

The first design kept up to 96 MiB of buffers between 128 KiB and 6 MiB in mimalloc, and mapped every
other large buffer separately. Caches soon held those 96 MiB, so each packet and each decoded chunk
was then mapped and unmapped: page faults and `munmap` were 18% of a host's samples while it decoded.
Now all large buffers are mapped, in four size classes for each doubling, and the 64 MiB that were freed
last are reused. Page faults are 3% of the samples of the decoding threads in a storm.

A follower also refuses entries while more than 48 MiB of its log is unsynced, instead of 256 MiB,
because each such entry is in memory up to four times. This gains nothing in the table above; it
bounds the memory of a follower whose disk is slow.

With three such clusters on one disk at once, no node aborted and the peak RSS was 623 MiB, but 13
to 18 of each cluster's 20 uploads exceeded their timeout of 40 s.
