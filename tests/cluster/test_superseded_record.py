"""An agent's record that a refused attach has marked as superseded."""

import json

from checked_disk import create_filled_volume


def test_export_resumes_if_its_attachment_has_not_ended(cluster):
    disk = create_filled_volume(cluster, "1MiB")
    uri = cluster.attach_volume("data")
    cluster.run_dev("kill", "agent")
    # A repeated attach of a standby leaves this mark if a restore refuses it.
    record_path, = (cluster.directory / "agent/state").glob("*.attachment")
    record = json.loads(record_path.read_text())
    record_path.write_text(json.dumps(record | {"is_superseded": True}))
    cluster.run_dev("start", "agent")

    disk.connect(uri)
    disk.verify_volume()
    assert cluster.attach_volume("data") == uri
    disk.verify_volume()
