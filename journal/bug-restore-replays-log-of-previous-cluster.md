# A restore replays the log of an earlier cluster

Script: restore_replays_log_of_previous_cluster. Found by a model that tested the fixes of the restore.

A new cluster on old control machines appends to the old `audit.effects.log`, and counts its revisions from 1. Its restore
then takes the old lines for newer ones: rolled-back volumes of the old cluster appear as unavailable, and its drains
apply to new nodes of the same name.

The manual's steps for a new cluster now remove the logs, with which the script passes. The cause is open, and no fix was
tried: the lines have no identity of their database. A first checkpoint without volume history could end the earlier
lines, but only once that database has a volume, because an emptied etcd writes the same checkpoint.
