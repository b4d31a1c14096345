# Repeating a large `commit-stream` over HTTP never returns the first timestamp

**Found by** a tester of the clients.

**Symptoms.** A repeat of 10 MB with the same idempotency key ends with a broken pipe. So does a stream that is refused early. Nothing is written twice.

**Cause.** The session answers at the first part and drops the unread body. That resets the connection before the caller reads the response.

**Fix.** The session discards the rest of the body as it arrives. A refusal is sent at once, and a success after the body.
The first fix sent both at once, and the tester found that curl 7.88 then hangs over HTTP/2. A tester of the fixes found that it also waited forever
for a body that had timed out, and kept its budget. A body now ends at its first error.

**Cost.** The call stays in the budget of request bytes until its body ends or is idle.

**Tests.** `test_early_response_reaches_caller_that_is_still_sending` and `end_request_body_after_its_idle_timeout`.
