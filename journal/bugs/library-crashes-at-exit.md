# The library crashed its program at exit

Script: `library_crashes_at_exit`. Found by a model that tested the library.

**How it showed.** A program with a global `Volume` got SIGSEGV at exit, and kept its lease. So did one that exited without detaching, if a
destructor was slow.

**Cause.** OpenSSL registers its cleanup as an exit handler at its first use, so that ran before the destructors of earlier objects. The next
TLS connection got no context. Asio did not notice, because OpenSSL could not record an error either.

**Fix.** The library disables that handler when it is loaded. Doing so in `Client` would miss a program that uses OpenSSL first. If OpenSSL
was in use before a `dlopen`, a missing context is now an error. The library's remaining static objects, its patterns for URLs and units,
are never destroyed, because an exit handler may create a `Client`.

**Cost.** A program that links the library cannot replace OpenSSL's allocator, which OpenSSL allows only before its first use.

**Test.** `test_program_exits_with_an_attached_volume`.
