# Admission at the leader

[Credits](flow-control.md) have since replaced the client's throttle and the leader's limits on work in flight.

With the limits at the gateway, a tenant's write rate and share would multiply by the number of gateways, and a gateway's full
disk would refuse writes that it never stores. Dividing each limit by the number of gateways would starve a tenant with one client.
So the data plane admits what it leads. The price is that a refusal costs two data threads, where it cost one client thread; the
client's throttle keeps refusals rare. A refused part of a transaction must be logged as a no, so its gateway also limits the
transactions that it coordinates. The effect on the bystanders of a hot tenant was not measured.

A limit on work in flight caps the rate at the limit divided by the latency. A dominant tenant's least share of 128 would allow
under 3,000 table writes a second at a round trip of 22 ms. The limits therefore grow with the timeline's lowest round trip, which
excludes queueing.

A node admits the parts of a transaction one at a time, and each check leaves out what the same transaction already has there.
Without that, the coordinator's charge or a large first part refused the next part at every attempt. Admitting later parts with no
check would also end that, but would let a burst of cheap coordinators bring in parts of any size. An aborted transaction stays
charged to the write rate, because its rows were logged.
