#!/usr/bin/env python3
"""KB2210: after a failed record, TrackedProducer.commit_transaction raises an error that does not ask for an abort.

The control uses confluent-kafka's Producer. No backup runs.
"""

from external_harness import Cluster, Environment, ProductError, SetupError, log_message, run_scenario

from confluent_kafka import KafkaException, Producer
from confluent_kafka.admin import NewTopic
from crosscut.kafka import TrackedProducer


def check_commit_error(environment: Environment, has_trigger: bool) -> None:
    cluster = Cluster(environment, ("bus",), has_destination=False)
    cluster.admin.create_topics([NewTopic("small", 1, 1, config={"max.message.bytes": "1000"})])["small"].result()
    producer = (TrackedProducer if has_trigger else Producer)({**cluster.kafka_settings, "transactional.id": "settlement"})
    producer.init_transactions(60)
    producer.begin_transaction()
    producer.produce("small", "x" * 5000)
    producer.flush()
    try:
        producer.commit_transaction(60)
    except KafkaException as exception:
        error = exception.args[0]
        log_message(f"{error}; txn_requires_abort {error.txn_requires_abort()}, retriable {error.retriable()}, fatal {error.fatal()}")
        if not error.txn_requires_abort():
            raise ProductError("the error of an abortable transaction lacks txn_requires_abort") from None
        return
    raise SetupError("the transaction has committed")


run_scenario(check_commit_error)
