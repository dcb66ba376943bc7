# A hidden former client cannot attach again

Script: hidden_client_cannot_attach_again. Found by a model that tested the check for former clients.

A program that was disconnected by force may run the next attach itself. The agent recognizes that by following the
caller's parents. The packaged service cannot see other users' processes, so it finds no parent, and refuses the attach.
Before the check counted hidden clients at all, it was accepted.

The command now sends the identifiers of its ancestors, which gives it nothing that `--allow-reconnect` does not. It has
no cost. The test is `test_agent_needs_no_access_to_the_callers_ancestors`.
