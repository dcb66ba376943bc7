"""A cluster inside a Guest, installed from the Debian package."""

import contextlib
import shutil

from guest import IMAGE_DIRECTORY, build_image, get_package_path, run_guest
from harness import run_command, run_keel

ADMIN_KEEL = "KEEL_CONFIG=/media/client.toml keel"

MACHINES = """
    control 127.0.0.1
    compute 127.0.0.1
    storage 127.0.0.1
    storage 127.0.0.2
    storage 127.0.0.3"""

# The steps of docs/guide/deployment.md. The guest also stands in for two other storage machines.
INSTALL_SCRIPT = rf"""
    mount /dev/vdb /media
    apt-get install --yes /media/keel.deb
    echo 'KERNEL=="vd[cde]", OWNER="keel"' > /etc/udev/rules.d/90-keel.rules
    udevadm control --reload
    udevadm trigger --settle --subsystem-match=block
    install -o keel -m 0400 /media/127.0.0.1/* /etc/keel/

    mkdir /etc/systemd/system/keel.target.wants
    devices=([2]=vdd [3]=vde)
    for index in 2 3; do
      install -D -o keel -m 0400 -t /etc/keel/$index /media/127.0.0.$index/*
      sed -i "s/vdc/${{devices[index]}}/" /etc/keel/$index/node.toml
      sed "s|node.toml|$index/&|; /^After/i Before=keel-agent.service" \
        /lib/systemd/system/keel-node.service > /etc/systemd/system/keel-node-$index.service
      ln -s ../keel-node-$index.service /etc/systemd/system/keel.target.wants
    done
    systemctl daemon-reload

    systemctl start keel.target
    {ADMIN_KEEL} cluster status --wait-healthy 150"""


def write_installation_image(directory):
    """Returns an image with the package and the configuration of each machine."""
    contents = directory / "contents"
    (directory / "machines").write_text(MACHINES)
    (directory / "settings.toml").write_text('node.shard = [{ path = "/dev/vdc" }]')
    run_keel("cluster", "init", directory / "machines", contents,
             "--settings", directory / "settings.toml")
    for name in "keel", "keel-csi":
        shutil.copy(get_package_path(name), contents / f"{name}.deb")
    run_command("mkfs.ext4", "-q", "-d", contents, directory / "installation.raw", "64M")
    return directory / "installation.raw"


def write_images(directory):
    """Returns the guest's /dev/vdb, which INSTALL_SCRIPT mounts, and the three stores."""
    store_paths = [directory / f"store-{index}.raw" for index in range(3)]
    run_command("truncate", "--size=1G", *store_paths)
    return [write_installation_image(directory), *store_paths]


class Machine:
    """A guest that can reboot."""

    def __init__(self, directory):
        self.directory = directory
        self.image_paths = write_images(directory)
        self.root_path = directory / "root.qcow2"
        run_command("qemu-img", "create", "-f", "qcow2", "-F", "raw",
                    "-b", IMAGE_DIRECTORY / "root.raw", self.root_path)
        self.boot_stack = contextlib.ExitStack()

    def reboot(self):
        self.boot_stack.close()
        root_options = (f"driver=qcow2,file.driver=file,file.filename={self.root_path},"
                        "cache.no-flush=on")
        self.guest = self.boot_stack.enter_context(
            run_guest(root_options, self.image_paths, self.directory / "console"))

    def run_script(self, script):
        return self.guest.run_script(script)

    def print_journal(self):
        """pytest shows this output only if the test failed."""
        print(self.run_script("journalctl --lines=60 --identifier=keel --identifier=keel-csi "
                              "--identifier=kernel --identifier=xargs"))


@contextlib.contextmanager
def run_machine(directory):
    """Yields a Machine whose cluster is running."""
    build_image()
    machine = Machine(directory)
    try:
        with machine.boot_stack:
            machine.reboot()
            machine.run_script(INSTALL_SCRIPT)
            yield machine
    finally:
        run_command("rm", machine.root_path, *machine.image_paths)
        print((directory / "console").read_text(errors="replace")[-3000:])


def create_volume(guest, name, flags):
    """A creation needs all three nodes, which may still recover from the previous test's fault."""
    guest.run_script(f"""
        {ADMIN_KEEL} cluster status --wait-healthy 150
        {ADMIN_KEEL} volume create {name} {flags} --reservation-iops 0
        {ADMIN_KEEL} volume assign {name} 127.0.0.1""")
