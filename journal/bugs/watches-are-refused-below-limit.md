# Watches within a connection's limit were refused for good

- **Found by** a tester of the limits.
- **Symptom.** Of 4,096 watches with 256 tables each, 16 failed as `invalid`, also after they had subscribed on another gateway.
- **Cause.** The limit counted each partition as a collection. The client never cleared a watch's error.
- **Fix.** The limit counts collections. The first frame of an accepted subscription clears the error. There is no cost.
- **Test.** `admit_exactly_the_limit_of_collections`.
