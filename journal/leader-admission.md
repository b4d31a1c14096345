# Admission at the leader

With the limits at the gateway, a tenant's write rate and share would multiply by the number of gateways, and a gateway's full
disk would refuse writes that it never stores. Dividing each limit by the number of gateways would starve a tenant with one client.
So the data plane admits what it leads. The price is that a refusal costs two data threads, where it cost one client thread; the
client's throttle keeps refusals rare. A refused part of a transaction must be logged as a no, so its gateway also limits the
transactions that it coordinates. The effect on the bystanders of a hot tenant was not measured.

A limit on work in flight caps the rate at the limit divided by the latency. A dominant tenant's least share of 128 would allow
under 3,000 table writes a second at a round trip of 22 ms. The limits therefore grow with the timeline's lowest round trip, which
excludes queueing.
