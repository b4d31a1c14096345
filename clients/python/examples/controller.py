"""A controller that maintains the row count of a table as a source. Run it several times.

Usage: controller.py SESSION_ADDRESSES TABLE OUTPUT_SOURCE

One process leads, and the others wait. A leader that is paused or cut off is fenced before its
successor starts, so only one of them ever appends a timestamp.
"""

import sys
import time

import jovial

RESTART_DELAY_SECS = 0.2
RESTARTING_ERRORS = (
    jovial.CompactedError,
    jovial.FencedError,
    jovial.IndeterminateError,
    jovial.NotFoundError,
    jovial.OverloadedError,
    jovial.UnavailableError,
)


def maintain_count(
    client: jovial.Client, leadership: jovial.Leadership, table: str, output: str
) -> None:
    """Continues from the output's upper, so that the count is exact at every timestamp."""
    writer = leadership.open_writer(output)
    # The previous leader's hold outlasts its epoch, and has kept this timestamp readable. After a
    # swap of the table, `since` is the first timestamp of the name's new collection.
    since = leadership.add_holds({table: max(writer.upper - 1, 0)}, at_least=True)[table]
    row_count = sum(row.row_count for row in client.scan(table, timestamp=since))
    if since >= writer.upper:
        writer.append([("count", str(row_count), since)], since + 1, readable_from=since)
    for batch in client.listen(table, from_timestamp=writer.upper):
        counts = {}
        for update in batch.updates:
            row_count += update.diff
            counts[update.timestamp] = row_count
        upserts = [("count", str(count), timestamp) for timestamp, count in counts.items()]
        writer.append(upserts, batch.upper)
        leadership.downgrade_holds({table: batch.upper - 1})


def run_controller(addresses: str, table: str, output: str) -> None:
    with jovial.Client(addresses) as client:
        while True:
            try:
                with (
                    client.open_lease("counter", duration_ms=3000) as lease,
                    lease.campaign(f"tenant/{output}") as leadership,
                ):
                    print(f"leading: epoch={leadership.epoch}", flush=True)
                    maintain_count(client, leadership, table, output)
            except RESTARTING_ERRORS as error:
                print(f"starting again: {error.kind}", flush=True)
                time.sleep(RESTART_DELAY_SECS)


if __name__ == "__main__":
    run_controller(*sys.argv[1:])
