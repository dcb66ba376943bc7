# A second compute host cuts off the first host's library programs

Found by a model that tested upgrades (`second_host_cuts_off_library`).

**Symptom.** A cluster from 0.1.0 has one compute host, which is listed by its address. After a second host is added, the first host's
running library programs get no grants, so a drain waits for ever, and `keel host release` skips them.

**Cause.** A single host's token has no `host_name`, so the library named its holder after the system's host name. With a second host,
`imply_host_names` limits the token to the host in its name, and the holder is on no such host.

**Fix.** For a host token without `host_name`, the library takes the host from a name of the form `host@HOST`, as controllers later do.

**Cost.** A program that uses a copy of that token on another machine counts as attached on HOST, as it already did with two hosts.

**Not changed.** With two hosts (`--two-hosts`), a program that the upgrade stops needs `keel volume assign` before it attaches again.
The error names that command.

**Test.** `test_program_belongs_to_the_host_that_its_unlimited_token_names`.
