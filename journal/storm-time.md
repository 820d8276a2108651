# Where the storm's time goes

## Question for many machines

One 32-core machine cannot hold 300 `mixed` replicas (57 GB of stores and 90 GiB of memory), and loopback has no egress limit. At full size, with one core
for each replica: which resource bounds each phase, how long is the tail, and why are the last machines last? The smallest cluster that answers this is that of the
target: three nodes and 38 machines, all with 8 cores.
