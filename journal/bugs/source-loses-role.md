# The roles of a live migration were lost or reversed

Scripts: source_loses_role, standby_detach_not_repeatable, standby_of_own_lease_hangs,
return_migration_keeps_roles_reversed, detach_not_repeatable_after_repair. Found by models that tested migration and the
agent.

## How it showed

| Trigger | Result |
|---|---|
| The source's agent restarts twice in standby, without recording the first answer | It became a destination, and waited without limit when the real one failed |
| The detach of a standby is repeated after it reached no controller | "Not attached through this agent", and the standby stayed |
| A failed detach is repeated after a repair has taken the lease | The same error, and the attachment stayed |
| `attach --standby` on a host that still has the lease without an export | It became its own standby, and no request completed |
| `attach --standby` on the source of the last migration, without the detach | It stayed the source. The running host could not take the lease back, and could be fenced by it |

## Cause

The API did not give a standby's `attach_epoch`. An agent that had lost its record could therefore neither resume nor
detach its standby, and asked for a new one instead, which is always a destination. No check compared the two holders.

## Fix

A volume's description has `standby_attach_epoch` and `source_holder`. The agent resumes or detaches whichever
attachment has its name, by that epoch, so a repair's lease or the other host's is never ended by mistake.

The controller refuses a standby for the holder itself, and the agent then resumes its lease. `attach --standby` on a
source is refused, and asks for the detach. Swapping the roles instead would be a guess: the command may be a mistake
while the guest still runs there.

## Cost

A migration back needs the detach that the guide has as its last step.

## Tests

`test_source_keeps_its_role_if_its_restart_was_not_recorded`, `test_detach_ends_a_standby_that_has_no_export`,
`test_standby_attach_resumes_the_hosts_own_lease`, `test_migration_back_needs_the_detach`, and
`AttachmentsTest.HostIsNeitherItsOwnStandbyNorTheDestinationOfItsOwnMigration`.
