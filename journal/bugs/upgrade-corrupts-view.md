# A view stays wrong after an upgrade that changes its function

**Found by** a tester of the operator's tools.

**Symptoms.** Under 0.4.0, two malformed values with opposite counts cancelled in a `sum`; now they give `NaN`. After the upgrade and a correction
of the input, the view had `5`, `7`, and `NaN` with a count of -1, for good. A `count` that had wrapped under 0.3.0 stayed wrong too.

**Cause.** A worker that resumes assumed that the stored output equals what it computes, and appended only the changes.

**Fix.** It compares checksums of both at the output's last timestamp, and recomputes the view if they differ. That also repairs whatever else
an earlier release left in a view.

**Cost.** Each resumption scans the output once, unless the previous worker is still appending. With two joins of a million rows each, a failover
stalled reads for 1.8 s instead of 0.4 s, and a handover for 0.7 s instead of 0.1 s. A view that differs gets a gap.

**Test.** `recompute_view_whose_stored_output_differs_from_its_function`.
