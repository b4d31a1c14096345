# Read-only, monitoring and per-cluster roles

**Problem.** A dashboard or a scraper needed an operator's credential, a report needed one that can write, and any worker's credential could overwrite every cluster's views.

| Question | Options | Choice |
|---|---|---|
| How does a gateway know a view's cluster? | Read `system/views`, which puts the reconciler's format in the store. Or record it in the catalog's entry | The entry, set by one more catalog change for each creation or restore of views |
| May `worker:C` write a source without a cluster? | The [prototype](../experiments/unreleased-features/README.md) denied it. Views from before the upgrade, and those whose record a forced recovery lost, would then stop, and workers also ingest sources | At first yes. [No since cluster version 7](bugs/service-roles-exceed-their-purpose.md): the finalization and a forced recovery add the records |
| Where does a session enforce read-only? | In each call, or once before the request is decoded | Once, with a list of the allowed calls, so a new call is denied until it is listed. `reserve` and a lease in a cluster need their own checks |
| May a reader commit only a precondition, or reserve keys? | Both need only read access | No, since they make writers wait |

The test of each request against each role builds every variant by decoding its index and zeros. So a new request cannot be left out: it fails the test unless only an operator may send it, or it is listed.
