# One tenant's dropped names fenced another's streams

- **Found by** a tester of tenants and roles.
- **Shows as** `fenced` on a new table whose name nobody had used: 4 of 300 after another tenant had dropped 480,000. A new tenant's first stream was fenced on a name of an erased one, and
  `is_replacement` told it those names.
- **Cause:** one Bloom filter had the names of all tenants for ever. A false positive had only refused reads of earlier times, until streams began to check it.
- **Fix:** each tenant has its own filter, and all share 262,144 words, of which the largest give up the most. An erasure replaces the filter by the tenant's name and a time. Every collection of a later tenant of that name
  refuses the times before it alike, and only a stream of another tenant, or a restored one, is fenced on it.
- **Rejected:** a time for each word does not help a stream that is older than the drops. A stream cannot list its tables, since its only row is its position and its metadata is its epoch.
- **Cost:** at most 3 MB of the catalog's checkpoint in place of 0.7 MB (counted). Each source of a tenant with an erased one's name is a replacement, as in a restored cluster.
- **Tests:** `keep_the_names_of_a_tenant_apart_from_those_that_fill_the_filters`, `forget_the_used_names_of_an_erased_tenant`, `refuse_name_of_an_erased_tenant_only_for_a_stream_that_may_have_written_it`.
- **Open:** a tenant's own filter still has false positives. `test_continue_stream_on_table_with_unused_name` shows one with two names that collide.
