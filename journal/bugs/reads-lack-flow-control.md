# Reads had no deadline, and their memory no budget

**Found by** a tester of limits and overload, in four forms.

| Symptom | Cause | Fix |
|---|---|---|
| Three writes of 1 MB to a table with 3,000 listens took a node to ten times its memory limit | The backlog of a link was checked when a request arrived. A poll waits long before it has a page, and one write wakes all of them | Each page is checked where it becomes a reply, whatever request it answers. A link counts its backlog at every message, not at every ping. Pages that wait for the data thread have a budget |
| A burst of scans had no goodput, and the nodes executed it for a minute after its clients had gone | The queue of the read threads had no deadline | A read carries its timeout, and is refused after half of it, as at a gateway. One of a closed connection is dropped. A later page that has waited for 1 s precedes its tenant's new reads |
| Queued reads kept a gigabyte of flushed memtables | A read pins its data before it is queued | It is refused once the node has taken one memtable limit of writes since then |
| Reads of 4,096 targets took twice the memory limit | A target was charged for its encoded size | Each target and each precondition is charged 256 bytes |

**Options that were rejected,** by reasoning and without a trial:

- *Pin a read when a thread takes it.* By then its collection may have moved or been dropped, and the engine would answer with no rows.
- *Count the segments that queued reads pin.* Most are also in a live memtable, so one busy table would exhaust a tenant's share at no cost in memory. The bytes written since
  the oldest pin bound the same memory with one counter.
- *Deadlines alone.* With one queue, every page of a scan waits behind the whole backlog of new scans, and a long scan then expires in the middle.
- *Always serve later pages first.* A few long scans would starve the tenant's short ones.

A poll of a listen is not charged for its targets: it can wait for seconds, and a continuous backup keeps several for every collection.

**Tests.** `keep_memory_limit_when_one_write_wakes_many_forwarded_listens`, `charge_a_read_for_each_of_its_targets`,
`report_a_pinned_read_as_outdated_once_the_memtables_have_taken_their_limit`, and those of `reads::fair_queue`.

**Cost.** One atomic addition for each write to a memtable, and one lock for each forwarded page. A page that is refused was read in vain. About 32 reads of
4,096 targets can be in flight for each GiB of the memory limit.
