"""A QEMU guest on vhost-user-blk runs fio with verification and PostgreSQL through faults.

KEEL_MIGRATION_COUNT sets the number of live migrations.
"""

import os
import re
import shlex
import signal
import sys
import tempfile
from pathlib import Path

import pytest

from database_guest import (
    IMAGE_DIRECTORY, build_image, format_kernel_arguments, run_virtual_machine)
from guest import ACCELERATOR, IMAGE_SIZE, REPOSITORY
from harness import KEEL_BINARY, MIB, run_command, wait_until

sys.path.append(str(REPOSITORY / "bench"))
from service_manager import run_service  # noqa: E402

# Emulation is slow, and the first test also downloads the guest's packages.
pytestmark = pytest.mark.timeout(1200)

MANUAL = (REPOSITORY / "docs/guide/clients.md").read_text()
VOLUME_NAMES = ("root", "scratch")
MIGRATION_COUNT = int(os.environ.get("KEEL_MIGRATION_COUNT", 2))

DEVICE_SCRIPT = """
    [[ $(ls /sys/block/vdb/mq | xargs) == '0 1' ]]
    [[ $(< /sys/block/vdb/queue/write_cache) == 'write through' ]]
    [[ $(blockdev --getpbsz /dev/vdb) == 4096 ]]
    [[ $(< /sys/block/vdb/serial) =~ ^[0-9a-f]{16}$ ]]
    for command in blkdiscard 'blkdiscard --zeroout' 'fallocate --punch-hole'; do
      dd if=/vmlinuz of=/dev/vdb bs=1M count=2 oflag=direct
      $command --offset 512 --length 1MiB /dev/vdb
      dd if=/dev/vdb of=/run/data bs=1M count=2 iflag=direct
      cmp --bytes 512 /vmlinuz /run/data
      cmp --ignore-initial 512 --bytes 1M /dev/zero /run/data
      cmp --ignore-initial 1049088 --bytes 1000K /vmlinuz /run/data
    done"""

POSTGRES_ENVIRONMENT = """
    export PATH=/usr/lib/postgresql/15/bin:/usr/sbin:/usr/bin PGDATA=/var/lib/postgresql/15/main
    as_postgres() { setpriv --reuid postgres --regid postgres --init-groups "$@"; }
    start_postgres() {
      as_postgres pg_ctl start --timeout 600 --log /tmp/postgres.log \
        --options '--config_file=/etc/postgresql/15/main/postgresql.conf --ssl=off -h ""'
    }"""

SETUP_SCRIPT = POSTGRES_ENVIRONMENT + """
    install -d -o postgres /run/postgresql
    as_postgres pg_checksums --enable --no-sync
    start_postgres
    as_postgres pgbench --initialize --init-steps dtGp"""

# Both append a line to a file in /run for each round.
PGBENCH_SCRIPT = POSTGRES_ENVIRONMENT + """
    until [[ -e /run/stop ]]; do
      as_postgres pgbench --no-vacuum --client 2 --transactions 50
      echo >> /run/pgbench
    done"""
FIO_SCRIPT = """
    until [[ -e /run/stop ]]; do
      fio --name verify --filename /dev/vdb --size 32M --direct 1 --ioengine libaio --iodepth 32 \
        --rw randwrite --bsrange 512-128k --verify crc32c --verify_backlog 64 --verify_fatal 1 \
        --randseed $RANDOM --loops 4
      echo >> /run/fio
    done"""

# Checks what the volume has, instead of what the guest has cached.
CHECK_SCRIPT = POSTGRES_ENVIRONMENT + """
    as_postgres pg_ctl stop --mode immediate
    sync
    echo 1 > /proc/sys/vm/drop_caches
    start_postgres
    [[ $(as_postgres psql -Atc 'select count(*) from pgbench_history') \
      == $((100 * $(wc -l < /run/pgbench))) ]]
    as_postgres pg_amcheck --install-missing --table 'pgbench_*' postgres
    as_postgres pg_ctl stop --timeout 600
    as_postgres pg_checksums --check
    [[ $(dmesg) != *'I/O error'* ]]"""

# With these, libvirt's embedded driver needs no system service and changes no cgroup.
LIBVIRT_SETTINGS = """
    user = "root"
    group = "root"
    security_driver = "none"
    stdio_handler = "file"
    cgroup_controllers = []
    namespaces = []
    """


@pytest.fixture
def cluster(start_cluster):
    """A cluster with the guest's volumes, which are detached."""
    build_image()
    cluster = start_cluster(media="ram")
    cluster.create_volume("root", IMAGE_SIZE, stripes=4)
    cluster.create_volume("scratch", "32MiB", stripes=4)
    run_command("qemu-img", "convert", "-n", "-O", "raw", IMAGE_DIRECTORY / "root.raw",
                cluster.attach_volume("root"))
    cluster.detach_volume("root")
    return cluster


@pytest.fixture
def start_machine(tmp_path, exit_stack):
    console_path = tmp_path / "console"
    console_path.touch()
    yield lambda socket_paths, *arguments: exit_stack.enter_context(
        run_virtual_machine(socket_paths, console_path, *arguments))
    print(console_path.read_text(errors="replace")[-5000:])


def wait_for_writes(machine):
    """Returns once the guest has completed further writes to both disks."""
    def get_write_counts():
        lines = machine.run_script("cat /sys/block/vd[ab]/stat").splitlines()
        return [int(line.split()[4]) for line in lines]
    first_counts = get_write_counts()
    wait_until(lambda: all(count > first_count + 50
                           for count, first_count in zip(get_write_counts(), first_counts)),
               "the guest writes to both disks")


def restart_agent_with_and_without_reconnection(cluster, machine):
    cluster.run_dev("kill", "agent")
    with run_service([KEEL_BINARY, "agent", "run", "--config", cluster.get_config_path("agent")],
                     cluster.directory / "agent/log") as agent:
        wait_for_writes(machine)
        wait_until(agent.has_saved_sessions, "the agent has saved both sessions")
        agent.stop_process(signal.SIGKILL)
        assert "disconnected" not in str(machine.call_monitor("query-chardev"))
        agent.start_process()
        wait_for_writes(machine)
    cluster.run_dev("start", "agent")
    wait_for_writes(machine)


def migrate(source, destination, address):
    destination.call_monitor("migrate-incoming", uri=address)
    source.call_monitor("migrate-set-parameters", **{"max-bandwidth": 1 << 40})
    source.call_monitor("migrate", uri=address)
    for machine in source, destination:
        machine.wait_for_migration()


def test_guest_sees_no_error_in_faults_growth_and_migrations(
        cluster, run_on_second_host, start_machine, exit_stack):
    hosts = [cluster.run_keel, run_on_second_host]

    def attach_volumes(run_keel, *flags):
        return [run_keel("volume", "attach", name, "--vhost", *flags).stdout.strip()
                for name in VOLUME_NAMES]

    machine = start_machine(attach_volumes(hosts[0]))
    machine.run_script(DEVICE_SCRIPT)
    machine.run_script(SETUP_SCRIPT)
    workload_pids = [machine.start_script(script) for script in (PGBENCH_SCRIPT, FIO_SCRIPT)]
    wait_for_writes(machine)

    node_name = cluster.get_stripe_nodes("scratch")[0]
    cluster.run_dev("kill", node_name)
    wait_for_writes(machine)
    cluster.run_dev("start", node_name)
    restart_agent_with_and_without_reconnection(cluster, machine)

    cluster.run_keel("volume", "resize", "scratch", "--size=64MiB")
    wait_until(lambda: int(machine.run_script("blockdev --getsize64 /dev/vdb")) == 64 * MIB,
               "the guest sees the new size")
    machine.run_script("dd if=/vmlinuz of=/dev/vdb bs=1M seek=63 count=1 oflag=direct")

    socket_directory = exit_stack.enter_context(tempfile.TemporaryDirectory(dir="/tmp"))
    for index in range(MIGRATION_COUNT):
        source = machine
        machine = start_machine(attach_volumes(hosts[1], "--standby"), "-incoming", "defer")
        migrate(source, machine, f"unix:{socket_directory}/{index}")
        wait_for_writes(machine)
        source.kill()
        for name in VOLUME_NAMES:
            hosts[0]("volume", "detach", name)
        hosts.reverse()

    machine.run_script("touch /run/stop")
    for pid in workload_pids:
        machine.wait_for_script(pid)
    machine.run_script(CHECK_SCRIPT)


def format_marking_kernel_arguments(marker):
    """The guest writes the boot sector, which ext4 leaves unused. Its panic then ends QEMU."""
    return format_kernel_arguments(f"echo {marker} | dd of=/dev/vda conv=fsync")


def check_boot_sector(cluster, volume_name, expected_marker):
    cluster.detach_volume(volume_name)
    result = run_command("qemu-io", "-f", "raw", "-c", "read -v 0 16",
                         cluster.attach_volume(volume_name))
    assert expected_marker in result.stdout


def test_libvirt_boots_from_the_documented_disk(cluster, tmp_path, start_process):
    elements, = re.findall(r"```xml\n(.*?)```", MANUAL, re.S)
    elements = re.sub(r"/run/keel/\w+\.vblk", cluster.attach_volume("root", "--vhost"), elements)
    (tmp_path / "domain.xml").write_text(f"""
        <domain type='qemu'>
          <name>orders</name>
          <memory unit='MiB'>512</memory>
          <os>
            <type arch='x86_64'>hvm</type>
            <kernel>{IMAGE_DIRECTORY}/vmlinuz</kernel>
            <initrd>{IMAGE_DIRECTORY}/initrd.img</initrd>
            <cmdline>{format_marking_kernel_arguments("libvirt")}</cmdline>
          </os>
          <on_reboot>destroy</on_reboot>
          {elements}
        </domain>""")
    with tempfile.TemporaryDirectory(dir="/tmp") as root:
        Path(root, "etc").mkdir()
        Path(root, "etc/qemu.conf").write_text(LIBVIRT_SETTINGS)
        libvirt = start_process("virt-qemu-run", "--root", root, tmp_path / "domain.xml")
        log_path = Path(root, "log/qemu/orders.log")
        # The process of libvirt 9.0 does not exit with its domain.
        wait_until(lambda: log_path.exists() and "shutting down" in log_path.read_text(),
                   "the domain has ended")
        libvirt.kill()
        libvirt.wait()

    check_boot_sector(cluster, "root", "libvirt")


def test_qemu_boots_with_the_documented_commands(cluster, tmp_path):
    scripts = [script for script in re.findall(r"```sh\n(.*?)```", MANUAL, re.S)
               if "qemu-system-x86_64 -accel kvm" in script]
    cluster.create_volume("orders", IMAGE_SIZE)
    run_command("qemu-img", "convert", "-f", "raw", "-O", "qcow2", IMAGE_DIRECTORY / "root.raw",
                tmp_path / "debian.qcow2")
    for protocol, script in zip(["vhost", "nbd"], scripts, strict=True):
        # The image has no boot loader.
        options = shlex.join([
            "-accel", ACCELERATOR, "-nodefaults", "-display", "none", "-no-reboot",
            "-kernel", f"{IMAGE_DIRECTORY}/vmlinuz", "-initrd", f"{IMAGE_DIRECTORY}/initrd.img",
            "-append", format_marking_kernel_arguments(protocol),
            "-serial", f"file:{tmp_path}/console"])
        run_command("bash", "-euc", script.replace("-accel kvm", options), cwd=tmp_path,
                    start_new_session=True,
                    env=os.environ | {"KEEL_CONFIG": str(cluster.config_path),
                                      "PATH": f"{KEEL_BINARY.parent}:{os.environ['PATH']}"})
        print((tmp_path / "console").read_text(errors="replace")[-3000:])
        check_boot_sector(cluster, "orders", protocol)
