# Replacing a token took a node down

Script: replaced_token_takes_node_down. Found by a model that tested the operator's tools.

The manual's steps for replacing a generated token named no restart. The controllers read `tokens.toml` again, but a
node or an agent reads its token only when it starts. The node then counted as down, and the agent's snapshots failed.

The manual has the restart now; the programs are unchanged, so there is no new test. Reading the file again would not
avoid the outage, because the two files are installed on different machines and the old token ends with the first.
