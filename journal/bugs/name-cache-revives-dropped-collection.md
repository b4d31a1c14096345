# A client resolved a name to the collection that it had just dropped

- **Found by** the simulator, in 2 of about 8,000 seeds, and first in one that was run for an unrelated planted bug.
- **Symptom.** After `drop_collections` had returned, `resolve_collection` of the same client returned the dropped collection, until
  a call on it failed with `NotFound`.
- **Cause.** The drop evicted the name. A concurrent lookup, listing, watch or change then cached its answer, which preceded the drop.
- **Fix.** The cache counts the client's drops, and takes no answer to a request that was sent before the latest one.
- **Cost.** A name that is resolved during a drop by the same client is looked up once more.
- **Test.** `cache_no_answer_from_before_own_drop`.
