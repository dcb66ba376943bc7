# shellcheck shell=bash
uri=$(keel volume attach restored)
qemu-img create -q -f qcow2 -F qcow2 -b monday.qcow2 padded.qcow2
qemu-img resize -q -f qcow2 padded.qcow2 "$(nbdinfo --size "$uri")"
qemu-img convert -n -f qcow2 -O raw padded.qcow2 "$uri"
