package org.nunatak.gateway.commit;

/**
 * The subjects and objects that an update has looked up, if they are too many for patterns. They
 * narrow the patterns of a {@link ReadSet} from {@code firstCell} on: only the matches with one of
 * these subjects or objects were read. The leader sees just the patterns, and the replicas check
 * the keys.
 *
 * @param subjectIds sorted and distinct, like {@code objectIds}
 */
public record ReadKeys(int firstCell, long[] subjectIds, long[] objectIds) {}
