# One tenant's holds made every backup of the store fail

- **Found by** a tester of the tenants.
- **Symptom.** While a reader of one tenant had 2,080,000 holds in a partition, `jovial backup` failed as `invalid`.
- **Cause.** A hold counts against the tenant of its collection, whoever takes it, and a backup needs one on every collection.
- **Fix.** An operator's backup uses hold sets with ids from 2^63, which a gateway denies to other roles. A leader admits those up to 2,097,152
  beyond its limits. No format changes, and a node of release 0.6.0 treats them as any other.
- **Cost,** counted: up to 84 MB more of holds in a partition. A controller's holds on that tenant's collections are still refused.
- **Tests.** `back_up_tenant_whose_concurrent_holds_have_reached_their_limit` and `allow_holds_of_backup_only_to_operators`.
