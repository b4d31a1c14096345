# Measuring on one machine as if on a network

## Problem

0.3.0 was tuned on loopback, where a round trip costs 0.05 ms. Between zones 22 ms apart its median commit
took 85 ms, and no local run showed it. We needed a delay that works without privileges, for 275 processes, with
an error that is small beside the 0.25 round trips that separate our targets.

## Options

We built only the last one. The others failed a requirement on paper.

| Option | Verdict |
|---|---|
| `tc netem` | Needs privileges |
| A delay in `jovial-net`, behind an option | Test code in the product, and its timers would count as the store's CPU |
| Proxies with Tokio's timer | It rounds up to 1 ms, so a path of four hops gains about 2 ms, and it releases messages in batches |
| Proxies with `timerfd` | Chosen. The partition faults already had proxies, which processes reach through `--address-map` |

A read is due at the kernel's receive time (`SO_TIMESTAMPNS`) plus the delay. So the proxy's wake-up for the read adds
no error, and the error that it reports includes that wake-up. Each proxy thread has a runtime of its own, so that a
connection never moves between threads.

## Results

`small.toml`, 20 ms, three zones, on 32 cores with a load average above 50 from other work: the error was 0.09 ms
at the median and 2.8 ms at the p99. The tail is the scheduler's, so the report gives `delay_error_ms` and warns
when its p99 is over 5% of the round trip.

With 275 processes at a light load and a load average of 120, the proxies took 1.0 core beside 3.2 for the store
and the clients, and their error was 41 ms at the median. A saturated machine cannot be measured.

The first run reproduced the problem: a median commit of 75 ms, or 3.75 round trips.

## Limits

`connect` returns at once, so a client that timed its TCP handshakes would see no delay. There is no loss, no
jitter and no congestion control. When TCP merges two segments before the proxy reads them, both get the later one's time.

## Hop traces

A sync or a frame covers many commits, and the code that handles it does not know their attempts. Carrying
attempts through the log and the frontiers would have put trace state in the protocol. Instead, such code logs only how far it
has come, as an index or a timestamp, and the report joins that to each sampled attempt afterwards.

Our first `published` event was logged only when an answer had waited for it. On the gateway it then showed
the time of some later answer. It is now logged whenever the published timestamp has risen.
