#!/usr/bin/env python3
"""KB2202: a drill fails on an intact backup if a database has a publication FOR ALL TABLES.

The control publishes one table by name.
"""

from external_harness import Cluster, Environment, ProductError, log_message, run_scenario


def check_drill(environment: Environment, has_trigger: bool) -> None:
    cluster = Cluster(environment, postgres_settings={"wal_level": "logical"})
    cluster.postgres.run_sql(f"CREATE PUBLICATION changes FOR {'ALL TABLES' if has_trigger else 'TABLE payment'};"
                             " INSERT INTO payment (id) VALUES ('first')")
    cluster.start_backup()
    with cluster.open_restored_cut() as cut:
        log_message(f"the restored server has the rows {cut.rows}")
    result = cluster.run_cli("drill", "--scratch", environment.directory, "--max-age", "60s", check=False)
    if result.returncode != 0:
        raise ProductError(f"drill exited with {result.returncode}:\n{result.stdout[:3500]}{result.stderr[-500:]}")


run_scenario(check_drill)
