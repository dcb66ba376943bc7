# A controller could not load its records from an older etcd

large_page_blocks_controller_start, found by a model that tested the control plane with etcd 3.4.16.

**How it showed.** With 1,000 volumes of 32 stripes, a restarted controller answered 503 for ever: "received message
larger than max". etcd 3.4.23 is not affected.

**Cause.** The cache and the backup read pages of 1,000 keys, and that version's JSON gateway refuses a reply above
4 MiB. A watch that caught up with many revisions would have got the same error for the same revisions again and again.

**Fix.** That error halves the page, and makes a watch reload the cache. Fixed pages for records of 20 KiB were
rejected: etcd counts all remaining keys for each page, so every load would pay for the older version.

**Cost.** Up to three refused reads in each load, on such versions only.

**Tests.** `tests/unit/controller/etcd_client_test.cc` puts a gateway with a limit before etcd. The watch's error was
tested with that gateway only.
