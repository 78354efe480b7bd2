# Why `verify`, `get` and `put` were slow

A sorted result of about 500 MiB in 96 parts, from four sites 80 ms away. The host's load was 50 to 110 on 32 cores, so trust the client's CPU time more than the wall time.
Starting the command and checking a receipt take 1.3 s of either.

| | Before: s | core-s | After: s | core-s | Peer |
|---|---|---|---|---|---|
| `verify` | 5.6 to 11.2 | 6.0 to 6.3 | 1.4, 2.1 | 2.0, 2.1 | `sha256sum`: 1.5 to 2.9 s |
| `get` | 11.1 to 12.9 | 11.0 to 12.7 | 5.5 to 6.3 | 7.7 to 8.8 | `cp` and `sync`: 0.7 s |
| `put` of 110 MiB | 7.1 to 13.8 | 5.6 to 6.6 | 8.9, 9.0 | 6.6, 7.6 | |
| `verify` of a small result | 1.3 | 1.3 | 1.4 to 1.5 | 1.4 to 1.6 | |

## The compiler

The launchers allowed only the first compiler, which has no SHA-256 intrinsic: 105 MB/s against 1,070, on JDK 17 and 25 alike. The second column is from a prototype.

| Options | A bare start, core-s | 500 MiB on all cores, core-s |
|---|---|---|
| First compiler only | 0.50 | 5 (on one core) |
| The JVM's defaults | 0.72 | 0.7 to 4.8 on 32; 0.8 to 0.9 on 4 |
| Late thresholds for the second compiler | 0.54 | 26 to 70 on 32 |
| The same, but early for `SHA2::implCompress` alone | | 13 to 18 on 32 |
| The same, but early for `sun.security.provider`: **chosen** | | 0.6 to 0.8 on 4 |

Late thresholds alone looked fine on one thread, and made the real `verify` take 26 core-s. Probably the threads fight over the counters of profiled code.
Profiling still costs a small `verify` 0.15 s, so only the commands that hash get these options, and `submit` starts as before.

## The rest

- **Parts are hashed on all cores.** By itself that can save 0.5 s of this result's time, and 0.9 s for each GB.
- **A client's HTTP/2 window is 16 MiB.** gRPC renews it at half, so 4 MiB gave 25 to 50 MB/s from a site, which is just the speed that had been reported.
  It was not timed apart from the compiler. On a real link, Linux's `tcp_rmem` and `tcp_wmem` must allow as much.
- **A young generation of 32 MB** gained nothing: 5.6 and 6.3 s against 5.7.
- **`put` gained nothing at this size.** Its network threads wait in 95% of their samples: a site's window is still 4 MiB. Each upload is charged its
  window against the site's memory for clients, so a wider one would let fewer in. Only its first step, hashing the folder, uses the intrinsic now.
- **`get` is not at its roofline.** It takes 6 core-s beyond its start, where the hash needs 0.5. A profile shows TLS and `ByteString`'s copies, and no one large cause.
