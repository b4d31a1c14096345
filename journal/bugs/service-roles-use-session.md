# A worker's credential could exhaust a session

- **Found by** a tester of the access rules.
- **Showed as** `overloaded` for every tenant while a `worker` left request bodies unfinished. Its empty commit succeeded too.
- **Cause:** roles were checked for each name in a request, after it had taken capacity, and without a tenant's share.
- **Fix:** the connection of a role that may use nothing gets `denied` for every call, takes no capacity, and is closed.
- **Test:** `test_deny_service_role_every_call` in `clients/python/tests/test_security.py`.
