package org.nunatak.lexicon;

/**
 * The result of a search in a prefix of each shard.
 *
 * @param ids the ID of each term, or 0 if the prefix of its shard does not have it
 * @param termCountByShard the length of each prefix
 */
public record PrefixSearch(long[] ids, long[] termCountByShard) {}
