"""The fleet's volumes and phases for `keel bench`. docs/performance.md describes them."""

import bisect
from collections.abc import Sequence

from harness import Json

# For each storage node: 400 nodes have 30,000 volumes, which offer 6 million IOPS.
NODE_VOLUME_COUNT = 75
NODE_IOPS = 15_000
# The share of the volumes, and the reserved IOPS of each.
TIERS = {"standard": (0.85, 250), "performance": (0.13, 2_000), "premium": (0.02, 8_000)}
NODE_RESERVED_IOPS = NODE_VOLUME_COUNT * sum(share * iops for share, iops in TIERS.values())
# 50 GB to 2 TB. The working set has a chunk on each of up to 32 stripes.
THIN_VOLUME = {"size": "47GiB", "size_max": "1863GiB", "working_set": "2MiB", "assign": True}


def find_volume_skew(volume_count: int, mean_share: float) -> float:
    """Returns the Zipf exponent at which the mean rate is `mean_share` of the highest."""
    def is_too_skewed(thousandths: int) -> bool:
        ranks = range(1, volume_count + 1)
        weight_sum: float = sum(rank ** (-thousandths / 1000) for rank in ranks)
        return weight_sum <= mean_share * volume_count
    return bisect.bisect_left(range(4000), True, key=is_too_skewed) / 1000


def make_tenants(node_count: int, workers: str) -> list[Json]:
    """At NODE_IOPS, the busiest volume of each tier offers its whole reservation."""
    counts = {tier: round(share * NODE_VOLUME_COUNT * node_count)
              for tier, (share, _) in TIERS.items()}
    return [THIN_VOLUME | {"name": tier, "tier": tier, "count": count, "workers": workers,
                           "reservation_share": 1, "block_skew": 0.99,
                           "volume_skew": find_volume_skew(count, NODE_IOPS / NODE_RESERVED_IOPS)}
            for tier, count in counts.items()]


def make_aggressors(node_count: int, workers: str) -> list[Json]:
    """Closed loops that only the caps of the standard tier hold back."""
    aggressor = THIN_VOLUME | {"role": "aggressor", "workers": workers}
    return [aggressor | {"name": "random", "count": -(-node_count // 8), "depth": 64},
            aggressor | {"name": "bulk", "count": -(-node_count // 32), "depth": 4,
                         "request_size": "1MiB", "read_share": 0, "sequential": True,
                         "limit_bandwidth": "32MiB/s"}]


def make_load_phase(name: str, node_iops: float, seconds: int, **keys: object) -> Json:
    return {"name": name, "rate_share": node_iops / NODE_IOPS, "warm_up": "3s",
            "duration": f"{seconds}s"} | keys


def make_faults(node_count: int, workers: str, node_iops: Sequence[int], seconds: int) -> Json:
    """bench/fleet-machine causes each fault during the phase of its name. Those phases run at the
    first of `node_iops`. The others follow, and the last shows whether the fleet recovers."""
    def make_phase(name: str, iops: int, duration_seconds: int, **keys: object) -> Json:
        return make_load_phase(name, iops, duration_seconds, warm_up="3s", drain="8s", **keys)

    alone = make_phase("alone", node_iops[0], seconds, groups=list(TIERS)) | {"warm_up": "20s"}
    faults = [make_phase(name, node_iops[0], seconds, baseline="alone", windows=True)
              for name in ("contended", "node-restart", "leader-kill", "rack-loss")]
    ramp = [make_phase(f"load-{iops}", iops, seconds // 2, groups=list(TIERS)) | {"drain": "12s"}
            for iops in node_iops[1:]]
    # The warm-ups let the rack rejoin, and the parts finish the backlog of an overload.
    recovered, afterwards = (make_phase(name, node_iops[0], seconds // 2, groups=list(TIERS))
                             | {"warm_up": "12s"} for name in ("recovered", "afterwards"))
    return {"group": make_tenants(node_count, workers) + make_aggressors(node_count, workers),
            "phase": [alone, *faults, recovered, *ramp, afterwards]}


def make_peak(node_count: int, workers: str, _: Sequence[int], seconds: int) -> Json:
    return {"group": [THIN_VOLUME | {"name": "uncapped", "role": "aggressor", "workers": workers,
                                     "count": 8 * node_count, "depth": 32, "limit_iops": 1_000_000,
                                     "limit_bandwidth": "4GiB/s"}],
            "phase": [{"name": f"peak-{number}", "warm_up": "5s", "duration": f"{seconds}s",
                       "drain": "3s"}
                      for number in (1, 2, 3)]}


SCENARIOS = {"faults": make_faults, "peak": make_peak}
