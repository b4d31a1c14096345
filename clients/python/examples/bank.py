"""Moves money between accounts, and reads a view of them.

Usage: python bank.py [SESSION_ADDRESS]. The store needs a compute cluster named c1.
"""

import sys

import jovial

ACCOUNTS = "bank/accounts"
BALANCES = "bank/balances"


def transfer_money(snapshot: jovial.Snapshot, transaction: jovial.Transaction) -> None:
    for row in snapshot.rows:
        change = -30 if row.key == b"alice" else 30
        transaction.write(ACCOUNTS, row.key, row.value, diff=-1)
        transaction.write(ACCOUNTS, row.key, str(int(row.value) + change))


with jovial.Client(sys.argv[1] if len(sys.argv) > 1 else "127.0.0.1:7403") as client:
    client.create_collections(ACCOUNTS)
    client.create_view(BALANCES, cluster="c1", op="sum", inputs=[ACCOUNTS])

    with client.transaction() as transaction:
        transaction.write(ACCOUNTS, "alice", "100")
        transaction.write(ACCOUNTS, "bob", "100")

    with client.hold(ACCOUNTS, BALANCES) as hold:
        client.read_then_write([ACCOUNTS], transfer_money)
        for row in client.read(BALANCES, timestamp=hold.timestamp).rows:
            print("before:", row.key.decode(), row.value.decode())

    for row in client.read(BALANCES).rows:
        print("after:", row.key.decode(), row.value.decode())

    client.drop_view(BALANCES)
    client.drop_collections(ACCOUNTS)
