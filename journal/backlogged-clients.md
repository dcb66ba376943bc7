# Hundreds of backlogged clients

`bench/fan-in --case backlog` missed reservations, and accepted requests that took 1.7 s. `SaturatedShardTest` reproduces both.
