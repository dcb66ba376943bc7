"""Publishes an image and clones it in other tenants, while faults overlap each step."""

import random

from checked_disk import CheckedDisk
from harness import MIB
from promises import Promise, check_promise
from snapshot_workload import Copy, SnapshotWorkload

IMAGE_BYTES = 4 * MIB
TENANTS = "tenant-a", "tenant-b"
# The image has two stripes. The fourth clone spreads to a cache, and the fifth needs another.
CLONE_STRIPE_COUNTS = 2, 2, 2, 2, 3


class ImageClones(SnapshotWorkload):
    """The tenants' clones have the same names, and are attached on either host."""

    contents_promise = Promise.IMAGES

    def __init__(self, cluster, name, seed, copy_count):
        """Writes the source volume, so no fault may be active."""
        self.cluster = cluster
        self.name = name
        self.generator = random.Random(seed)
        self.copies_flag = f"--copies={copy_count}"
        self.copies = []
        self.check_count = 0
        for tenant in TENANTS:
            cluster.repeat_keel("tenant", "create", tenant, final_error="already exists")
        cluster.create_volume(name, IMAGE_BYTES, stripes=1, copies=copy_count)
        disk = CheckedDisk(cluster.attach_volume(name))
        disk.generator = self.generator
        disk.write_range(MIB, IMAGE_BYTES - MIB)  # The first MiB stays a hole.
        self.image_data = bytes(disk.expected_data)
        cluster.run_keel("snapshot", "create", f"{name}@v1")
        disk.write_random_blocks(20)
        cluster.detach_volume(name)

    def add_clone(self, origin, name, tenant, *flags):
        self.cluster.repeat_keel("volume", "clone", origin, name, "--reservation-iops=0",
                                 self.copies_flag, *flags, final_error="already exists")
        self.copies.append(Copy(name, self.generator.randrange(2), bytearray(self.image_data),
                                None, tenant=tenant))
        self.write_clone(self.copies[-1])

    def publish_and_clone(self):
        snapshot_name = f"{self.name}@v1"
        self.cluster.repeat_keel("image", "publish", snapshot_name, self.name, "--stripes=2",
                                 self.copies_flag, final_error="already exists")
        for index, stripe_count in enumerate(CLONE_STRIPE_COUNTS):
            tenant = TENANTS[index % 2]
            self.add_clone(self.name, f"guest-{index // 2}", tenant, f"--tenant={tenant}",
                           f"--stripes={stripe_count}")
        self.add_clone(snapshot_name, "private", TENANTS[1], f"--to-tenant={TENANTS[1]}")
        self.check_copies()

    def delete_origins_and_write(self):
        self.cluster.repeat_keel("image", "delete", self.name, final_error="does not exist")
        self.cluster.repeat_keel("volume", "delete", self.name, "--with-snapshots",
                                 final_error="does not exist")
        for clone in self.copies:
            self.write_clone(clone)


def publish_image_during_faults(nemesis):
    """Nodes lose their data while the origins are deleted, and others are away at the last read."""
    with check_promise(Promise.IMAGES):
        clones = ImageClones(nemesis.cluster, f"golden-{nemesis.counts['publication_count']}",
                             nemesis.generator.random(), nemesis.failed_node_count + 1)
        nemesis.commands.append(nemesis.executor.submit(clones.publish_and_clone))
        for _ in range(2):
            nemesis.run_overlapping_faults(2)
            nemesis.busy_targets.difference_update(nemesis.cluster.processes)
        nemesis.finish_phase()
        nemesis.counts["publication_count"] += 1

        nemesis.commands.append(nemesis.executor.submit(clones.delete_origins_and_write))
        nemesis.run_loss()
        nemesis.finish_phase()

        endings = nemesis.fail_nodes()
        clones.check_copies()
        for end_fault in endings:
            end_fault()
        for clone in list(clones.copies):
            clones.delete_copy(clone)
        nemesis.counts["image_clone_check_count"] += clones.check_count
