# Activity by tenant

## Problem

A neighbour raised a tenant's commit latency from 2.6 to 11.1 ms, while the status was healthy and no metric named a tenant.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where load is counted | On the replicas, by the balancer's own meter | At gateways: a second measure, which could disagree with the balancer's |
| Where latency, queueing and refusals are counted | At the gateway, by the request's first collection | By tenant: it needs a lookup for each request, and gives no collections |
| Who sums | The client, from every node | The catalog's leader: it needs a quorum, and 6,000 tenants in each report |
| Which rows | Each node proposes candidates, and a second round gets all nodes' shares of those | One round: a tenant's requests are spread over all gateways, so truncated lists undercount |
| Latency | The mean and the maximum, which add up exactly | A histogram for each collection: twice the memory, for percentiles within a factor of two |
| Metrics | Gauges for the five highest of four criteria, above a floor | Counters for every tenant: 6,000 label values on each node |

A request costs one update of a hash map at its gateway, and one for each collection on the replica that counts it. Names, sums and lags are computed when someone
asks, at most once a second on a node. The lags then take one pass over the collections that the node leads, on the data thread.

## Measurements

Three nodes under `brief.toml` with 20 workers and 4 controllers, in a build with assertions. A new tenant began to commit about 19,000 rows a second beside the
600 others, and `jovial top --json` ran in a loop. It named the tenant first after 2.2, 1.7, 1.4, 3.2 and 2.1 s. One call took 33 to 49 ms, with the start of the process.

In a profile of six of 48 nodes at 20,000 table writes a second, the functions of both meters had 0.3% of the samples. The balancer's earlier counting is gone.
