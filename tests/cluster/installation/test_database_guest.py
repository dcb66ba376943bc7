"""A QEMU guest on vhost-user-blk runs fio with verification and PostgreSQL through faults."""

import pytest

from database_guest import IMAGE_DIRECTORY, build_image, run_virtual_machine
from guest import IMAGE_SIZE
from harness import MIB, run_command, wait_until

# Emulation is slow, and the first test also downloads the guest's packages.
pytestmark = pytest.mark.timeout(1200)

VOLUME_NAMES = ("root", "scratch")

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


def test_guest_sees_no_error_in_faults_and_sees_growth(cluster, start_machine):
    machine = start_machine([cluster.attach_volume(name, "--vhost") for name in VOLUME_NAMES])
    machine.run_script(DEVICE_SCRIPT)
    machine.run_script(SETUP_SCRIPT)
    workload_pids = [machine.start_script(script) for script in (PGBENCH_SCRIPT, FIO_SCRIPT)]
    wait_for_writes(machine)

    for process in cluster.get_stripe_nodes("scratch")[0], "agent":
        cluster.run_dev("kill", process)
        if process != "agent":
            wait_for_writes(machine)
        cluster.run_dev("start", process)
        wait_for_writes(machine)

    cluster.run_keel("volume", "resize", "scratch", "--size=64MiB")
    wait_until(lambda: int(machine.run_script("blockdev --getsize64 /dev/vdb")) == 64 * MIB,
               "the guest sees the new size")
    machine.run_script("dd if=/vmlinuz of=/dev/vdb bs=1M seek=63 count=1 oflag=direct")

    machine.run_script("touch /run/stop")
    for pid in workload_pids:
        machine.wait_for_script(pid)
    machine.run_script(CHECK_SCRIPT)
