# What `50gb` means

People type `50gb`, `50G`, `50 GiB` and `50GB` for the same disk. There were three options.

- **SI for `GB`, binary for `GiB`.** It is correct by the standard, but it leaves `50G` ambiguous, and
  `50GB` is 7% smaller than the 50G image that `qemu-img` made, so the conversion onto the volume fails.
- **Reject everything except `GiB`.** It is safe, and refuses what most users type.
- **Every unit is binary** (chosen), as `G` is in qemu-img and LVM. A volume is never smaller than its
  user meant, it is thin, so the excess costs nothing until written, and `volume create` prints the
  size in GiB and in bytes.

What would be a guess is rejected: `1,000GiB` and `1.000` (a separator or a fraction), `100Mb/s` (bits),
and a duration without a unit in a file. Integer options are parsed as decimal by our own call, because
CLI11 reads `010` as 8.

A first version of the duration parser removed all spaces, to accept `50 ms`, and so read `1 5s` as 15 s.
Now a space may stand only beside a unit.
