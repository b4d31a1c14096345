# A session did not count calls whose caller gave up

**Found by** a tester of deployments: callers with a deadline of 5 s saw only errors for 7 minutes, and `JovialSessionFailing` stayed quiet.

**Cause.** A call was recorded after its response, which a cancelled future never reaches.

**Fix.** A guard records the call when it is dropped, as `cancelled` unless there was a response. The rule counts that outcome.

**Tests:** `count_call_that_its_caller_abandons`, and "JovialSessionFailing with short deadlines" in `alerts_test.yaml`.
