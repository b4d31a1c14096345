# A tenant could advance a view like a source

- **Found by** a tester of tenants.
- **Symptom.** After `OpenWriter` and `AdvanceSources` on a view, a read of it lacked an acknowledged commit.
- **Cause.** A view's output is a source, and only the workers of other clusters were denied.
- **Fix.** A gateway denies a view's handle and appends to every restricted role but workers. A session may open the handle, to cancel a replacement, and refuses `OpenWriter` on a view. An operator's credential stays unrestricted. **Cost:** one catalog lookup for each `OpenWriter`.
- **Test.** `authorize_each_mutation`, `test_refuse_writer_on_view`.
