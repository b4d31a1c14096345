# What a storage quota counts

## Problem

The quota counted the physical bytes of runs and memtables. A tenant with 1.5 MB under a quota of 2 MiB retracted every row, had
3.06 MB, and was still refused 100 s later. A full merge needs garbage of 5 to 70% of the partition, which also had 120 MB of another tenant.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Subtract twice the retractions below the since, as the merge policy estimates | A retraction of an absent row cancels nothing, so a tenant could store any amount at a size of 0. It misses duplicates, and memtables are not decoded |
| A full merge when a tenant is over its quota | A small tenant could make a node rewrite a whole partition again and again |
| Rewrite one collection, and drop its old runs | It needs a flush first and excludes other merges. It writes to the disk to change a number, and fails when the disk is full |
| Merge the collection without writing it | Chosen. It is exact, covers memtables, and cannot damage data |

Between scans, the size is the last result plus every later write, so it is never too low, apart from a byte or two of
overhead for each row. A scan runs in steps at different sinces. A write during it can count twice, until the next scan.

Followers scan too. Otherwise each new leader would report its physical size, and refuse the tenant until it had scanned.

## Result

In the case above, the size is 1,518,000 bytes before the retractions and 0 after them, and the first insert, 25 s later, is accepted.
The scans' cost under a heavy load was not measured. Their pauses bound it to a tenth of one thread, or half while a tenant
is over its quota, and a node without a storage quota does not scan.

The balancer keeps the physical size. A snapshot copies files, so the garbage must fit on the receiver's disk.
