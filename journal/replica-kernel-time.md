# The kernel time of replicas and caches

**Problem.** In the cached `mixed` storm a machine runs eight replicas and one cache, and the kernel took nearly half of its CPU time. On the slowest machines that time bounds the p99.
This continues [replica-page-faults.md](replica-page-faults.md).

**Method.** Replica processes download the whole storm (seed 7101) from three local nodes through a cache, with a head view. The machine's load was 90 to 140 on 32 cores, and one
run's CPU time varies by 20%, so most changes are judged by the memory that they touch. Allocators were compared by replaying one replica's 1.9M allocations.

## Where it went

One of the storm's machines before these changes, in CPU milliseconds for all its processes:

| Thread | Total | First accesses to pages | The next largest |
| --- | --- | --- | --- |
| Replicas: main | 12,970 | 2,240 | The engine |
| Sync | 5,980 | 1,140 | Compressing the backlog 680, BLAKE3 530, copies 490, AES-GCM 270, CRC-32 200, reading sockets 140 |
| Prefault | 3,590 | 3,430 | |
| Head views | 850 | 700 | |
| Cache | 2,360 | 980 | Copying to sockets 320, zeroing their pages 150, wakeups 150, BLAKE3 80 |

**First accesses are a third of all, and four fifths of the replicas' kernel time.** System calls are not: a replica makes 13,000, of which 103 are fsyncs.

These virtual machines report each free 2 MiB page to the hypervisor, which takes it back. On the development machine a first access then costs 2.4 ms for each MB, against 0.14 for a huge
page that was just freed. Small pages cost 0.6 while the guest has fragments that were never reported. So only the number of touched bytes matters.

## The allocator

A replica's live heap peaked at 197 MiB, and its resident memory at 266 to 308. mimalloc dedicates each 32 MiB of an arena to small pages, to medium pages or to single buffers. The
download fills the third kind with queues, and the read frees those and allocates text pages of the second kind. It also rounds each buffer over 64 KiB up to a multiple of that.

| Replay on one thread, resident MiB | Near rejoin | After the confirming merge |
| --- | --- | --- |
| mimalloc; with the prefault | 198; 224 | 238; 264 |
| Without huge pages | 189 | 231 |
| With slices of 32 KiB; of 16 KiB | 172; 180 | 240; 264 |
| With chunks of 16 MiB | 174 | 242 |
| glibc for sizes over 64 KiB; from 8 KiB; for all | 182; 154; 148 | 263; 217; 203 |
| Best fit for sizes over 10 KiB: their extent; their live peak | 120; 117 | 166; 164 |

Best fit wastes 1%, and only 57,000 of the operations are that large, so two B-trees behind one lock suffice. First fit was no better. glibc was not taken because it gives its heap
huge pages only through an environment variable, and returns only that heap's end by itself.

## Each change's own gain

| Change | Before | After |
| --- | --- | --- |
| **The region:** a replica's peak MiB, three alternating runs, with the prefault | 275, 273, 266 | 241, 242, 242 |
| The same on a later commit, against no region and no prefault | 272, 270, 254 | 247, 248, 246 |
| A cache's MiB after one storm | 236, 230, 234 | 196, 196, 196 |
| `merge-input` of 3M deltas, seed 9, MiB: `mixed`; `typing` | 135; 63 | 125; 57 |
| With `--parallel`: MiB; median CPU ms | 297, 183; 843, 199 | 189, 98; 639, 157 |
| `cdg rpc` 40 s after a sync and a state hash of the storm, MiB, one run | 420 | 220 |
| `cdg status` of one file: CPU ms; MiB. Medians of 61 | 14.0; 30 | 14.2; 32 |
| **The prefault fills the region,** not a buffer that mimalloc then divides: MiB that it adds to the peak | 26 in the replay | 2 to 5 |
| **It runs at `SCHED_IDLE`,** not at nice 10, where it delayed the last announcements of backlogs from 0.7 to 1.1 s | Not measured alone | |
| **Reno on a cache's connections within its machine,** because BBR paces with timers. CPU ms of sender and receiver for 805 MB, in a C program | 418, 437 | 310, 263 |
| **One direct write for each commit,** not four of 1 MiB. MiB/s of eight writers in a script, mean of four runs on the storm's machines | 1,491 | 1,615 |

A replica's CPU time on the development machine did not change beyond the noise, because its recently freed pages are cheap there. At the storm machines' 3 ms for each MB, 30 MiB are 90 ms.

**The prefault alone,** before these changes, on 41 machines:

| Ready, s | Median | 90% | p99 | A replica's CPU time |
| --- | --- | --- | --- | --- |
| With it, two runs | 3.75, 3.64 | 4.08, 4.20 | 4.76, 5.64 | 2.7 |
| Without | 4.03 | 4.79 | 5.50 | 2.65 |
| Without it and without huge pages | 4.30 | 4.97 | 6.65 | 2.92 |

It gains about 0.35 s at the median, because cores are 50 to 90% idle from 0.3 to 1.5 s and fully busy afterwards. So it stays.

**The region on 41 machines** (384022d6, one run of each, with differently loaded nodes):

| | Peak MiB | A replica's CPU time: median; p99 | Ready: median; p99 | Rejoin |
| --- | --- | --- | --- | --- |
| Neither region nor prefault | 301 | 2.27; 3.00 | 3.38; 4.82 | 4.38; 5.26 |
| The region, without the replicas' prefault | 271 | 2.25; 3.11 | 3.86; 6.67 | 4.91; 7.21 |
| Both, and the caches' prefault below | 287 | 2.28; 3.18 | 4.15; 4.82 | 4.21; 5.01 |
| Both, without that | 277 | 2.14; 3.02 | 3.57; 4.71 | 4.54; 4.89 |

The region saves 30 MiB there too, and the prefault adds 6 to 16. **These runs show no gain in time:** the expected 4% is less than their variation.

## What failed

- **Two threads that fault in 16 MiB ahead of a cache's growth** (added in 647a0f25, and removed with this entry). With four local replicas, the connections' threads took 441, 411 and 458 ms
  instead of 529, 614 and 526, and the new ones 56 to 167. I expected first accesses to limit a connection between caches. On 41 machines the run without them was as fast.
- **Sending blocks without a copy.** For 805 MB over loopback with Reno, `sendfile` from a memfd took 121 to 164 ms and `vmsplice` 25 to 38, against 136 to 162 for `write`. But the
  receiver then took 294 to 523 instead of 127 to 155, probably because it copies from cold pages of 4 KiB. Not built.
- **A read buffer of 512 KiB** made a quarter of the system calls, and saved no time.
- **Fewer fsyncs and preallocation.** I expected them to limit the disk. On the storm's machines, which have ext4 without a journal, the old pattern wrote 1,491 MiB/s. It wrote 1,443 without the
  directory's fsync, 1,467 with `fallocate`, 1,610 with commits of 16 MiB and 1,671 with one fsync in all. Eight replicas keep the disk's queue filled, so no write was made asynchronous.
- **Commits of 16 MiB** would save 35 ms of kernel time for each replica, and touch 24 MiB more, which costs twice that. Not built.
- **`MADV_POPULATE_WRITE`** for the prefault holds the lock of the address space. A thread of idle priority could then block each `mmap` of the others, so it allocates and writes each page instead.
- I expected small pages to be cheaper, from their 0.6 ms here. On the storm's machines they were slower.

## What stands in the way

- **The live heap.** 160 to 190 MiB are live at rejoin, most of them text, queues and the index. With the cache's 186 MB, a machine spends about 5 CPU seconds on first accesses whatever the allocator does.
- **Small allocations** stay in mimalloc, where 40 MiB of them occupy 58, and are not prefaulted.
- **Passes over the bytes** take a replica 200 ms, of which one hash, one decryption, one checksum and the socket's copy need 130. A second CRC-32 and two copies remain: from the read buffer
  to the frame, and from there to the aligned buffer. Removing the second needs payloads that are padded in their file, and each erasure would then rewrite those gaps.
- **`cdg watch` gets no prefault,** because only the mergers know a storm's size, and a watcher does not ask them.
- The region's lock was measured only on a loaded machine, where few threads run at once.
- Fat LTO and one codegen unit are still not measured: an optimized build without LTO took 7 to 15 minutes under this load.
