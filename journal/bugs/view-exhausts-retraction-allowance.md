# A view uses up the allowance for retractions

- **Found by:** a tester of views
- **Symptom:** After a join was created over the storage quota, the tenant's retractions were refused and the view stalled.
- **Cause:** Views and retractions draw on one allowance.
- **Open.** No fix has been tried, and it has no test.
