# Names could contain C1 control characters

Script: name_accepts_c1_controls. Found by a model that tested the controller's API.

A tenant could put U+009B, the one-character form of `ESC [`, into a volume's name, and `keel volume list` printed it. The
check looked at single bytes, and so found only ASCII controls.

New names of volumes, snapshots, tenants, tokens, hosts and holders now exclude U+0080 to U+009F. Making the existing check
stricter would have been shorter, but it also guards lookups, so a stored volume with such a name could have been neither
attached nor renamed. Such names stay as they are.

The test is `VolumeUpdateTest.NewNamesExcludeC1Controls`.
