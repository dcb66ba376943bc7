# shellcheck shell=bash
uri=$(keel snapshot attach orders@tuesday)
nbdinfo --map=qemu:dirty-bitmap:monday "$uri" > changes
qemu-img create -q -f qcow2 -F raw -b "$uri" tuesday.qcow2
awk '$3 == 1 { for (n = 0; n < $2; n += 2^25)
               printf "read -q %.0f %d\n", $1 + n, ($2 - n < 2^25 ? $2 - n : 2^25) }' changes |
  qemu-io --copy-on-read -f qcow2 tuesday.qcow2 > /dev/null
qemu-img rebase -u -f qcow2 -F qcow2 -b monday.qcow2 tuesday.qcow2
keel snapshot detach orders@tuesday
