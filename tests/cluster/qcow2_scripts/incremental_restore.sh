# shellcheck shell=bash
uri=$(keel volume attach restored)
cp tuesday.qcow2 increment.qcow2
qemu-img rebase -u -f qcow2 -F raw -b "$uri" increment.qcow2
qemu-img commit -q -d -f qcow2 increment.qcow2
