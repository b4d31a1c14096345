# One view's state ended its worker

- **Found by** a tester of views.
- **Symptom.** A join whose inputs exceeded the worker's memory aborted the worker. The views of other tenants stopped with it,
  and the join moved to the next worker.
- **Cause.** Nothing accounted for a dataflow's memory, and the arrangements and buffers of `differential-dataflow` gave no way to.
- **Fix.** The four operators keep their state in ordered maps, and charge every entry, pending update and output batch to one
  budget, which follows the process's memory limit. A view that does not fit fails as after an overflow: it refuses reads, the worker
  logs the sizes, and it is recomputed every 5 s. A view must leave some of the budget free, in proportion to its size and more while
  it starts. That [did not protect the others](views-fail-for-temporary-memory.md) from its repeated attempts. The dependencies on `timely` and `differential-dataflow` are gone.
- **Cost.** The estimates are upper bounds, so a view that needed more than about half of its worker's memory may be refused.
- **Tests.** `keep_worker_whose_view_exceeds_its_memory`, `fail_only_the_dataflow_that_exceeds_the_memory_budget` and
  `release_memory_of_retracted_rows`. `compute_or_refuse_extreme_inputs` looks for a panic, which would end the worker too.
