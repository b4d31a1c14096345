# The default memory limit shrinks the logs of a node that has memory to spare

- **Found by** a tester of limits and overload, on 48 machines of 8 GiB.
- **Symptom.** Most nodes of `growth.toml` stayed at 76 to 88% of the default limit of 1 GiB. Their logs' budget was down to an eighth, and the largest tenant's commits were refused.
  With `--memory-limit=3GiB`, the burst carried 218,000 table writes a second instead of 187,000, in one run each. At three quarters of the limit, the allocator also purged the heap every 50 ms.
- **Cause.** The default was the larger of 1 GiB and twice the state. But the buffers' shares of 1 GiB are used in addition to the state, as is the memory that has no budget.
  In a container below 1.33 GiB, the same default exceeded the three quarters that it promised.
- **Fix.** The default is their sum, with an eighth of the machine and at most 1 GiB for what has no budget, within three quarters of the machine. That is 2.4 GiB for such a node.
  The buffers keep their sizes, so several nodes on one machine need no more than before, except that each keeps freed memory up to its higher limit.
- **Test.** `raise_only_the_default_limit_with_the_state_and_within_the_machine`.
