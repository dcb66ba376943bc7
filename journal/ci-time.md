# The duration of CI

The problem: `.ci/run` took 23 minutes on 32 idle cores with a cold cache, and the aim is 15. It is bound by CPU time, not by waiting.
All figures are CPU seconds of single runs on a busy Xeon at 2.8 GHz.

| File | Parsing | `-O2` | ASan and UBSan | The same with `-Og` | TSan | clang-tidy | Without its analyzer |
|---|---|---|---|---|---|---|---|
| `shard/pull_request.cc` | 4.4 | 5.7 | 8.2 | 7.8 | 6.2 | 30.5 | 12.7 |
| `routes/snapshot_api.cc` | 5.5 | 7.4 | 11.3 | 8.2 | 7.9 | 20.2 | 19.4 |
| `vhost/session_test.cc` | 5.3 | 10.4 | 20.1 | 13.7 | 9.2 | 83.3 | 14.7 |
| `controller_logic/snapshots_test.cc` | 10.7 | 33.9 | 95.8 | 63.2 | 30.3 | 66.0 | 30.5 |

So clang-tidy costs about as much as all three builds together. The 494 cluster tests take 1,870 s one after another, without sanitizers.

| Option | Gain | Result |
|---|---|---|
| The analyzer does not inline templates in `tests/` | 67 s to 6 s, and 53 s to 14 s, for the two test files; 130 files use GoogleTest | Kept. With a null dereference planted at the end of each of their 40 tests, it found 4 instead of 1 |
| `-Wreserved-identifier` instead of `bugprone-reserved-identifier` | 2.3 to 2.5 s of each file's 15 s of matching | Kept. It reports a planted variable and a planted macro |
| Precompiled library headers in GCC's sanitizer builds | 6.0 s to 4.1 s, 7.7 s to 4.7 s, 3.2 s to 1.5 s and 0.9 s to 0.8 s, for four files with TSan | Kept. The ordinary build has none, so it still finds a missing `#include` |
| The TSan build omits six test programs that start no thread | They took 1,190 of the 1,420 s of its unit tests, and about 700 s to compile | Kept. The other two builds run them |
| Half of the jobs for the ASan stage instead of a third | Not measured. Its build takes twice as long as the others | Kept |
| `-Og` with sanitizers | Up to a third of the compile time | Not taken: slower daemons bring the tests nearer to their timeouts |
| One translation unit for each directory | Not measured | Not tried: names in anonymous namespaces would collide |
| The longest tests first | At most about a minute: the longest cluster test takes 67 s, and starts in the first half | Not taken |

The sum of these gains is an estimated 11,000 of 33,000 CPU seconds. The whole run was not timed again with these changes.
