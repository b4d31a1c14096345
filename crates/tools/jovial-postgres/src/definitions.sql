-- Returns the tables of publication $1, as one JSON array of `Definition`.
--
-- OFFSET 0 forces a lookup by index, where a join would scan a catalog once for each table.
SELECT coalesce(json_agg(definition ORDER BY name, oid), '[]') FROM (
  SELECT c.oid::int8 AS oid, schemaname || '.' || tablename AS name,
    format('%I.%I', schemaname, tablename) AS sql_name, relkind = 'p' AS is_partitioned,
    coalesce(rowfilter, 'true') AS row_filter, relreplident = 'f' AS has_full_identity,
    leaves.ids AS leaf_ids, leaves.logs_old_rows, leaves.identities, leaves.unlogged_table,
    published.columns, coalesce(has_key, false) AS has_key, types.unstable_column
  FROM (SELECT DISTINCT * FROM pg_publication_tables WHERE pubname = $1) p,
  LATERAL (
    SELECT * FROM pg_class
    WHERE relname = tablename AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = schemaname) OFFSET 0
  ) c,
  LATERAL (
    SELECT ARRAY(
      SELECT unnest(indkey[:indnkeyatts - 1]) FROM pg_index
      WHERE indrelid = c.oid AND indimmediate AND indisvalid
        AND CASE relreplident WHEN 'i' THEN indisreplident WHEN 'n' THEN false ELSE indisprimary END
    ) AS numbers OFFSET 0
  ) identity,
  LATERAL (
    SELECT array_agg(attnum) AS numbers, coalesce(json_agg(json_build_object(
      'name', attname, 'type_id', atttypid::int8, 'is_identity', attnum = ANY (identity.numbers)
    ) ORDER BY attnum), '[]') AS columns
    FROM pg_attribute WHERE attrelid = c.oid AND attname = ANY (attnames)
      -- Before version 18, pgoutput omits generated columns although attnames has them.
      AND (attgenerated = '' OR current_setting('server_version_num')::int >= 180000)
  ) published,
  LATERAL (
    WITH RECURSIVE tree(id) AS (
      SELECT c.oid
      UNION SELECT inhrelid FROM pg_inherits, tree WHERE inhparent = id AND c.relkind = 'p' AND NOT inhdetachpending
    )
    SELECT coalesce(json_agg(id::int8 ORDER BY id), '[]') AS ids,
      coalesce(bool_and(leaf.relreplident = 'f'), false) AS logs_old_rows,
      coalesce(jsonb_agg(DISTINCT to_jsonb(ARRAY(
        SELECT attname FROM pg_index, pg_attribute
        WHERE indrelid = leaf.oid AND attrelid = leaf.oid AND attnum = ANY (indkey[:indnkeyatts - 1])
          AND CASE leaf.relreplident WHEN 'i' THEN indisreplident WHEN 'd' THEN indisprimary END
        ORDER BY attname
      ))) FILTER (WHERE c.relkind = 'p'), '[]') AS identities,
      bool_or(EXISTS (SELECT FROM pg_index WHERE indrelid = leaf.oid AND NOT indimmediate))
        AND c.relkind = 'p' AS has_deferrable_key,
      min(id::regclass::text) FILTER (WHERE leaf.relkind <> 'r' OR leaf.relpersistence <> 'p') AS unlogged_table
    FROM tree, LATERAL (SELECT * FROM pg_class WHERE oid = id OFFSET 0) leaf WHERE leaf.relkind <> 'p'
  ) leaves,
  LATERAL (
    WITH RECURSIVE used(name, id) AS (
      SELECT attname, atttypid FROM pg_attribute WHERE attrelid = c.oid AND attnum = ANY (published.numbers)
      UNION SELECT name, unnest(ARRAY[typelem, typbasetype]
          || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0)
          || ARRAY(SELECT rngsubtype FROM pg_range WHERE id IN (rngtypid, rngmultitypid)))
        FROM used, LATERAL (SELECT * FROM pg_type WHERE oid = id OFFSET 0) t
    )
    -- The output functions of these built-in types look up the name of an object.
    SELECT min(format('column %I uses the type %s', name, typname)) AS unstable_column
    FROM used, LATERAL (SELECT typname FROM pg_type WHERE oid = id AND oid < 16384 OFFSET 0) t
    WHERE typname LIKE 'reg%' OR typname = 'aclitem'
  ) types,
  LATERAL (
    SELECT identity.numbers <> '{}' AND identity.numbers <@ published.numbers AND has_deferrable_key IS NOT TRUE AS has_key
  ) keys
) definition
