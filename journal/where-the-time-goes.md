# Where the time goes

**Question for 48 machines.** `growth.toml` does not fit one machine, and no profile was ever taken on machines of 2 cores. In which phase does a commit wait there,
what do a typical node, a hub and the largest tenant's leader spend their cores on, and how far is that from the skeleton on the same machines?
