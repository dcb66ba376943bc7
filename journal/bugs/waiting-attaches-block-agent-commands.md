# Waiting attaches blocked every command of the agent

Script: `waiting_attaches_block_agent_commands`. Found by a model that tested the agent.

**How it showed.** With 32 attaches waiting for nodes that were down, the detach of an available volume took 57 s.

**Cause.** The control socket had 32 threads, and an attach keeps one while it waits for the nodes.

**Fix.** Threads start on demand, up to the number of attachments. Only the part of an attach that calls the controllers is
still limited to 32 at once.

**Cost.** One thread for each waiting attach.

**Test.** `test_attaches_that_wait_for_their_nodes_delay_no_detach`.
