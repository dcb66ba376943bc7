# Parallel tests built the same guest image at once

Found by a model that ran the guest tests with five workers in a new build directory, where one ended with an error in its setup.

**Cause.** `bootstrap_image` checked its stamp file and built the image without a lock. Each worker built it, and the later ones rewrote `root.raw`, the kernel and the initial RAM disk
while the first one's test read them. The error's message was not kept, so that this race caused it is unconfirmed.

**Fix.** A file lock covers the check and the build.

**Test.** None in the suite, because it is the suite's own setup. With a build that only sleeps, four processes built the image four times without the lock and once with it.
