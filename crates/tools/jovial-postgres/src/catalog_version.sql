-- Hashes the catalog rows that decide which rows publication $1 has, and what their text is.
--
-- It reads only catalog tables, so it sees one snapshot and waits for no lock of a user's table. A
-- row's xmin is the transaction that wrote it, so it shows a change that was reverted, as the row's
-- values would not. OFFSET 0 forces a lookup by index, where a join might scan a catalog.
WITH RECURSIVE publication AS (
  SELECT xmin, xmax, * FROM pg_publication WHERE pubname = $1
), listed_tables AS (
  SELECT xmin, xmax, oid, prrelid FROM pg_publication_rel WHERE prpubid = (SELECT oid FROM publication)
), listed_schemas AS (
  SELECT xmin, xmax, oid, pnnspid FROM pg_publication_namespace WHERE pnpubid = (SELECT oid FROM publication)
), tree(id) AS (
  SELECT prrelid FROM listed_tables
  UNION SELECT oid FROM pg_class
    WHERE (SELECT puballtables OR EXISTS (SELECT FROM listed_schemas) FROM publication)
      AND oid >= 16384 AND relkind IN ('r', 'p') AND relpersistence = 'p'
      AND ((SELECT puballtables FROM publication) OR relnamespace = ANY (ARRAY(SELECT pnnspid FROM listed_schemas)))
  UNION SELECT inhrelid FROM tree, LATERAL (
    SELECT inhrelid FROM pg_inherits
    WHERE inhparent = id AND (SELECT relispartition FROM pg_class WHERE oid = inhrelid) OFFSET 0
  ) partitions
), tables AS (
  SELECT c.* FROM tree, LATERAL (
    SELECT oid, relname, relkind, relnamespace, reltype, relreplident, relpersistence, relispartition, relfilenode, reltoastrelid
    FROM pg_class WHERE oid = id OFFSET 0
  ) c
), columns AS (
  SELECT relname, a.* FROM tables t, LATERAL (
    SELECT xmin, attrelid, attnum, atttypid FROM pg_attribute WHERE attrelid = t.oid AND attnum > 0 OFFSET 0
  ) a
), root_columns(names) AS (
  SELECT ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = t.oid AND attnum > 0 AND NOT attisdropped ORDER BY attname)
  FROM tables t WHERE relkind = 'p' AND (SELECT pubviaroot FROM publication)
), type_tree(id) AS (
  -- The types below 16384 are built in.
  SELECT atttypid FROM columns WHERE atttypid >= 16384
  UNION SELECT part FROM type_tree, LATERAL (
    SELECT unnest(ARRAY[typelem, typbasetype]
      || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0)
      || ARRAY(SELECT rngsubtype FROM pg_range WHERE id IN (rngtypid, rngmultitypid))) AS part
    FROM pg_type WHERE oid = id OFFSET 0
  ) parts WHERE part >= 16384
), types AS (
  SELECT t.* FROM type_tree, LATERAL (SELECT oid, typname, typrelid, typoutput FROM pg_type WHERE oid = id OFFSET 0) t
),
-- `writer` is the row's xmax, if a change of the row lets other transactions write the tables meanwhile.
versions(is_type, name, writer, version) AS (
  SELECT false, pubname, xmax, concat_ws(' ', 'publication', oid, xmin) FROM publication
  UNION ALL SELECT false, $1, xmax, concat_ws(' ', 'listed table', oid, xmin) FROM listed_tables
  UNION ALL SELECT false, $1, xmax, concat_ws(' ', 'listed schema', oid, xmin) FROM listed_schemas
  UNION ALL SELECT false, nspname, NULL, concat_ws(' ', 'schema', oid, nspname) FROM pg_namespace
    WHERE oid = ANY (ARRAY(SELECT DISTINCT relnamespace FROM tables))
  -- A table's row in pg_class changes too often, as with each GRANT or TRUNCATE. That of its row type
  -- changes with its name and its schema.
  UNION ALL SELECT false, relname, y.xmax, concat_ws(' ', 'table', t.oid, y.xmin, relreplident, relpersistence, CASE
      -- The log omits the truncation of a partition that is published through its root.
      WHEN relispartition AND (SELECT pubviaroot FROM publication) THEN relfilenode
      -- Only a table that is not listed can have been unlogged. That replaces its file, as a
      -- truncation does, and its TOAST table, which a truncation keeps.
      WHEN t.oid NOT IN (SELECT prrelid FROM listed_tables) THEN coalesce(nullif(reltoastrelid, 0), relfilenode)
    END)
    FROM tables t, LATERAL (SELECT xmin, xmax FROM pg_type WHERE oid = reltype OFFSET 0) y
  UNION ALL SELECT false, relname, NULL, concat_ws(' ', 'column', attrelid, attnum, xmin) FROM columns
  UNION ALL SELECT false, relname, i.xmax, concat_ws(' ', 'partition', t.oid, i.xmin)
    FROM tables t, LATERAL (SELECT xmin, xmax FROM pg_inherits WHERE inhrelid = t.oid AND relispartition OFFSET 0) i
  -- A table that was attached to a root and detached again has the root's columns, and both commands write them.
  UNION ALL SELECT false, relname, NULL, concat_ws(' ', 'attachable table', oid, a.versions)
    FROM pg_class, LATERAL (
      SELECT array_agg(attname ORDER BY attname) AS names, array_agg(xmin ORDER BY attname) AS versions
      FROM pg_attribute WHERE attrelid = pg_class.oid AND attnum > 0 AND NOT attisdropped
    ) a
    WHERE EXISTS (SELECT FROM root_columns) AND oid >= 16384 AND relkind IN ('r', 'p', 'f') AND relpersistence <> 't'
      AND oid NOT IN (SELECT id FROM tree) AND a.names IN (SELECT names FROM root_columns)
  -- REINDEX CONCURRENTLY replaces the index of a primary key, and keeps its constraint.
  UNION ALL SELECT false, relname, NULL, concat_ws(' ', 'key', t.oid, indkey, indimmediate, indisprimary, indisreplident,
      coalesce((SELECT oid FROM pg_constraint WHERE conrelid = t.oid AND contype = 'p' AND indisprimary), indexrelid))
    FROM tables t, LATERAL (
      SELECT * FROM pg_index WHERE indrelid = t.oid AND indisvalid AND (indisprimary OR indisreplident) OFFSET 0
    ) i
  UNION ALL SELECT true, typname, e.xmax, concat_ws(' ', 'label', e.oid, e.xmin)
    FROM types t, LATERAL (SELECT xmin, xmax, oid FROM pg_enum WHERE enumtypid = t.oid OFFSET 0) e
  UNION ALL SELECT true, typname, a.xmax, concat_ws(' ', 'field', typrelid, attnum, a.xmin)
    FROM types, LATERAL (SELECT xmin, xmax, attnum FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 OFFSET 0) a
  UNION ALL SELECT true, typname, c.xmax, concat_ws(' ', 'field count', typrelid, relnatts)
    FROM types, LATERAL (SELECT xmax, relnatts FROM pg_class WHERE oid = typrelid OFFSET 0) c
  UNION ALL SELECT true, typname, p.xmax, concat_ws(' ', 'output function', t.oid, p.xmin)
    FROM types t, LATERAL (SELECT xmin, xmax FROM pg_proc WHERE oid = typoutput AND oid >= 16384 OFFSET 0) p
  UNION ALL SELECT true, NULL, NULL, 'money ' || current_setting('lc_monetary')
), snapshot AS (
  SELECT pg_snapshot_xmin(pg_current_snapshot())::text::int8 AS oldest
)
SELECT json_build_object(
  'has_publication', EXISTS (SELECT FROM publication),
  'version', json_build_object(
    'tables', coalesce(bit_xor(hashtextextended(version COLLATE "C", 0)) FILTER (WHERE NOT is_type), 0),
    'types', bit_xor(hashtextextended(version COLLATE "C", 0)) FILTER (WHERE is_type)
  ),
  'pending_change', min(CASE WHEN writer <> '0' THEN (
    -- `distance` is that of a 32-bit id from the oldest transaction that the snapshot does not see.
    SELECT format('transaction %s is changing %I', writer, name)
    FROM snapshot, LATERAL (SELECT (writer::text::int8 - oldest) & 4294967295 AS distance) d
    WHERE CASE WHEN distance < 2147483648 THEN pg_xact_status((oldest + distance)::text::xid8) <> 'aborted' END
  ) END),
  'snapshot_end', pg_snapshot_xmax(pg_current_snapshot())::text::int8,
  'running_ids', ARRAY(SELECT pg_snapshot_xip(pg_current_snapshot())::text::int8),
  'synchronous_standbys', current_setting('synchronous_standby_names')
) FROM versions
