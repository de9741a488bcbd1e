"""Stores a payment's receipt and row, and hands its token to the Java settlement service."""

import argparse
import os
import urllib.request

import boto3

from crosscut import DependencyContext
from crosscut.postgres import TrackedConnection
from crosscut.s3 import S3Tracker

BUCKET = "receipts"


def send_payment(payment_id: str, settlement_url: str) -> str:
    """Return the wait token of the whole payment."""
    with (
        DependencyContext().make_current() as context,
        S3Tracker({"bootstrap.servers": os.environ["KAFKA_SERVERS"]}, [BUCKET]) as tracker,
        TrackedConnection.connect(os.environ["LEDGER_URL"], autocommit=True) as ledger,
    ):
        receipts = tracker.track_client(boto3.client("s3"))
        receipts.put_object(Bucket=BUCKET, Key=payment_id, Body=f"receipt {payment_id}".encode())
        ledger.execute("INSERT INTO payment VALUES (%s)", [payment_id])
        request = urllib.request.Request(
            settlement_url, payment_id.encode(), {"Crosscut-Token": context.export_token()}
        )
        with urllib.request.urlopen(request, timeout=120) as response:
            context.import_token(response.headers["Crosscut-Token"])
        return context.export_wait_token()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("payment_id")
    parser.add_argument("settlement_url")
    arguments = parser.parse_args()
    print(send_payment(arguments.payment_id, arguments.settlement_url))
