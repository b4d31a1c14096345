# A joining worker stopped a view that it could not load

- **Found by** a tester of the clients.
- **Symptom.** A union had grown beyond the size of a snapshot that fits in a worker. When a second worker joined, the view moved,
  and its reads were refused from then on, though the first worker could have continued.
- **Cause.** To refuse reads, the new worker opened the write handle, which fenced the old one.
- **Fix.** A worker that exceeds a limit leaves the view alone while it has contents and another live worker has its write handle.
  A worker that stops a view which is assigned elsewhere passes the handle to a lease that it closes at once, so that the assigned
  worker then refuses reads.
- **Cost.** The assigned worker repeats its attempt every 5 s, and the assignment does not show who maintains the view meanwhile.
- **Test.** `keep_view_on_its_worker_while_joining_worker_cannot_load_it`.
