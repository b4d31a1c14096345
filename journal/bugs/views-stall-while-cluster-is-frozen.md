# Views and frontier watches stalled for 32 to 51 s

- **Found by** a tester's fault harness on release 0.4.0, and explained by a tester of histories on later code.
- **Symptom.** The harness freezes a compute cluster for "30 s", and reported longer stalls of views and frontier watches.
- **Cause.** The freeze itself. It is 600 sleeps of 50 ms, which took 32.7 to 36.2 s on a loaded machine.
  - In 7 freezes, every view resumed 0.5 to 1.1 s after SIGCONT, or within 2.9 s with faults of services too. Only the
    frozen cluster's views and those downstream stalled for over 8 s, and no table or source.
  - A watcher reports its slowest collection, and it watches the views. The watches themselves did not stall.
  - Without freezes, the longest stall was 8.7 to 11.8 s, beside pauses of services of up to 13 s. One of 22 s was a
    source of a tenant that the harness limited to a write rate of 1 to 4 KiB/s.
- **Not established.** The measurement was not repeated on 0.4.0, and had no stall above 39 s.
- **Fix and test.** None: the measurement showed no fault in the product.
