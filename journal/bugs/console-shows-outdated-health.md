# The console showed a hung node as healthy

**Found by** a tester of deployments, in Chromium: the page stayed green for 30 s, and charts bridged outages with a line. A blank node's answer
appeared below "This node does not answer", and a long name made the page 4,453 pixels wide.

**Cause.** Only a failed request changed the page, and lines joined any two points.

**Fix.** After 5 s without a report the page says so and dims its figures. Lines break there, the message names the actual failure, and text wraps.

**Test.** `show_unknown_health_in_browser_once_node_hangs`. None covers the charts or the wrapping.
