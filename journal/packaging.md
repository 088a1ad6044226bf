# Packages, a quicker first build, and a cluster in the foreground

## The problem

The only way to install was to build, which took ten minutes, 404 s of them in the last crate's fat link-time optimisation. Nothing ran a cluster in a container.

## The build

`release` is now optimised thinly. `dist` is fat, for packages and benchmarks, and is worth 9%: see [whole-program.md](whole-program.md). A first `./dev demo` also compiles
RocksDB beside the other crates, and no longer before them.

From a fresh clone with no cache, `./dev demo --seconds 1` took 60 minutes of CPU. It took 372 s, on 32 cores of which it got under a third. On idle cores the floor is 112 s.
The target of three minutes has not been shown. A release with no link-time optimisation was not tried.

## The packages

`dpkg-deb` and `tar` make them from one binary, so no further tool is needed. The unit is a template whose instance is the role, since one machine may have several.
The package starts and restarts no node, because an upgrade has an order that only the operator knows.

The tarball, the installed Debian package and `cargo install --git` each ran the demo outside the checkout. The unit passed `systemd-analyze verify`, and seven nodes ran its command
by hand as its user. It has not run under systemd.

## `local run`

It restarts no node, since tests kill nodes on purpose, and it would fight `local stop`. A container publishes its ports from an address other than loopback, so `--public` opens
the SQL ports everywhere. The nodes' own ports stay on loopback. That is off by default, so that a developer's cluster is not open to the network.
