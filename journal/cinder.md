# The Cinder driver

## The problem

`initialize_connection` runs on Cinder's machine, and must return something that stock Nova can open on another one.
A Keel export lives in that other machine's agent, whose control socket is local, and its NQN is a [secret](nvme.md#the-secret).
The options were compared by reading os-brick 6.1.0, Nova 26.2.2 and Cinder 21.3.1. Only the chosen ones were built.

## What Nova gets

The plan was os-brick's NVMe-oF connector. It has one `target_nqn`, which it passes to `nvme connect`, and then compares with
`subsysnqn` in sysfs to find the controller. Keel's two NQNs differ on purpose.

| Option | Result |
|---|---|
| `nvmeof` with the secret NQN | It connects, and then finds no controller. The secret would also be in the databases of Cinder and Nova, and in the attachment that the volume's owner can read |
| `nvmeof` with `public_nqn`, on a host that has already mapped the volume | os-brick adopts the live controller. But a hard reboot or a stop and start disconnects and connects without a call to Cinder, and the public NQN cannot connect |
| The agent also admits the public NQN from local root | It would work, with online growth. But any container with root and the host's network could then open every export |
| Exports in the agent of Cinder's machine, over the network | No call to the compute host, but all I/O passes one machine, unencrypted |
| `local`, with the path from `keel volume map --persistent` | **Chosen.** Nova only puts the path in the domain's XML. The secret stays on its host, the mapping survives a reboot, and no C++ changed |

The price is online growth. The host's device grows, but Nova's driver for `local` has no `extend_volume`, so the instance would not
see it. The driver reports `online_extend_support=False`. Live migration fails with every option, because an NVMe export has no standby.
Both need a volume driver in Nova, which should then use vhost-user-blk.

## How the host learns of it

| Option | Result |
|---|---|
| A TCP port for the agent's control API | A new listener on every hypervisor, with certificates to issue and renew |
| A service on the host that maps what is assigned to it | No new credential, but a host's token cannot report that the device exists, or why it does not. Nova does not wait for a local path |
| SSH with a forced command | **Chosen.** It is synchronous, returns the error, and is a script of 17 lines |

Any user of Cinder's API can write a connector, so the driver passes `ssh` only the name of a host that has a token.
Fencing is that of [the CSI driver](csi.md#fencing): a host never forces a map, and the driver revokes the attachment of one that it cannot reach.

The driver runs `keel --json` instead of calling the HTTP API, which would need the retries, request identifiers and attempt headers again in Python.
The price is a process for each call, and that a missing object is recognized by its message. A test pins that a missing tenant is not taken for one.

## Tests

Cinder's compliance test is `issubclass(driver, VolumeDriverCore)`, whose hook compares the members that `inspect.ismethod` finds.
In Python 3 those are only class methods, so it checks none of the driver's operations. A further test binds each signature of the interface.

The operations run through Cinder's own volume manager and os-brick, on a real cluster with two agents. Two parts are stand-ins there: `ssh`, and
the kernel's initiator, for which a script copies the first 128 KiB between a file and the NVMe export. The installation test runs the forced
command with Linux's initiator. [A trial of the guide](guides-trial.md) had Cinder's API and scheduler, OpenSSH and Linux's initiator. **Nova has not been run.**

## Wrong guesses

- Free space was first the unbooked bytes divided by two copies. A volume of 20 GiB then took 30, because witnesses book room for a takeover.
  That room is shared in large clusters, so the driver divides by the worst case and reports a lower bound.
- An image copy failed with `EBADF`, which looked like a descriptor that eventlet had closed twice. `strace` showed a read of descriptor 1:
  Cinder's fake image service returns a mock as its cached file's path, and `open` converts a mock to 1.
