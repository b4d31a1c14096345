# A rolling update of the StatefulSet lost the quorum

**Found by** a tester of deployments, in a model of Kubernetes: pods returned on new IP addresses whose names were cached for 30 s, and nothing committed for 19 s.

**Cause.** A node was ready as soon as it had dialled its peers. Two replaced nodes could not dial each other, so stopping the third ended the quorum.

**Fix.** A node has its advertised address probed at its start, and is not ready while the probes fail. The manifest also waits for `safe-to-stop` before
a pod stops. **Cost:** an update waits for DNS at each pod, and a paused node can delay another's readiness by a probe's timeout of 4 s.

**Test:** `give_up_leaderships_while_unreachable`. No test runs the hook under Kubernetes.
