# The relay's DaemonSet never became ready

**Found by** a tester of deployments, who ran the manifest's probe with the pod's credential.

**Cause.** The HTTP handshake refused the role `relay` before any route, although the probes are open to every credential.

**Fix.** The routes decide. The monitoring port gives a relay only the probes, and a session refuses its calls as it does a worker's.

**Test:** `probe_relay_and_count_refusals_with_tls`.
