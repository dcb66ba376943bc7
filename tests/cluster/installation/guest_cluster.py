"""A cluster inside a Guest, installed from the Debian package."""

import shutil

from guest import get_package_path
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
    shutil.copy(get_package_path("keel"), contents / "keel.deb")
    run_command("mkfs.ext4", "-q", "-d", contents, directory / "installation.raw", "64M")
    return directory / "installation.raw"


def write_images(directory):
    """Returns the guest's /dev/vdb, which INSTALL_SCRIPT mounts, and the three stores."""
    store_paths = [directory / f"store-{index}.raw" for index in range(3)]
    run_command("truncate", "--size=1G", *store_paths)
    return [write_installation_image(directory), *store_paths]


def create_volume(guest, name, flags):
    """A creation needs all three nodes, which may still recover from the previous test's fault."""
    guest.run_script(f"""
        {ADMIN_KEEL} cluster status --wait-healthy 150
        {ADMIN_KEEL} volume create {name} {flags} --reservation-iops 0
        {ADMIN_KEEL} volume assign {name} 127.0.0.1""")
