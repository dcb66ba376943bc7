# A forced attach changed a standby's protocol

Script: `forced_attach_changes_standby_protocol`. Found by a model that tested live migration.

**How it showed.** On a host in standby with `--vhost`, `keel volume attach --force` removed the guest's socket and printed
an NBD URI.

**Cause.** The protocol was compared only if the existing attachment was going to be kept.

**Fix.** It is compared for every attachment that is still valid. There is no cost.

**Test.** `test_forced_attach_keeps_the_protocol`.
