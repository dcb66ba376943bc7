"""A QEMU guest runs a cluster of its own, and uses it through Linux's NVMe/TCP initiator."""

import json

import pytest

from guest_cluster import ADMIN_KEEL, create_volume, run_machine
from harness import MIB

# Emulation is slow, and the first test also downloads the guest's packages.
pytestmark = pytest.mark.timeout(1500)

MOUNT_POINT = "/var/lib/postgresql/15/orders"
AS_NOBODY = "setpriv --reuid nobody --regid nogroup --clear-groups"
# Debian's wrappers of the clients are Perl programs, which start slowly in an emulator.
POSTGRES_ENVIRONMENT = """
    export PATH=/usr/lib/postgresql/15/bin:$PATH PGPORT=5433
    cd /
    as_postgres() { setpriv --reuid postgres --regid postgres --init-groups "$@"; }"""

# It appends a line to /root/rounds for each 20 transactions.
PGBENCH_SCRIPT = POSTGRES_ENVIRONMENT + """
    until [[ -e /run/stop ]]; do
      as_postgres pgbench --no-vacuum --client 2 --transactions 10 > /dev/null
      echo >> /root/rounds
    done"""

# The second round has begun after the call.
WAIT_FOR_TRANSACTIONS = """
    count=$(wc -l < /root/rounds)
    until (($(wc -l < /root/rounds) >= count + 2)); do [[ -e /proc/{pid}/exe ]]; sleep 0.5; done"""


@pytest.fixture(scope="module")
def machine(tmp_path_factory):
    with run_machine(tmp_path_factory.mktemp("nvme-guest")) as machine:
        yield machine


@pytest.fixture(autouse=True)
def print_journal(machine):
    yield
    machine.print_journal()


def map_volume(machine, name, flags=""):
    return machine.run_script(f"keel volume map {name} {flags}").strip()


def test_mapped_device_has_the_documented_properties(machine):
    create_volume(machine, "disk", "--size 64MiB --stripes 3")
    path = map_volume(machine, "disk")
    mapping = json.loads(map_volume(machine, "disk", "--json"))
    assert path == mapping["path"] and path.startswith("/dev/disk/by-id/nvme-Keel_")
    machine.run_script(f"""
        queue=/sys/block/$(basename {mapping["device"]})/queue
        [[ $(blockdev --getsize64 --getss --getpbsz {path} | xargs) == '{64 * MIB} 512 4096' ]]
        [[ $(< $queue/write_cache) == 'write through' ]]
        for command in blkdiscard 'blkdiscard --zeroout' 'fallocate --punch-hole'; do
          dd if=/vmlinuz of={path} bs=1M count=2 oflag=direct
          $command --offset 512 --length 1MiB {path}
          dd if={path} of=/run/data bs=1M count=2 iflag=direct
          cmp --bytes 512 /vmlinuz /run/data
          cmp --ignore-initial 512 --bytes 1M /dev/zero /run/data
          cmp --ignore-initial 1049088 --bytes 1000K /vmlinuz /run/data
        done
        nvme flush {path} --namespace-id 1
        nvme smart-log {path}
        nvme list | grep Keel

        {ADMIN_KEEL} snapshot create disk@first
        snapshot=$(keel volume map disk@first)
        [[ $(blockdev --getro $snapshot) == 1 ]]
        cmp --bytes 2M /run/data $snapshot
        [[ $(keel volume map disk@first --persistent 2>&1) == *'but not persistently'* ]]
        keel volume unmap disk@first
        keel volume unmap disk
        [[ ! -e {mapping["device"]} && -z $(ls /sys/class/nvme) ]]""")


def test_nvme_connect_has_several_queues_and_no_user_learns_the_secret(machine):
    create_volume(machine, "manual", "--size 16MiB")
    attachment = json.loads(machine.run_script("keel volume attach manual --nvme --json"))
    device = f"/dev/disk/by-id/nvme-Keel_{attachment['serial_number']}"
    search = f"grep -rqs --devices=skip {attachment['nvme']['nqn']}"
    machine.run_script(f"""
        modprobe nvme-tcp
        # With one CPU, only queues of different kinds make several.
        nvme connect $(keel volume attach manual --nvme) --hdr-digest --data-digest \\
          --nr-write-queues 1 --nr-poll-queues 1
        udevadm wait {device}
        [[ $(cat /sys/class/nvme/*/queue_count) == 4 ]]
        dd if=/vmlinuz of={device} bs=1M count=2 oflag=direct
        dd if={device} bs=1M count=2 iflag=direct | cmp --bytes 2M - /vmlinuz

        [[ $(cat /sys/class/nvme/*/subsysnqn) == {attachment['nvme']['public_nqn']} ]]
        {search} /var/lib/keel
        if {AS_NOBODY} {search} /sys/devices/virtual/nvme* /run /var/lib/keel /etc/keel ||
          journalctl --identifier=keel --identifier=kernel | {search} -; then exit 1; fi
        keel volume unmap manual""")


def test_device_fails_after_a_forced_detach_and_when_fenced(machine):
    create_volume(machine, "ended", "--size 16MiB")
    machine.run_script(f"""
        path=$(keel volume map ended)
        exec 3> $path
        [[ $(keel volume detach ended 2>&1) == *'use `keel volume unmap`'* ]]
        keel volume detach ended --force
        if dd if=/dev/zero oflag=direct bs=4k count=1 >&3; then exit 1; fi

        [[ $(keel volume map ended) == $path ]]
        dd if=/vmlinuz of=$path bs=4k count=1 oflag=direct
        {ADMIN_KEEL} host release 127.0.0.1
        while dd if=$path of=/dev/null iflag=direct bs=4k count=1; do sleep 0.5; done
        [[ $(dd if=/dev/zero of=$path bs=4k count=1 oflag=direct 2>&1) == *'Input/output error'* ]]

        [[ $(keel volume map ended) == $path ]]
        cmp --bytes 4096 /vmlinuz $path
        keel volume unmap ended""")


def test_io_and_map_fail_on_a_host_that_another_one_has_replaced(machine):
    create_volume(machine, "replaced", "--size 16MiB")
    machine.run_script("""
        path=$(keel volume map replaced)
        dd if=/vmlinuz of=$path bs=4k count=1 oflag=direct
        first=$(ls /sys/class/nvme)
        nvme connect $(keel volume attach replaced --nvme) --hostnqn nqn.2014-08.org.example:second
        nvme disconnect --device $(ls /sys/class/nvme | grep -vx $first)
        [[ $(keel volume map replaced --force 2>&1) == *'has replaced this one'* ]]
        [[ $(dd if=$path of=/dev/null bs=4k count=1 iflag=direct 2>&1) == *'Input/output error'* ]]
        [[ $(dd if=/dev/zero of=$path bs=4k count=1 oflag=direct 2>&1) == *'Input/output error'* ]]
        nvme disconnect --device $first
        [[ $(keel volume map replaced 2>&1) == *'has replaced this one'* ]]
        [[ -z $(ls /sys/class/nvme) ]]

        keel volume detach replaced --force
        cmp --bytes 4096 /vmlinuz $(keel volume map replaced)
        keel volume unmap replaced""")


def test_command_of_the_cinder_driver_maps_and_unmaps(machine):
    create_volume(machine, "volume-1", "--size 16MiB")
    machine.run_script("""
        request() { SSH_ORIGINAL_COMMAND=$* /usr/share/keel/cinder-host default; }
        path=$(request map volume-1)
        [[ $path == /dev/disk/by-id/nvme-Keel_* && -b $path && $(request map volume-1) == $path ]]
        systemctl is-enabled keel-map@${path##*_}
        request unmap volume-1
        [[ -z $(ls /sys/class/nvme; ls /etc/keel/mappings) ]]""")


def test_postgres_runs_through_faults_growth_and_a_reboot(machine):
    create_volume(machine, "orders", "--size 160MiB --stripes 3")
    # The steps of docs/guide/block-devices.md.
    device = map_volume(machine, "orders", "--persistent")
    machine.run_script(POSTGRES_ENVIRONMENT + f"""
        dmesg --clear
        mkfs.ext4 -q -E assume_storage_prezeroed=1 {device}
        echo "{device} {MOUNT_POINT} ext4 _netdev,x-systemd.device-timeout=0" >> /etc/fstab
        systemctl daemon-reload
        systemctl start {MOUNT_POINT}
        pg_createcluster 15 orders --datadir {MOUNT_POINT}/data --port $PGPORT -o ssl=off \\
          -- --data-checksums --wal-segsize=1
        systemctl start postgresql@15-orders
        as_postgres pgbench --initialize --init-steps dtGp
        touch /root/rounds
        [[ $(keel volume unmap orders 2>&1) == *'is mounted'* ]]""")

    pid = machine.guest.start_script(PGBENCH_SCRIPT)
    for fault in ("systemctl restart keel-agent",
                  "systemctl kill --signal=KILL keel-agent",
                  "systemctl kill --signal=KILL keel-node",
                  f"""{ADMIN_KEEL} cluster status --wait-healthy 150
                      {ADMIN_KEEL} volume resize orders --size 256MiB
                      until (($(blockdev --getsize64 {device}) == 256 << 20)); do sleep 0.2; done
                      resize2fs {device}
                      fstrim {MOUNT_POINT}""",
                  "touch /run/stop"):
        machine.run_script(WAIT_FOR_TRANSACTIONS.format(pid=pid) + "\n" + fault)
    machine.guest.wait_for_script(pid)
    kernel_log = machine.run_script("dmesg")
    assert kernel_log.count("Successfully reconnected") >= 2
    assert "rescanning namespaces" in kernel_log
    assert "I/O error" not in kernel_log and "EXT4-fs error" not in kernel_log

    machine.run_script(f"{ADMIN_KEEL} cluster status --wait-healthy 150")
    machine.reboot()
    machine.run_script(POSTGRES_ENVIRONMENT + f"""
        [[ $(journalctl --boot=-1 --identifier=keel | grep detached | tail -1) == *orders* ]]
        findmnt {MOUNT_POINT}
        systemctl start postgresql@15-orders
        [[ $(as_postgres psql -Atc 'select count(*) from pgbench_history') \\
          == $((20 * $(wc -l < /root/rounds))) ]]
        systemctl stop postgresql@15-orders
        as_postgres pg_checksums --check {MOUNT_POINT}/data
        umount {MOUNT_POINT}
        e2fsck -f -n {device}
        keel volume unmap orders
        [[ -z $(ls /etc/keel/mappings; systemctl list-units --quiet 'keel-map@*') ]]
        sed -i /nvme-Keel/d /etc/fstab""")
