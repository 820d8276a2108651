# The cost of a live upload

With 50,000 connections and 1.25M deltas/s, the acknowledgement p99 rose from 14 ms in format 1 to between 0.8 and 3.4 s.
Everything below was measured on a saturated machine, where both versions have a high p99, so the cause is not proven.

| Guess | Finding |
| --- | --- |
| Sessions stay relayed until traffic starts | Not seen. With 50,000 clients that connected over 30 s, the nodes had 50,005 connections about 4 s later, and had refused none. |
| The index worker, or handovers | In that run each worker used under 1 s of CPU, and no leader changed under traffic. |
| CPU for each upload | At 6,000 uploads/s, the load generator took 17 to 26% more `perf` samples than in format 1, and the node thread 14 to 20% more (four runs, side by side). Either can saturate at the full rate. |

The client decoded, joined and compressed again every save above the stream encoding's size. It now sends a single stored
chunk as it is, and the host joins it later. That cut its samples in zstd from 943 and 948 to 586 and 626; format 1 has 527
and 505. A first attempt still encoded chunks with a few joinable runs again, and gained nothing, because every streamed
message has some.

The node thread collects changed threads in a hash map in place of an ordered one, whose searches were about 4% of its
samples. That change was not measured by itself.
