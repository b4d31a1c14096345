# The limit on wide listens starved some of them

- **Found by** a tester of the clients. The limit itself, which is new, caused it.
- **Symptom:** of 300 listens on 1,000 tables each, most lagged under 1 s, and a few for 20 to 30 s.
- **Cause:** an admitted listen polls again at once, so a refused one found the queue full at every retry.
- **Fix:** a refused poll is charged and keeps its start time, which its retry gets.
- **Test:** `start_every_wide_listen_once_in_each_round`.
