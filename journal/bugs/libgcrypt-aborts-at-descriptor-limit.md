# An agent at its descriptor limit aborted in libgcrypt

Found by a model that tested another fix at that limit.

**How it showed.** An agent that had no free descriptor when it got its first lease ended with `FATAL: error reading /proc/sys/crypto/fips_enabled in libgcrypt`.

**Cause.** The first `BlockCipher` initialized the library, which reads that file and aborts if it cannot.

**Fix.** `create_engine` initializes it, so the agent does so at its start, and the native API with its first context. It has no cost.

**Test.** `BlockCipherTest.FirstVolumeOfAnEngineNeedsNoFileDescriptor`.
