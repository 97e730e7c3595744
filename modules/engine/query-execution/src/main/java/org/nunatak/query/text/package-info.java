/** A Lucene index of the terms in each node's lexicon shards, and searches across the nodes. */
package org.nunatak.query.text;
