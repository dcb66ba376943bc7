# An attach returned the export of a renamed volume

Script: `attach_returns_renamed_volume`. Found by a model that tested the operator's commands.

**How it showed.** An attached volume was renamed, and another took its name. While no controller answered,
`keel volume attach` printed the URI of the first. `keel volume detach --force` would have disconnected its clients.

**Cause.** After any error, `resolve_name` used the name in the agent's record, which only an attach or a detach updates.

**Fix.** An attach and a TCP export need a controller's answer. A detach still uses the recorded name, but never
disconnects a client then, also with `--force`. Sending names with the grants would not suffice, because the rename may be
the last change before the controllers fail.

**Cost.** Without a controller, `keel volume attach` no longer prints the URI of an attached volume. The URI does not
change, and the export keeps serving.

**Test.** `test_recorded_name_selects_no_export_without_a_controller`.
