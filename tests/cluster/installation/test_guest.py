"""A QEMU guest boots from a volume, installs the Debian package, runs a cluster of its own under
systemd, and uses that cluster through the Linux kernel's NBD client.
"""

import contextlib

import pytest

from guest import IMAGE_DIRECTORY, IMAGE_SIZE, build_image, run_guest
from guest_cluster import ADMIN_KEEL, INSTALL_SCRIPT, create_volume, write_images
from harness import run_command

# Emulation is slow, and the first test also downloads the guest's packages.
pytestmark = pytest.mark.timeout(1200)

UNITS = "keel-{etcd,controller,node,agent}.service"


@pytest.fixture(scope="module")
def guest(shared_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("guest")
    build_image()
    shared_cluster.create_volume("root", IMAGE_SIZE, stripes=4)
    uri = shared_cluster.attach_volume("root")
    run_command("qemu-img", "convert", "-n", "-O", "raw", IMAGE_DIRECTORY / "root.raw", uri)
    image_paths = write_images(directory)
    root_options = (f"driver=nbd,server.type=unix,server.path={uri.partition('socket=')[2]},"
                    "reconnect-delay=600,discard=unmap")
    try:
        with run_guest(root_options, image_paths, directory / "console") as guest:
            guest.run_script(INSTALL_SCRIPT)
            yield guest
    finally:
        run_command("rm", *image_paths)
        print((directory / "console").read_text(errors="replace")[-3000:])


@pytest.fixture(autouse=True)
def print_journal(guest):
    """pytest shows this output only if the test failed."""
    yield
    print(guest.run_script("journalctl --lines=60 --identifier=keel --identifier=kernel"))


@contextlib.contextmanager
def run_verifying_writer(guest, directory):
    """Writes files and compares them with the disk's contents, before, during and after the body.
    """
    pid = guest.start_script(f"""
        cd {directory}
        for ((index = 0; ; index = (index + 1) % 4)); do
          [[ -e /run/stop ]] && is_last=true || is_last=false
          head --bytes=300001 /dev/urandom | tee /run/file-$index > file-$index
          sync file-$index
          for name in file-*; do dd if=$name iflag=direct bs=1M | cmp - /run/$name; done
          touch /run/started
          ! $is_last || break
        done
        rm file-* /run/stop /run/started""")
    guest.run_script(f"until [[ -e /run/started || ! -e /proc/{pid}/exe ]]; do sleep 0.1; done")
    yield
    guest.run_script("touch /run/stop")
    guest.wait_for_script(pid)


@contextlib.contextmanager
def mount_volume(guest, name, device, connect_command, mount_options="noauto"):
    """Mounts a new volume of the guest's cluster at /srv/NAME, and checks it after the body."""
    create_volume(guest, name, "--size 64MiB --stripes 3")
    guest.run_script(f"""
        uri=$(keel volume attach {name})
        socket=${{uri#*socket=}}
        modprobe nbd
        {connect_command}
        [[ $(blockdev --getsize64 {device}) == $((64 << 20)) ]]
        mkfs.ext4 -q -E assume_storage_prezeroed=1 {device}
        echo '{device} /srv/{name} ext4 _netdev,{mount_options}' > /etc/fstab
        systemctl daemon-reload
        systemctl start /srv/{name}""")
    yield
    guest.run_script(f"""
        fstrim /srv/{name}
        umount /srv/{name}
        blockdev --flushbufs {device}
        e2fsck -f -n {device}
        nbd-client -disconnect {device}
        keel volume detach {name}""")


def test_root_disk_survives_a_node_kill_and_an_agent_restart(guest, shared_cluster):
    with run_verifying_writer(guest, "/root"):
        node_name = shared_cluster.get_stripe_nodes("root")[0]
        for command in "kill", "start":
            shared_cluster.run_dev(command, node_name)
            shared_cluster.run_dev(command, "agent")
    assert "error, dev vda" not in guest.run_script("dmesg")


def test_units_are_valid_and_run_as_the_user_keel(guest):
    assert guest.run_script("systemd-analyze verify /lib/systemd/system/keel* 2>&1") == ""
    assert guest.run_script("systemctl is-enabled keel.target") == "enabled\n"
    assert guest.run_script(f"""
        for pid in $(systemctl show --value --property=MainPID {UNITS}); do
          stat --format=%U /proc/$pid
        done""").split() == ["keel"] * 4


def test_daemons_cannot_keep_data_in_a_temporary_directory(guest):
    """systemd would delete a private one when the service stops."""
    assert guest.run_script(f"""
        for pid in $(systemctl show --value --property=MainPID {UNITS}); do
          for directory in /tmp /var/tmp; do
            touch /proc/$pid/root$directory/data 2> /dev/null && echo accepted || echo refused
          done
        done""").split() == ["refused"] * 8


def test_upgrade_restarts_no_daemon(guest):
    list_pids = f"systemctl show --property=MainPID {UNITS}"
    expected_pids = guest.run_script(list_pids)
    guest.run_script("dpkg --install /media/keel.deb")
    assert guest.run_script(list_pids) == expected_pids


def test_kernel_client_survives_a_node_kill(guest):
    connect_command = "nbd-client -unix $socket /dev/nbd1 -block-size 4096"
    with (mount_volume(guest, "direct", "/dev/nbd1", connect_command),
          run_verifying_writer(guest, "/srv/direct")):
        guest.run_script("""
            systemctl kill --signal=KILL keel-node
            until [[ $(systemctl show --value --property=NRestarts keel-node) != 0 ]]; do
              sleep 0.1
            done""")
    guest.run_script(f"{ADMIN_KEEL} cluster status --wait-healthy 150")


def test_kernel_client_behind_qemu_nbd_survives_a_restart_of_every_daemon(guest):
    guest.run_script("cp /usr/share/doc/keel/examples/configuration/*.service /etc/systemd/system")
    with (mount_volume(guest, "orders", "/dev/nbd0", "systemctl start orders-device",
                       "x-systemd.requires=orders-device.service"),
          run_verifying_writer(guest, "/srv/orders")):
        guest.run_script("systemctl restart keel.target")
    guest.run_script(f"{ADMIN_KEEL} cluster status --wait-healthy 150")


def test_vhost_connection_survives_a_crash_and_a_restart_of_the_agent(guest):
    """`keel bench` fails if its connection ends, and cannot finish while the nodes are stopped."""
    create_volume(guest, "guest", "--size 1MiB")
    guest.run_script("""
        socket=$(keel volume attach guest --vhost)
        systemctl kill --signal=STOP 'keel-node*'
        echo 'group = [{ name = "a", role = "aggressor", working_set = "64KiB", depth = 4 }]
          phase = [{ name = "a", duration = "100ms" }]' > /run/scenario.toml
        keel bench /run/scenario.toml --interface vhost --uri $socket &
        for command in 'kill --signal=KILL' restart; do
          # A saved session has descriptors in flight on one of the agent's sockets.
          until pid=$(systemctl show --value --property=MainPID keel-agent)
            [[ $pid != "${old_pid-}" ]] && grep -qs 'scm_fds:.[1-9]' /proc/$pid/fdinfo/*
          do sleep 0.1; done
          systemctl $command keel-agent
          old_pid=$pid
        done
        systemctl kill --signal=CONT 'keel-node*'
        wait $!
        keel volume detach guest""")


def test_removal_stops_the_daemons_and_keeps_the_data(guest):
    create_volume(guest, "kept", "--size 1MiB")
    guest.run_script(f"""
        uri=$(keel volume attach kept)
        qemu-io -f raw -c 'write -P 7 0 1M' $uri
        dpkg --purge keel
        [[ -z $(systemctl list-units --quiet {UNITS}) ]]
        dpkg --install /media/keel.deb
        systemctl start keel.target
        qemu-io -f raw -c 'read -P 7 0 1M' $uri""")
