CREATE TABLE layout (shard_count int NOT NULL, object_partition_count int NOT NULL);

CREATE TABLE record (shard int, key text, payload bytea, PRIMARY KEY (shard, key));

-- The last transaction of each writing thread, so that a retry applies nothing twice.
CREATE TABLE writer (id bigint PRIMARY KEY, sequence bigint NOT NULL, lsn bigint NOT NULL);

-- Puts each row, or deletes it if its payload is null. Returns a WAL position before the commit,
-- read while the rows are locked, so that it orders the writes of each key.
CREATE FUNCTION write_rows(writer_id bigint, write_sequence bigint, is_retry boolean,
                           shards int[], keys text[], payloads bytea[])
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  progress writer;
BEGIN
  IF is_retry THEN
    -- Waits for an earlier attempt that is still committing.
    INSERT INTO writer VALUES (writer_id, 0, 0)
      ON CONFLICT (id) DO UPDATE SET sequence = writer.sequence RETURNING * INTO progress;
    IF progress.sequence >= write_sequence THEN
      RETURN progress.lsn;
    END IF;
  END IF;
  FOR row_index IN 1 .. cardinality(keys) LOOP
    -- A delete also inserts first, because a plain DELETE does not wait for a concurrent insert.
    INSERT INTO record VALUES (shards[row_index], keys[row_index], payloads[row_index])
      ON CONFLICT (shard, key) DO UPDATE SET payload = excluded.payload;
    IF payloads[row_index] IS NULL THEN
      DELETE FROM record WHERE shard = shards[row_index] AND key = keys[row_index];
    END IF;
  END LOOP;
  INSERT INTO writer VALUES (writer_id, write_sequence, pg_current_wal_insert_lsn() - '0/0')
    ON CONFLICT (id) DO UPDATE SET sequence = excluded.sequence, lsn = excluded.lsn
    RETURNING * INTO progress;
  RETURN progress.lsn;
END
$$;
