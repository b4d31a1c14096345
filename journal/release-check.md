# The promise check of release 0.7.0

## The question for separate machines

Processes on one machine share a page cache, so killing them loses no unsynced write. Do the promises hold on separate machines whose unsynced writes are lost at a power loss,
of one node, of a zone and of all nodes?

Six nodes in three zones are the smallest cluster in which a zone has several nodes and the control groups have five voters. A seventh machine runs the clients, and keeps its power.
