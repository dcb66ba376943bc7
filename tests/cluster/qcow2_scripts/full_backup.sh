# shellcheck shell=bash
uri=$(keel snapshot attach orders@monday)
qemu-img convert -f raw -O qcow2 "$uri" monday.qcow2
keel snapshot detach orders@monday
