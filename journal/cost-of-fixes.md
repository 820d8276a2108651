# What the fixes after 0.3 cost

7acc18d and 468a326 ran alternately, three times each, on an otherwise idle machine with 32 AMD EPYC cores. Nothing was tuned.

```sh
scripts/benchmark-worktree --files 5000
cdg-bench storm --scale 0.1 --replicas 300 --deltas 5000
```

| Milliseconds, range of the three runs | 7acc18d | 468a326 |
| --- | --- | --- |
| `Edit` hook, median | 8.9 to 9.8 | 14.5 to 14.8 |
| `Edit` hook, p99 | 13.4 to 14.7 | 24.2 to 27.0 |
| `Bash` hook, median | 17.4 to 18.6 | 23.7 to 25.2 |
| Prompt hook, median | 17.1 to 18.4 | 22.4 to 23.1 |
| First hook in a worktree, median | 29 to 36 | 52 to 53 |
| `cdg fork`, median | 470 to 495 | 515 to 553 |
| `cdg merge`, median | 126 to 130 | 130 to 143 |
| Storm, rejoin p99 | 2,118 to 4,583 | 2,038 to 2,139 |
| Storm, acknowledged p99 | 189 to 807 | 190 to 413 |

All 300 state hashes were equal in every storm. A hook now fsyncs its event before any other work, and each file that it has read;
their shares were not measured separately.

## At c960363

The same method, on another day.

| Milliseconds, range of the three runs | 7acc18d | c960363 |
| --- | --- | --- |
| `Edit` hook, median | 9.3 to 12.7 | 15.9 to 19.5 |
| `Edit` hook, p99 | 15.1 to 17.6 | 27.9 to 33.5 |
| `Bash` hook, median | 17.6 to 23.3 | 27.7 to 32.6 |
| Prompt hook, median | 17.2 to 23.1 | 26.2 to 31.6 |
| First hook in a worktree, median | 30 to 39 | 57 to 61 |
| `cdg fork`, median | 461 to 606 | 570 to 610 |
| `cdg merge`, median | 124 to 160 | 143 to 169 |
| `cdg status`, median | 60 to 66 | 75 to 100 |
| `cdg blame` after 300 calls | 1,273 to 1,524 | 1,800 to 2,098 |
| Storm, rejoin p99 | 2,265 to 3,877 | 2,300 to 2,669 |
| Storm, acknowledged p99 | 273 to 888 | 434 to 544 |

All 300 state hashes were equal in every storm.

## At b8795dd

The same method, with the storm and these commands:

```sh
cdg-bench deep-thread --samples 10 --offline
scripts/benchmark-fleet --node-cores 6 --workers 4 --connect-s 12 --warm-up-s 3 --duration-s 6
```

| Range of the three runs | 7acc18d | b8795dd |
| --- | --- | --- |
| Open a version 2M deltas back, median, ms | 34 to 36 | 34 to 47 |
| The same without snapshots | 111 to 114 | 110 to 155 |
| Fleet at 1.25M deltas/s, acknowledged p50, ms | 7.5 to 9.2 | 8.3 to 11.0 |
| Fleet, acknowledged p99, ms | 16 to 21 | 27 to 35 |
| Fleet, node CPU for each upload, µs | 93 to 103 | 93 to 100 |
| Fleet, peak memory of a node, MiB | 565 to 603 | 604 to 636 |
| Storm, rejoin p99, ms | 2,199 to 4,225 | 1,960 to 2,141 |
| Storm, acknowledged p99, ms | 251 to 861 | 190 to 523 |

All 300 state hashes were equal in every storm. The cause of the fleet's higher p99 was not investigated.

## At c84bd6f0

The first method. The storm's times were not kept; all 300 state hashes were equal in every run.

| Milliseconds, range of the three runs | 7acc18d | c84bd6f0 |
| --- | --- | --- |
| `Edit` hook, median | 8.1 to 10.8 | 18.9 to 21.4 |
| `Edit` hook, p99 | 11.7 to 15.0 | 31.3 to 34.7 |
| `Bash` hook, median | 15.7 to 20.3 | 30.5 to 34.1 |
| Prompt hook, median | 15.3 to 19.6 | 30.3 to 33.0 |
| First hook in a worktree, median | 27 to 37 | 48 to 86 |
| `cdg fork`, median | 469 to 580 | 553 to 634 |
| `cdg merge`, median | 132 to 143 | 135 to 167 |
| `cdg status`, median | 48 to 71 | 74 to 85 |
| `cdg blame` after 300 calls | 1,246 to 1,325 | 1,607 to 2,663 |

## At 4c5ae54a

The first method, without the storm.

| Milliseconds, range of the three runs | 7acc18d | 4c5ae54a |
| --- | --- | --- |
| `Edit` hook, median | 9.7 to 12.3 | 16.2 to 21.5 |
| `Edit` hook, p99 | 13.5 to 16.4 | 26.4 to 37.2 |
| `Bash` hook, median | 19.3 to 22.7 | 28.2 to 35.9 |
| Prompt hook, median | 18.3 to 22.2 | 26.5 to 35.0 |
| First hook in a worktree, median | 34 to 39 | 70 to 87 |
| `cdg fork`, median | 521 to 562 | 527 to 657 |
| `cdg merge`, median | 126 to 140 | 133 to 168 |
| `cdg status`, median | 67 to 71 | 80 to 91 |
| `cdg blame` after 300 calls | 1,100 to 1,374 | 1,476 to 2,281 |
