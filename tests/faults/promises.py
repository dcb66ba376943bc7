"""What Keel promises and the evidence that a run counts."""

import contextlib
import enum
import subprocess

# In addition to the repair delay. The longest fault of run_faults.py lasts about 35 s.
REQUEST_SECONDS_MAX = 60


class Promise(enum.Enum):
    """Each value is a statement, followed by the counts that show how often it was checked."""

    TWO_NODES = ("P1: fewer nodes than a volume has copies acknowledge no write",
                 "outage_write_count")
    DURABILITY = ("P1: an acknowledged write survives the crash, partition or loss of a node",
                  "write_count", "fault_count", "scanned_sector_count")
    NODE_PAIRS = ("P1: with three copies, I/O continues and nothing is lost while two nodes fail",
                  "kill_pair_count", "pause_pair_count", "isolate_pair_count", "wipe_pair_count")
    CONVERSIONS = ("A conversion between two and three copies survives faults, and serves I/O",
                   "conversion_count")
    LATEST_READ = ("P2: a read returns the latest acknowledged write", "read_count")
    FENCING = ("P2: a write under a stale lease is neither acknowledged nor read",
               "attach_count", "fenced_write_count")
    ASSIGNMENTS = ("A host cannot attach a volume that is not assigned to it",
                   "refused_attach_count")
    ENDED_WRITES = ("P2: a write takes effect before its error or its connection's end, or never",
                    "indeterminate_write_count")
    INTEGRITY = ("No read returns corrupt or misplaced data, or a torn 4 KiB block",
                 "read_sector_count")
    NO_ERRORS = ("Only another client's attach or a full store fails a request",
                 "write_count", "read_count", "no_space_count")
    SNAPSHOTS = ("A snapshot is its volume's state at one instant of its creation",
                 "snapshot_count")
    GROUPS = ("A snapshot group is whole or absent, and its volumes' state at one instant",
              "group_check_count")
    BACKUPS = ("A complete backup restores its volumes' state at one instant, whatever is deleted",
               "restore_check_count", "backup_deletion_count", "backup_fault_count")
    IMAGES = ("Each tenant's clone of an image has its data and only the clone's own writes, also "
              "after the image's deletion", "publication_count", "image_clone_check_count")
    HELPERS = ("A volume on several cores keeps these promises too", "helper_episode_count")
    COPIES = ("A snapshot never changes, and a clone only by its own writes", "copy_check_count")
    FAILOVER = ("Every stripe serves I/O while one node is away", "failover_check_count")
    CONFINED_DAMAGE = ("P1: a corrupt data block or map page is repaired, and costs no store",
                       "damaged_block_count", "damaged_page_count")
    DRAINS = ("A drained disk has no member, and can be replaced", "replaced_disk_count")
    FULL_STORES = ("A full store with snapshots answers reads and trims", "full_trim_count")
    RECOVERY = ("After faults, I/O resumes, commands succeed and the cluster heals unaided",
                "episode_count")
    CAPS = ("P3: in any second, a volume exceeds its caps by at most 5%", "capped_request_count")
    RESERVATIONS = ("P4: every volume of a fully booked cluster gets its reservation, also with "
                    "skew and without a node", "reserved_window_count", "degraded_window_count")
    BUSY_REPLIES = ("P5: excess requests get a fast busy error, and the others a bounded delay",
                    "busy_count")
    BOUNDED_MEMORY = ("P5: an NBD client's backlog stays out of the agent", "backlog_request_count")
    RECOVERY_BUDGET = ("P5: recovery stays within its limit, and gets its reservation",
                       "idle_rebuild_block_count", "loaded_rebuild_block_count")
    TAIL_LATENCY = ("P6: no tenant pushes a well-behaved volume's p99 above its budget",
                    "latency_sample_count", "rebuild_latency_sample_count")

    def __init__(self, statement, *count_names):
        self.statement = statement
        self.count_names = count_names


# run_load.py checks these, and run_faults.py the others.
LOAD_PROMISES = {Promise.CAPS, Promise.RESERVATIONS, Promise.BUSY_REPLIES, Promise.BOUNDED_MEMORY,
                 Promise.RECOVERY_BUDGET, Promise.TAIL_LATENCY}


class Violation(Exception):
    def __init__(self, promise, message):
        super().__init__(message)
        self.promise = promise

    def to_json(self):
        return {"promise": self.promise.name, "message": str(self)}


def check_longest_request(statistics, repair_delay_seconds):
    """Yields a violation if the `statistics` of check_history.py have too long a request."""
    request_seconds = statistics.get("longest_request_seconds", 0)
    if request_seconds > (seconds_max := REQUEST_SECONDS_MAX + repair_delay_seconds):
        yield Violation(Promise.RECOVERY,
                        f"a request took {request_seconds} s; expected at most {seconds_max} s")


@contextlib.contextmanager
def check_promise(promise):
    """Turns a failed assertion or a timeout into a violation of `promise`."""
    try:
        yield
    except (AssertionError, subprocess.TimeoutExpired) as error:
        raise Violation(promise, str(error)) from error
