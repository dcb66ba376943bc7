# An agent that served nothing counted as healthy

Script: `unresumed_export_counts_as_healthy`. Found by a model that tested the operator's procedures.

**How it showed.** An agent restarted with a wrong controller address. Writes waited, `keel cluster status --wait-healthy`
passed on that host, and no alert was active. A rolling restart would have continued to every host.

**Cause.** The local check and the alert looked only for fenced exports, and the controllers keep a silent holder's last
report. The check also ignored every error of the agent, and an agent without a controller cannot verify the caller's token.
So a check of the state alone would have passed too.

**Fix.** The wait fails for an export that is attaching, and if the agent answers that it reaches no controller. For that
answer to arrive in time, a listing asks each controller only once. The alert `KeelVolumeAttaching` fires after a minute.

**Failed attempt.** The wait at first also failed if the agent did not answer. That broke the wait for the repair of a paused
holder's volume, on that holder's host. `KeelDaemonDown` covers such an agent.

**Tests.** `test_agent_that_reaches_no_controller_fails_the_wait`, and `alert_tests.yml`.
