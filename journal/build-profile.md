# The release profile

## Problem

A node's profile is flat, and over half of the calls in its hot code go through the global offset table. [An earlier trial](few-cores.md) of thin link-time optimization with one
codegen unit gained about a tenth of the latency of 12 nodes on 4 cores. It was left out, because the build took 396 s instead of 148.

## Options

The three builds of `eea7ce72` ran at the same time on an idle machine of 32 cores. Each binary then ran three nodes on one core, which were offered 48,000 table writes and 4,000 reads a second for 25 s without retries.

| Profile | Build, s | Table writes a second: first set of runs; second; third |
|---|---|---|
| Cargo's default | 205 | 27,600; 29,100; not run |
| `lto = "thin"` | 212 | 28,500; not run; not run |
| `lto = "fat"`, one codegen unit | 696 | 27,700; 29,200; 32,500 |
| 0.6.0 with the default, by itself before each set | 160 | 27,400; 31,600; 32,800 |

A mistake in the script lost the missing runs. The runs of one binary differ by a sixth, so **no gain was shown for either kind.** Nor do the fixes since 0.6.0 show a cost.

## Decision

The build time that kept link-time optimization out came from the single codegen unit. Thin optimization with the default units costs 3% of the build, so the release profile has it, and with it
the archive and the container image. The simulator's profile does not, since it links several test binaries.

**Wrong guess: that fat optimization would gain most.** It matched the default in both sets in which the two ran side by side.
