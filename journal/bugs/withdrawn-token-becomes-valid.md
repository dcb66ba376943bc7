# A withdrawn token became valid again

Script: `withdrawn_token_becomes_valid`. Found by a model that tested the operator's tools.

**How it showed.** A compute host's token was withdrawn as the manual says. When another machine was added at the same address, a copy of the old token was
accepted again.

**Cause.** `keel cluster init` keeps every token file that exists, and the removed machine's directory was still in the output directory.

**Fix.** The command refuses, before it writes anything, if a listed machine has a token file whose hash the previous `tokens.toml` lacks. The error names both remedies.

Generating a new token silently was rejected. If one run omits running machines by mistake, the next would replace their tokens, and installing `tokens.toml` would
lock them all out. The command cannot tell that case from a new machine.

**Cost.** Reusing an address needs the deletion of one file. The script now stops at that refusal.

**Test.** `test_withdrawn_token_is_not_reused`.
