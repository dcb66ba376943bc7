# A host's release missed the programs that use the library

Script: `host_release_misses_library`. Found by a model that tested the operator's tools.

**How it showed.** On a host that `machines` lists by its address, `keel host show` and `host release` omitted a program's volume, and `volume unassign` accepted it
while it was attached. The revoked, released and unassigned host kept writing, and the unassigned holder stalled a drain.

**Cause.** Controllers take a lease's host from its holder's name. The library formed that from the system's host name, but tokens, assignments and agents use the name
in `machines`. No test ran a program with a token that is limited to one host.

**Fix.** Before its first attach, a client asks for its token's `host_name`. Its holder is then `pid-PID.SYSTEM_NAME@HOST_NAME`. The system's name stays in it, because the
containers of one host may have the same process identifiers. With an unlimited token, or if both names are equal, the holder is as before.

Storing the token's host with the lease was rejected: the standby, the claims and the effect log would each need the field, and they all have the holder's name already.

**Cost.** One more call for a client's first attach. No format changes. A lease that an earlier release has taken keeps its name until the program attaches again, and
`keel host release` accepts that name as before.

**Test.** `test_program_belongs_to_the_host_of_its_token`.
